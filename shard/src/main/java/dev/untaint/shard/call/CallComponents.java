package dev.untaint.shard.call;

import dev.untaint.shard.key.KeyCache;
import dev.untaint.shard.outbox.Effects;
import dev.untaint.shard.outbox.Outbox;
import dev.untaint.shard.repair.RepairFollower;
import dev.untaint.shard.stream.RecoveredState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;

/** Creates and connects the classes that run the calls of one session. */
public final class CallComponents {
    public final Admission admission;
    public final CallRunner runner;
    public final PendingReplies pendingReplies;
    public final OutgoingCalls outgoingCalls;
    public final IncomingCalls incomingCalls;
    public final QueryBuffer queryBuffer;
    public final Inbox inbox;
    public final OutgoingAttempts outgoingAttempts;
    public final IncomingAttempts incomingAttempts;
    public final JournalCleaner cleaner;
    public final EffectLookups effectLookups;
    public final DeferredEffects deferredEffects;
    public final GracefulStop stop;
    public final HoldStatistics holds;
    public final KeyHandover handover;
    public final ReplayGate replayGate;
    public final PolicyFollower policy;
    public final Reconciliations reconciliations;
    public final Resumption resumption;
    public final CommandAborts aborts;
    public final CallerChecks callerChecks;
    public final CodeVersions codeVersions;

    final SessionScope session;
    final ShardContext context;
    final KeyCache cache;
    final Outbox outbox;
    final Effects effects;
    final RepairFollower repair;
    final Confirmations confirmations;
    final StepRecorder recorder;
    final CallJournal journal;
    final CrashLoopGuard crashGuard;
    final ImportTickets importTickets = new ImportTickets();

    private final KeyedCommandExpiry keyExpiry;

    public CallComponents(
            SessionScope session,
            ShardContext context,
            KeyCache cache,
            Outbox outbox,
            Effects effects,
            RepairFollower repair) {
        this.session = session;
        this.context = context;
        this.cache = cache;
        this.outbox = outbox;
        this.effects = effects;
        this.repair = repair;
        codeVersions = new CodeVersions(session, context);
        admission = new Admission(this);
        recorder = new StepRecorder(this);
        runner = new CallRunner(this);
        confirmations = new Confirmations(this);
        pendingReplies = new PendingReplies(
                context.environment.clock(),
                context.options.timeoutMillis(),
                context::createMessageId,
                session::send,
                () -> context.topology);
        outgoingCalls = new OutgoingCalls(this);
        incomingCalls = new IncomingCalls(this);
        queryBuffer = new QueryBuffer(this);
        inbox = new Inbox(this);
        outgoingAttempts = new OutgoingAttempts(this);
        incomingAttempts = new IncomingAttempts(this);
        journal = new CallJournal(session, context);
        resumption = new Resumption(this);
        aborts = new CommandAborts(this);
        callerChecks = new CallerChecks(this);
        effectLookups = new EffectLookups(this);
        deferredEffects = new DeferredEffects(this);
        crashGuard = new CrashLoopGuard(this);
        cleaner = new JournalCleaner(this);
        keyExpiry = new KeyedCommandExpiry(this);
        stop = new GracefulStop(this);
        holds = new HoldStatistics(this);
        handover = new KeyHandover(this);
        replayGate = new ReplayGate(this);
        policy = new PolicyFollower(this);
        reconciliations = new Reconciliations(this);
    }

    public void restore(RecoveredState state) {
        cleaner.restore(state);
        crashGuard.start();
    }

    /** Frees what the journal of resumable calls no longer needs. Call it at each tick. */
    public void trimJournal(long nowMillis) {
        journal.removeStoredEntries();
        if (session.isDispatching(nowMillis)) {
            cleaner.onTick(nowMillis);
            keyExpiry.onTick(nowMillis);
        }
    }
}
