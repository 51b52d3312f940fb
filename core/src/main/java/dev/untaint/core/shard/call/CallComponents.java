package dev.untaint.core.shard.call;

import dev.untaint.core.shard.key.KeyCache;
import dev.untaint.core.shard.outbox.Effects;
import dev.untaint.core.shard.outbox.Outbox;
import dev.untaint.core.shard.repair.RepairFollower;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;

/** Creates and connects the classes that run the calls of one session. */
public final class CallComponents {
    public final Admission admission;
    public final CallRunner runner;
    public final PendingReplies pendingReplies;
    public final OutgoingCalls outgoingCalls;
    public final IncomingCalls incomingCalls;
    public final QueryBuffer queryBuffer;
    public final Inbox inbox;
    public final OutgoingLinks outgoingLinks;
    public final IncomingLinks incomingLinks;
    public final GracefulStop stop;
    public final HoldStatistics holds;
    public final KeyHandover handover;
    public final PolicyFollower policy;

    final SessionScope session;
    final ShardContext context;
    final KeyCache cache;
    final Outbox outbox;
    final Effects effects;
    final RepairFollower repair;
    final Confirmations confirmations;

    public CallComponents(
            SessionScope session,
            ShardContext context,
            IncomingLinks incomingLinks,
            KeyCache cache,
            Outbox outbox,
            Effects effects,
            RepairFollower repair) {
        this.session = session;
        this.context = context;
        this.incomingLinks = incomingLinks;
        this.cache = cache;
        this.outbox = outbox;
        this.effects = effects;
        this.repair = repair;
        admission = new Admission(this);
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
        outgoingLinks = new OutgoingLinks(this);
        stop = new GracefulStop(this);
        holds = new HoldStatistics(context);
        handover = new KeyHandover(this);
        policy = new PolicyFollower(this);
    }
}
