package dev.untaint.analysis.replay.request;

import dev.untaint.analysis.replay.message.ChildStatus;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.HandlerVersion;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Which requests the corrected history has, and which cannot run again. All engines apply the same updates, in any
 * order that keeps each sender's. Only the engine's thread changes it, between parallel phases.
 */
public final class RequestTable {
    private static final int BYTES_PER_REQUEST = 160;
    private static final StopReason[] REASONS = StopReason.values();

    private static final class Status {
        @Nullable Removal join;

        EngineMessage.@Nullable Sent sent;

        /** By reason: the number of calls that have it. */
        int @Nullable [] obstacleCounts;

        @Nullable HandlerVersion unreproduced;

        boolean needsSender;

        boolean isFound;

        /** That of its {@link EngineMessage.Sleeping}, or 0. */
        long wakeTimestamp;

        boolean hasObstacle(StopReason reason) {
            return obstacleCounts != null && obstacleCounts[reason.ordinal()] > 0;
        }

        /**
         * The join of a consequence holds only while its root reports the lost emit, or has not ended. A later pass can
         * have that emit again, if the steps of a stopped request had changed it. A stopped consequence has no steps,
         * so the passes so far are the same without its join.
         */
        boolean hasValidJoin() {
            return join != null
                    && (join.stopReason() != StopReason.CAUSE_CHANGED
                            || hasObstacle(StopReason.CAUSE_CHANGED)
                            || hasObstacle(StopReason.STILL_RUNNING));
        }
    }

    public final EmitTable emits;

    private final ReplayContext context;
    private final long[] candidateIds;
    private final LongLinkedOpenHashSet sleepingIds = new LongLinkedOpenHashSet();
    private long dueChildCount;
    private final Long2ObjectOpenHashMap<Status> statuses = new Long2ObjectOpenHashMap<>();

    public RequestTable(ReplayContext context) {
        this.context = context;
        emits = new EmitTable(context, this);
        candidateIds = Arrays.stream(context.job.candidateIds())
                .filter(id -> context.earlier.isRemoved(id)
                        && context.earlier.findCause(id) != MemberBatch.ABORTED
                        && context.earlier.findCause(id) != MemberBatch.UNSENT)
                .sorted()
                .toArray();
    }

    /** The caller must not change the result, which is sorted. */
    public long[] getCandidateIds() {
        return candidateIds;
    }

    /** Returns whether this repair restores the request, unless something else removes it. */
    public boolean isCandidate(long requestId) {
        return Arrays.binarySearch(candidateIds, requestId) >= 0;
    }

    /**
     * Returns whether a candidate from before an accepted loss has no {@link EngineMessage.Found} yet. Without any call
     * it has nothing to restore but its causes, whose emits may be forged, so it stays removed.
     */
    public boolean mayBeLost(long requestId) {
        if (!context.restoresWhileRepairStands()
                || Ids.isDerived(requestId)
                || Ids.getTimeMillis(requestId) >= context.job.setup().lossMillis()) {
            return false;
        }
        Status status = statuses.get(requestId);
        return isCandidate(requestId) && (status == null || !status.isFound);
    }

    /** Returns whether a further record of the request needs a call in the overlay. */
    public boolean isKnown(long requestId) {
        return statuses.containsKey(requestId);
    }

    /** Returns the number of the requests that are {@link #isKnown known}. */
    public int getKnownCount() {
        return statuses.size();
    }

    /** Returns whether the sender of a child request must bind it, even if its send is unchanged. */
    public boolean needsSender(long requestId) {
        Status status = statuses.get(requestId);
        return (status != null && (status.needsSender || status.join != null)) || isCandidate(requestId);
    }

    /** Returns the end of the sleep for which a pass has held the new child request, or 0. */
    public long getWakeTimestamp(long requestId) {
        Status status = statuses.get(requestId);
        return status == null ? 0 : status.wakeTimestamp;
    }

    /** Returns whether a cutover has aborted the request, or this one will, and nothing else has removed it since. */
    public boolean isAborted(long requestId) {
        Removal removal = findRemoval(requestId);
        return (removal != null ? removal.cause() : context.earlier.findCause(requestId)) == MemberBatch.ABORTED;
    }

    /** Returns whether a new child takes the id of an earlier child, whose delivery must be dropped. */
    public boolean isDropped(long requestId) {
        EngineMessage.Sent sent = findSent(requestId);
        return sent != null && sent.isNew() && sent.existed() && !isExcluded(requestId);
    }

    /** Returns the number of the new children that run in the pass, and that this repair has evaluated. */
    public long getDueChildCount() {
        return dueChildCount;
    }

    /** Returns whether the corrected history lacks the request. */
    public boolean isRemoved(long requestId) {
        Status status = statuses.get(requestId);
        EngineMessage.Sent sent = status == null ? null : status.sent;
        return isExcluded(requestId)
                || (sent == null
                        ? context.earlier.findCause(requestId) == MemberBatch.UNSENT
                        : sent.status() == ChildStatus.UNSENT);
    }

    /** Returns whether the request is removed even if it is sent. */
    public boolean isExcluded(long requestId) {
        Status status = statuses.get(requestId);
        return (status != null && (status.hasValidJoin() || (status.sent != null && status.sent.isSelected())))
                || isExcludedEarlier(requestId);
    }

    private boolean isExcludedEarlier(long requestId) {
        long cause = context.earlier.findCause(requestId);
        return cause != Closure.NO_CAUSE && cause != MemberBatch.UNSENT && !isCandidate(requestId);
    }

    /** Returns null unless the request is a member of this repair. */
    public @Nullable Removal findRemoval(long requestId) {
        Status status = statuses.get(requestId);
        if (status == null || isSentOnlyByEarlierPass(requestId, status)) {
            return null;
        } else if (status.join != null && status.hasValidJoin()) {
            return status.join.cause() == MemberBatch.STOPPED && hasObstacle(requestId, StopReason.STILL_RUNNING)
                    ? new Removal(MemberBatch.ABORTED, StopReason.STILL_RUNNING, status.join.pass())
                    : status.join;
        } else if (status.sent != null && status.sent.isSelected() && !isExcludedEarlier(requestId)) {
            return status.sent.status() == ChildStatus.MARKED && !context.earlier.isRemoved(requestId)
                    ? Removal.MARKED
                    : new Removal(MemberBatch.RETAINED, null, 0);
        } else if (status.sent == null
                || status.sent.status() != ChildStatus.UNSENT
                || !status.sent.existed()
                || (context.earlier.isRemoved(requestId) && !isCandidate(requestId))) {
            return null;
        }
        return new Removal(context.replays ? MemberBatch.UNSENT : status.sent.senderId(), null, 0);
    }

    /**
     * Returns whether a pass has stopped a new child that is sent neither before this repair nor in the running pass.
     * Its join stays for further passes. As a member it would count as lost, and a later repair that sends it would
     * omit it without a report.
     */
    private boolean isSentOnlyByEarlierPass(long requestId, Status status) {
        return status.join != null
                && status.join.cause() == MemberBatch.STOPPED
                && status.sent != null
                && status.sent.status() == ChildStatus.UNSENT
                && Ids.isDerived(requestId)
                && (!status.sent.existed() || context.earlier.findCause(requestId) == MemberBatch.UNSENT);
    }

    /** Returns whether a selector removes the child although its sender is kept, unless that was so before. */
    public boolean isNewlySelectedAlone(long childId, long senderId) {
        Removal removal = findRemoval(childId);
        EngineMessage.Sent sent = findSent(childId);
        boolean isSelected = removal != null
                ? MemberBatch.isSelected(removal.cause())
                : isExcludedEarlier(childId)
                        && MemberBatch.isSelected(context.earlier.findCause(childId))
                        && (sent == null || sent.status() != ChildStatus.UNSENT);
        return isSelected
                && !isRemoved(senderId)
                && (!MemberBatch.isSelected(context.earlier.findCause(childId)) || context.earlier.isRemoved(senderId));
    }

    /** Returns the removal as it was decided, or null. */
    public @Nullable Removal findJoin(long requestId) {
        Status status = statuses.get(requestId);
        return status == null ? null : status.join;
    }

    /** Returns the last update about whether the child request is sent, if any. */
    public EngineMessage.@Nullable Sent findSent(long requestId) {
        Status status = statuses.get(requestId);
        return status == null ? null : status.sent;
    }

    /** Returns why the request cannot run again, preferring a reason that is not provisional, or null. */
    public @Nullable StopReason findObstacle(long requestId) {
        Status status = statuses.get(requestId);
        for (int index = 0; status != null && status.obstacleCounts != null && index < REASONS.length; index++) {
            if (status.obstacleCounts[index] > 0) {
                return REASONS[index];
            }
        }
        return null;
    }

    /** Returns the handler of a call that no code reproduces, if the request has stopped for that reason. */
    public @Nullable HandlerVersion findUnreproduced(long requestId) {
        Removal removal = findRemoval(requestId);
        StopReason reason = removal == null ? null : removal.stopReason();
        return reason != null && reason.concernsCode() ? statuses.get(requestId).unreproduced : null;
    }

    public boolean hasUnreproducedCall(long requestId) {
        Status status = statuses.get(requestId);
        return status != null && status.unreproduced != null;
    }

    public boolean hasObstacle(long requestId, StopReason reason) {
        Status status = statuses.get(requestId);
        return status != null && status.hasObstacle(reason);
    }

    /** Returns whether the request's calls must be evaluated. */
    public boolean applyUpdate(EngineMessage.RequestUpdate update) {
        long id = update.requestId();
        if (update instanceof EngineMessage.Join && isExcludedEarlier(id)) {
            return false;
        }
        Status status = statuses.computeIfAbsent(id, _ -> new Status());
        Removal removal = findRemoval(id);
        StopReason obstacle = findObstacle(id);
        switch (update) {
            case EngineMessage.Join join -> addJoin(status, join);
            case EngineMessage.Obstacle found -> {
                status.obstacleCounts = status.obstacleCounts == null ? new int[REASONS.length] : status.obstacleCounts;
                status.obstacleCounts[found.reason().ordinal()] += found.present() ? 1 : -1;
            }
            case EngineMessage.Unreproduced call -> {
                boolean isFirst = status.unreproduced == null;
                status.unreproduced = isFirst || call.stops() ? call.handler() : status.unreproduced;
                return isFirst;
            }
            case EngineMessage.Sent sent -> {
                setSent(status, sent);
                return true;
            }
            case EngineMessage.SentWithdrawal _ -> {
                setSent(status, null);
                return true;
            }
            case EngineMessage.Sleeping sleeping -> {
                status.wakeTimestamp = Math.max(status.wakeTimestamp, sleeping.wakeTimestamp());
                status.needsSender = true;
                sleepingIds.add(id);
                return true;
            }
            case EngineMessage.Found _ -> {
                boolean isFirst = !status.isFound;
                status.isFound = true;
                return isFirst;
            }
            case EngineMessage.LoadSender _ -> {
                status.needsSender = true;
                return true;
            }
        }
        return !Objects.equals(removal, findRemoval(id)) || obstacle != findObstacle(id);
    }

    private void setSent(Status status, EngineMessage.@Nullable Sent sent) {
        dueChildCount += (sent != null && sent.status() == ChildStatus.DUE ? 1 : 0)
                - (status.sent != null && status.sent.status() == ChildStatus.DUE ? 1 : 0);
        status.sent = sent;
    }

    /** Several calls of a request can stop, and all engines must choose the same. */
    private void addJoin(Status status, EngineMessage.Join join) {
        boolean isCounted =
                join.removal().cause() != MemberBatch.MARKED || !context.earlier.isRemoved(join.requestId());
        Removal removal = isCounted ? join.removal() : new Removal(MemberBatch.RETAINED, null, 0);
        if (status.join == null
                || removal.cause() < status.join.cause()
                || (removal.cause() == status.join.cause() && getRank(removal) < getRank(status.join))) {
            status.join = removal;
        }
    }

    private static int getRank(Removal removal) {
        return removal.stopReason() == null ? -1 : removal.stopReason().ordinal();
    }

    /** Takes back the joins of {@code firstPass} and all later passes, and passes their requests to {@code action}. */
    public void undoPasses(int firstPass, LongConsumer action) {
        statuses.long2ObjectEntrySet().fastForEach(entry -> {
            Status status = entry.getValue();
            if (status.join != null && status.join.pass() >= firstPass) {
                status.join = null;
                action.accept(entry.getLongKey());
            }
        });
    }

    /** Takes back each {@link EngineMessage.Sleeping}, and passes its request to {@code action}. */
    public void clearWakeups(LongConsumer action) {
        sleepingIds.forEach((long id) -> {
            statuses.get(id).wakeTimestamp = 0;
            action.accept(id);
        });
        sleepingIds.clear();
    }

    public long getAllocatedBytes() {
        return ((long) statuses.size() + candidateIds.length) * BYTES_PER_REQUEST + emits.getAllocatedBytes();
    }
}
