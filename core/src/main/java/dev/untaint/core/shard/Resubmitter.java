package dev.untaint.core.shard;

import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.resubmission.Candidate;
import dev.untaint.core.store.StoredSend;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs this shard's undone requests again, in the order of their first steps, and one at a time on each key.
 *
 * <p>A request is resubmitted by a step that sends it to the outbox, which delivers it exactly once. That step and the
 * new progress are one append, as are the end of the request and its result. So after a crash the store says where to
 * go on, and the outbox which keys are busy.
 */
final class Resubmitter {
    /** A crash fails the requests that are between two steps, so few run at a time. */
    private static final int MAX_RUNNING = 32;

    /** A shard that had to wait may catch up on this much of its rate. */
    private static final double BURST_SECONDS = 0.1;

    private static final int PREFETCH_CANDIDATES = 128;
    private static final long MAX_LOG_BACKLOG_BYTES = 256 << 10;
    private static final long RESEND_MILLIS = 500;

    private final Session session;
    private final ShardContext context;
    private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();
    private final Set<String> busyKeys = new HashSet<>();
    private ResubmissionProgress progress = ResubmissionProgress.createEmpty(0);
    private ResubmissionProgress durableProgress = progress;
    private StreamMessage.@Nullable FetchCandidates fetch;
    private long fetchedPosition;

    /** The shard's epoch when the candidates were fetched. A later repair may mark one, or undo its sender. */
    private int fetchedEpoch;

    private long resendMillis;
    private long refillMillis;
    private double permits;

    Resubmitter(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void restore(RecoveredState state) {
        progress = state.resubmission();
        durableProgress = progress;
        for (StoredSend stored : state.sends().values()) {
            if (stored.getChild().isResubmitted()) {
                busyKeys.add(stored.send().key());
            }
        }
    }

    @Nullable ResubmissionProgress findDurableProgress() {
        Policy.ResubmissionOrder order = session.policy.getPolicy().resubmission();
        return order != null && order.epoch() == durableProgress.epoch() ? durableProgress : null;
    }

    void onTick(long nowMillis) {
        Policy.ResubmissionOrder order = session.policy.getPolicy().resubmission();
        if (order != null) {
            double rate = order.requestsPerSecond();
            permits =
                    Math.clamp(permits + rate * (nowMillis - refillMillis) / 1_000, 0, Math.ceil(rate * BURST_SECONDS));
            startCandidates(nowMillis);
        }
        refillMillis = nowMillis;
    }

    void onPage(StreamMessage.CandidatePage page) {
        if (fetch != null && fetch.fetchId() == page.fetchId()) {
            fetch = null;
            candidates.addAll(page.candidates());
            fetchedPosition = page.lastPosition();
            startCandidates(context.getMonotonicMillis());
        }
    }

    /** Follows the record that takes the resubmitted {@code request} out of the outbox. */
    void onEnded(RequestInfo request, Op.Send send, Outcome outcome) {
        if (!request.isResubmitted()) {
            return;
        }
        long originalId = Objects.requireNonNull(request.rerun()).originalId();
        busyKeys.remove(send.key());
        recordProgress(
                progress.addOutcome(outcome),
                new ResubmissionResult.Ran(originalId, send.key(), send.handler(), request.id(), outcome),
                true);
        session.execute(() -> startCandidates(context.getMonotonicMillis()));
    }

    private void startCandidates(long nowMillis) {
        Policy.ResubmissionOrder order = session.policy.getPolicy().resubmission();
        if (order == null || !session.isDispatching(nowMillis) || session.repair.isHoldingCommands()) {
            return;
        }
        if (order.epoch() != progress.epoch() || fetchedEpoch != session.repair.getEpoch()) {
            progress = order.epoch() == progress.epoch() ? progress : ResubmissionProgress.createEmpty(order.epoch());
            candidates.clear();
            fetch = null;
            fetchedPosition = progress.position();
            fetchedEpoch = session.repair.getEpoch();
        }
        while (!candidates.isEmpty() && hasCapacity() && decideCandidate(candidates.getFirst())) {
            candidates.removeFirst();
        }
        if (fetchedPosition != ResubmissionProgress.END) {
            fetchCandidates(nowMillis);
        } else if (candidates.isEmpty() && progress.position() != ResubmissionProgress.END) {
            recordProgress(progress.advance(ResubmissionProgress.END, 0, 0), null, false);
        }
        session.stream.flush();
    }

    /** Live traffic comes first. */
    private boolean hasCapacity() {
        return session.stream.getBacklogBytes() < MAX_LOG_BACKLOG_BYTES && session.findSaturation() == null;
    }

    private void fetchCandidates(long nowMillis) {
        if (fetch == null && candidates.size() < PREFETCH_CANDIDATES) {
            fetch = new StreamMessage.FetchCandidates(
                    context.createMessageId(), progress.epoch(), fetchedEpoch, fetchedPosition);
            resendMillis = nowMillis;
        }
        if (fetch != null && nowMillis >= resendMillis) {
            resendMillis = nowMillis + RESEND_MILLIS;
            context.group.send(fetch);
        }
    }

    /** Starts or skips {@code candidate}. Returns false if it has to wait. */
    private boolean decideCandidate(Candidate candidate) {
        SkipReason reason = findSkipReason(candidate);
        if (reason != null) {
            var result = new ResubmissionResult.Skipped(
                    candidate.original().id(), candidate.key(), candidate.handler(), reason);
            recordProgress(progress.advance(candidate.position(), 0, 1), result, false);
            return true;
        }
        return permits >= 1
                && busyKeys.size() < MAX_RUNNING
                && !busyKeys.contains(candidate.key())
                && sendRequest(candidate, Objects.requireNonNull(candidate.plan()));
    }

    private @Nullable SkipReason findSkipReason(Candidate candidate) {
        SkipReason reason = candidate.skipReason();
        if (reason == SkipReason.MARKED || reason == SkipReason.PARENT_UNDONE) {
            return reason;
        }
        HandlerInfo handler = context.code.findHandler(candidate.handler());
        if (handler == null || !handler.resubmittable()) {
            return SkipReason.NOT_RESUBMITTABLE;
        }
        boolean contained =
                session.policy.getPolicy().findContainment(candidate.original().principal()) != null;
        return contained ? SkipReason.PRINCIPAL_CONTAINED : reason;
    }

    /**
     * The step belongs to the request that sent the original, so a later repair of that request undoes the new one too.
     * The original of a client gets a sender that does nothing else.
     */
    private boolean sendRequest(Candidate candidate, Candidate.Plan plan) {
        long timeMillis = context.getClusterMillis();
        RequestInfo parent = plan.sender();
        long senderId = parent != null ? parent.id() : context.ids.createId(timeMillis, false);
        long requestId = context.ids.createId(timeMillis, false);
        if (requestId == Ids.NONE) {
            return false;
        }
        RequestInfo original = candidate.original();
        var sender = new RequestInfo(
                senderId,
                parent != null ? parent.parentId() : Ids.NONE,
                original.principal(),
                original.traceId(),
                new Rerun(
                        progress.epoch(),
                        original.id(),
                        requestId,
                        plan.originalMillis(),
                        plan.writes(),
                        plan.effects(),
                        senderId,
                        original.listReplacedIds(),
                        List.of(),
                        List.of()));
        var send =
                new Op.Send(requestId, context.info.service(), candidate.key(), candidate.handler(), plan.input(), 0);
        long position = session.stream.append(new StreamRecord.Step(
                sender,
                Rerun.SENDER_PATH,
                candidate.key(),
                candidate.handler(),
                timeMillis,
                fetchedEpoch,
                List.of(send),
                null,
                0,
                null));
        recordProgress(progress.advance(candidate.position(), 1, 0), null, true);
        session.outbox.add(new StoredSend(sender, fetchedEpoch, send), position);
        busyKeys.add(candidate.key());
        permits--;
        return true;
    }

    private void recordProgress(ResubmissionProgress next, @Nullable ResubmissionResult result, boolean attached) {
        progress = next;
        var record = new StreamRecord.Resubmitted(next, result);
        long position = attached ? session.stream.appendAttached(record) : session.stream.append(record);
        session.stream.runWhenDurable(position, () -> durableProgress = next);
    }
}
