package dev.untaint.core.shard.call;

import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.KeyedRun;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StepDetails;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Containment;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.resubmission.Candidate;
import dev.untaint.core.resubmission.Decision;
import dev.untaint.core.shard.stream.RecoveredState;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.store.StoredSend;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs or skips the undone requests that the scheduler has found ready. No two on a page depend on each other.
 *
 * <p>A request is resubmitted by a step that sends it to the outbox, which delivers it exactly once. The end of the
 * request and its result are one append. The shard fetches a page only while none runs, so the history up to the fetch
 * has the result of each request that it ever started, and the group never offers one again.
 */
public final class Resubmitter {
    /** A crash fails the requests that are between two steps, so few run at a time. */
    private static final int MAX_RUNNING = 32;

    /** A shard that had to wait may catch up on this much of its rate. */
    private static final double BURST_SECONDS = 0.1;

    /** The rest of a page is dropped after this long, because live writes may have caused conflicts. */
    private static final long PAGE_LIFETIME_MILLIS = 2_000;

    private static final long MAX_LOG_BACKLOG_BYTES = 256 << 10;
    private static final long RESEND_MILLIS = 250;

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();

    /** The version of the policy under which each running request was sent, or 0 if an earlier session sent it. */
    private final Long2LongOpenHashMap policyVersionsByRunningId = new Long2LongOpenHashMap();

    /** The last fetch, which {@link #candidates} answer if {@link #answered}. */
    private StreamMessage.@Nullable FetchCandidates fetch;

    private boolean answered;
    private long expiryMillis;
    private long resendMillis;
    private long refillMillis;
    private double permits;

    Resubmitter(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    public void restore(RecoveredState state) {
        for (StoredSend stored : state.sends().values()) {
            long childId = stored.send().childId();
            if (stored.getChild().isResubmitted() && Ids.getShardId(childId) == context.info.id()) {
                policyVersionsByRunningId.put(childId, 0);
            }
        }
    }

    void onTick(long nowMillis) {
        Policy.ResubmissionOrder order = parts.policy.getPolicy().resubmission();
        if (order != null) {
            double rate = order.requestsPerSecond();
            permits =
                    Math.clamp(permits + rate * (nowMillis - refillMillis) / 1_000, 0, Math.ceil(rate * BURST_SECONDS));
            processCandidates();
        }
        refillMillis = nowMillis;
    }

    void onPage(StreamMessage.CandidatePage page) {
        if (fetch != null && !answered && fetch.fetchId() == page.fetchId()) {
            answered = true;
            candidates.addAll(page.candidates());
            expiryMillis = context.getMonotonicMillis() + PAGE_LIFETIME_MILLIS;
            processCandidates();
        }
    }

    /** Follows the record that takes a resubmitted request, or a descendant of one, out of the outbox. */
    public void onEnded(RequestInfo request, Op.Send send, Outcome outcome) {
        Rerun rerun = Objects.requireNonNull(request.rerun());
        ResubmissionResult result;
        if (!request.isResubmitted()) {
            result = new ResubmissionResult.DescendantEnded(
                    rerun.originalId(), send.key(), send.handler(), rerun.requestId(), request.id(), outcome);
        } else if (outcome == Outcome.PRINCIPAL_CONTAINED) {
            // No handler can claim this outcome, so the inbox has withdrawn the request before its first step.
            result = new ResubmissionResult.Skipped(
                    rerun.originalId(), send.key(), send.handler(), ResubmissionResult.SkipReason.PRINCIPAL_CONTAINED);
        } else {
            result = new ResubmissionResult.Ran(rerun.originalId(), send.key(), send.handler(), request.id(), outcome);
        }
        session.stream.appendAttached(createRecord(rerun.epoch(), result));
        policyVersionsByRunningId.remove(request.id());
        session.execute(this::processCandidates);
    }

    /**
     * Returns whether this shard may have sent {@code request} before its principal was contained. One that it sent
     * later is excluded as honest, and is held only until the group has confirmed that.
     */
    boolean precedesContainment(RequestInfo request) {
        Containment containment = parts.policy.getPolicy().findContainment(request.principal());
        return containment != null
                && policyVersionsByRunningId.getOrDefault(request.id(), Long.MAX_VALUE) < containment.id();
    }

    private void processCandidates() {
        long nowMillis = context.getMonotonicMillis();
        Policy policy = parts.policy.getPolicy();
        Policy.ResubmissionOrder order = policy.resubmission();
        if (order == null || !session.isDispatching(nowMillis) || parts.repair.isHoldingCommands()) {
            return;
        }
        // A later repair may mark a candidate or undo its sender, and a new policy may pause or contain it.
        if (fetch != null
                && (fetch.shardEpoch() != parts.repair.getEpoch()
                        || fetch.policyVersion() != policy.version()
                        || (answered && nowMillis >= expiryMillis))) {
            candidates.clear();
            fetch = null;
        }
        while (!candidates.isEmpty() && hasCapacity() && processCandidate(candidates.getFirst(), order.epoch())) {
            candidates.removeFirst();
        }
        if (candidates.isEmpty() && policyVersionsByRunningId.isEmpty()) {
            fetchCandidates(policy, nowMillis);
        }
        session.stream.flush();
    }

    /** Live traffic comes first. */
    private boolean hasCapacity() {
        return session.stream.getBacklogBytes() < MAX_LOG_BACKLOG_BYTES && session.findSaturation() == null;
    }

    private void fetchCandidates(Policy policy, long nowMillis) {
        if (fetch == null || answered) {
            fetch = new StreamMessage.FetchCandidates(
                    context.createMessageId(),
                    policy.version(),
                    parts.repair.getEpoch(),
                    session.stream.getLastPosition(),
                    context.code.getTraits());
            answered = false;
            resendMillis = nowMillis;
        }
        if (nowMillis >= resendMillis) {
            resendMillis = nowMillis + RESEND_MILLIS;
            StreamMessage.FetchCandidates message = fetch;
            session.stream.awaitDurable(message.position(), () -> context.group.send(message));
        }
    }

    /** Starts, skips or drops {@code candidate}. Returns false if it has to wait. */
    private boolean processCandidate(Candidate candidate, int epoch) {
        return switch (candidate.decision()) {
            case Decision.Skip skip -> {
                session.stream.append(createRecord(
                        epoch,
                        new ResubmissionResult.Skipped(
                                skip.originalId(), candidate.key(), candidate.handler(), skip.reason())));
                yield true;
            }
            case Decision.Run run ->
                permits >= 1 && policyVersionsByRunningId.size() < MAX_RUNNING && sendRequest(candidate, run);
        };
    }

    /**
     * The step belongs to the request that sent the original, so a later repair of that request undoes the new one too.
     * The original of a client gets a sender that does nothing else.
     */
    private boolean sendRequest(Candidate candidate, Decision.Run run) {
        if (!context.code.getTraits().resubmittableHandlers().contains(candidate.handler())) {
            return true; // The decision predates a deployment, and the scheduler makes a new one.
        }
        long timeMillis = context.getClusterMillis();
        RequestInfo parent = run.sender();
        long senderId = parent != null ? parent.id() : context.ids.createId(timeMillis, false);
        long requestId = context.ids.createId(timeMillis, false);
        if (requestId == Ids.NONE) {
            return false;
        }
        var sender = new RequestInfo(
                senderId,
                parent != null ? parent.parentId() : Ids.NONE,
                candidate.principal(),
                candidate.traceId(),
                run.rerun().withIds(senderId, requestId));
        int shardEpoch = parts.repair.getEpoch();
        var send = new Op.Send(
                requestId, context.info.service(), candidate.key(), candidate.handler(), candidate.input(), 0);
        // The command of a child may still run anew, and must then know the effects of this request. That in turn must
        // know the effects of the command's aborted runs.
        KeyedRun originalRun = candidate.keyedRun();
        KeyedRun keyedRun =
                parent != null || (originalRun != null && originalRun.followsAbortedRun()) ? originalRun : null;
        long position = session.stream.append(new StreamRecord.Step(
                sender,
                Rerun.SENDER_PATH,
                candidate.key(),
                candidate.handler(),
                timeMillis,
                shardEpoch,
                List.of(send),
                null,
                0,
                null,
                session.clock.createTimestamp(timeMillis),
                StepDetails.create(keyedRun)));
        parts.outbox.add(new StoredSend(sender, shardEpoch, send, keyedRun), position);
        policyVersionsByRunningId.put(requestId, parts.policy.getPolicy().version());
        permits--;
        return true;
    }

    private static StreamRecord createRecord(int epoch, ResubmissionResult result) {
        return new StreamRecord.Resubmitted(ResubmissionProgress.createEmpty(epoch), result);
    }
}
