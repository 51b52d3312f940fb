package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reconcilers and their descendants in one group whose bookings a later repair has taken away. Such a request
 * has a row on the worklist of each repair that removes it or makes it fail. One that fails when it first runs has a
 * {@link StreamRecord.ReconcilerChildFailed} record, which is its first row. That row is visited only if it has
 * events. One thread uses it at a time.
 */
public final class MissingBookings {
    private static final int MAX_ERROR_LENGTH = 300;

    /**
     * One row.
     *
     * @param offset that of the request's first record
     * @param failure has the epoch of the worklist
     * @param events what later repairs have done with the request. The booking is still missing only if it is empty.
     */
    public record Row(long offset, int shardId, StreamRecord.ReconcilerChildFailed failure, List<RowEvent> events) {}

    /** The state of a request in one corrected history. */
    private enum State {
        BOOKED,
        FAILED,
        REMOVED,
        /** It is selected, replaced or not sent, or its sender is removed too. So it needs no row of its own. */
        WAIVED
    }

    /** The root call of a request, as of the epoch that {@link #listRows} has reached. */
    private static final class Booking {
        final RequestInfo request;
        final String key;
        final String handler;
        byte[] input;

        @Nullable String error;

        /** The record of a request that has failed when it first ran. */
        StreamRecord.@Nullable ReconcilerChildFailed firstFailure;

        /** A failed request keeps the steps before its last. */
        boolean hasSeveralSteps;

        /** A sender that runs again binds its child also if that is removed already, which no closure shows. */
        boolean isUnsent;

        Booking(RequestInfo request, String key, String handler, byte[] input) {
            this.request = request;
            this.key = key;
            this.handler = handler;
            this.input = input;
        }

        void applyRevision(CallRevision root) {
            ChildBinding binding = root.binding();
            isUnsent = binding == null ? isUnsent : binding.input() == null;
            ChildBinding send = root.findSend();
            input = send == null ? input : Objects.requireNonNullElse(send.input(), input);
            RecordedOutput output = root.changes().outputAfter();
            if (output != null) {
                error = describeFailure(output.outcome(), output.body());
            }
            CallExecution execution = root.execution();
            if (execution != null && output != null) {
                hasSeveralSteps = execution.steps().size() > 1;
            }
        }
    }

    private final History history;
    private final Topology topology;
    private final List<Closure> closures;
    private final boolean hasRevisions;
    private final HistoryReader reader;
    private final long endOffset;

    /** The service and the key of those whose revisions are in {@link #revisionsByRequestId}. */
    private final Set<List<String>> loadedKeys = new HashSet<>();

    /** The last revision of each root call, by epoch. */
    private final Map<Long, Map<Integer, CallRevision>> revisionsByRequestId = new HashMap<>();

    /** {@code closures} are those of the committed repairs, in epoch order. */
    public MissingBookings(History history, Topology topology, List<Closure> closures) {
        this.history = history;
        this.topology = topology;
        this.closures = closures;
        hasRevisions = closures.stream().anyMatch(closure -> closure.engineRun() != null);
        reader = history.createReader();
        endOffset = history.getEndOffset();
    }

    /** Visits the rows of all epochs, for the requests whose first record is in a range of offsets. */
    public void visitRows(long fromOffset, long toOffset, Consumer<Row> visitor) {
        // Only a repair starts a reconciler, so the first one has none before it.
        int lastEpoch = closures.isEmpty() ? 0 : closures.getLast().epoch();
        if (lastEpoch < 2) {
            return;
        }
        long term = Terms.ofPrincipal(RequestInfo.RECONCILER_PRINCIPAL);
        history.find(Index.PRINCIPAL, term, fromOffset, toOffset, stored -> {
            if (stored.record() instanceof StreamRecord.Step step
                    && step.input() != null
                    && step.epoch() < lastEpoch
                    && isBooking(step.request())) {
                visitOriginal(stored, step, visitor);
            }
            return true;
        });
        if (hasRevisions) {
            visitNewChildren(fromOffset, toOffset, visitor);
        }
    }

    private void visitOriginal(StoredRecord stored, StreamRecord.Step first, Consumer<Row> visitor) {
        long requestId = first.request().id();
        loadRevisions(stored.shardId(), first.key());
        if (!revisionsByRequestId.containsKey(requestId)
                && closures.stream().noneMatch(closure -> closure.contains(requestId))) {
            return;
        }
        var booking = new Booking(first.request(), first.key(), first.handler(), Objects.requireNonNull(first.input()));
        history.find(Index.REQUEST, Terms.ofRequest(requestId), stored.offset(), endOffset, later -> {
            if (later.record() instanceof StreamRecord.Step step
                    && step.request().id() == requestId
                    && step.outcome() != null) {
                booking.error = describeFailure(step.outcome(), new byte[0]);
                booking.hasSeveralSteps = step.details().stepIndex() > 0;
                if (step.outcome() != Outcome.OK && step.request().isReconcilerDescendant()) {
                    loadFirstFailure(booking, step.epoch(), later.offset());
                }
            }
            return true;
        });
        listRows(stored, booking).forEach(visitor);
    }

    /** The record directly follows the request's last step, which is at {@code stepOffset}, in its shard's stream. */
    private void loadFirstFailure(Booking booking, int epoch, long stepOffset) {
        history.find(Index.REPAIR, Terms.ofRepair(epoch), stepOffset, endOffset, stored -> {
            if (stored.record() instanceof StreamRecord.ReconcilerChildFailed failure
                    && failure.requestId() == booking.request.id()) {
                booking.firstFailure = failure;
                booking.error = failure.error();
                return false;
            }
            return true;
        });
    }

    /** A child that a replay has added has no step, so its first revision stands for one. */
    private void visitNewChildren(long fromOffset, long toOffset, Consumer<Row> visitor) {
        LongSet visitedIds = new LongOpenHashSet();
        history.find(Index.REPAIR, Terms.ofNewChildren(), fromOffset, toOffset, stored -> {
            if (stored.record() instanceof StreamRecord.Revised revised) {
                for (CallRevision call : KeyRevision.decode(revised.revision()).calls()) {
                    if (call.isNewChildRoot()
                            && isBooking(call.request())
                            && visitedIds.add(call.request().id())) {
                        loadRevisions(stored.shardId(), revised.key());
                        listRows(stored, new Booking(call.request(), revised.key(), call.handler(), new byte[0]))
                                .forEach(visitor);
                    }
                }
            }
            return true;
        });
    }

    private void loadRevisions(int shardId, String key) {
        String service = topology.getShard(shardId).service();
        if (!hasRevisions || loadedKeys.contains(List.of(service, key))) {
            return;
        }
        RevisionLog.visitKey(reader, topology, closures, service, key, endOffset, record -> {
            loadedKeys.add(List.of(service, key));
            if (record instanceof StreamRecord.Revised revised) {
                for (CallRevision call : KeyRevision.decode(revised.revision()).calls()) {
                    if (call.path().isEmpty() && isBooking(call.request())) {
                        revisionsByRequestId
                                .computeIfAbsent(call.request().id(), _ -> new HashMap<>())
                                .put(revised.epoch(), call);
                    }
                }
            }
        });
    }

    private List<Row> listRows(StoredRecord first, Booking booking) {
        Map<Integer, CallRevision> revisions = revisionsByRequestId.getOrDefault(booking.request.id(), Map.of());
        List<Row> rows = new ArrayList<>();
        if (booking.firstFailure != null) {
            rows.add(new Row(first.offset(), first.shardId(), booking.firstFailure, new ArrayList<>()));
        }
        State before = booking.error == null ? State.BOOKED : State.FAILED;
        for (int index = 0; index < closures.size(); index++) {
            int epoch = closures.get(index).epoch();
            boolean hadSteps = booking.hasSeveralSteps;
            byte[] earlierInput = booking.input;
            CallRevision revision = revisions.get(epoch);
            if (revision != null && revision.kind() != CallRevision.Kind.UNCHANGED) {
                booking.applyRevision(revision);
            }
            State after = getState(booking, closures.subList(0, index + 1));
            // An earlier row asks for an amount that the sender no longer sends.
            boolean hasNewInput = !Arrays.equals(earlierInput, booking.input);
            boolean isListed = switch (after) {
                case BOOKED, WAIVED -> false;
                case FAILED -> hasNewInput || before == State.BOOKED || before == State.WAIVED;
                case REMOVED -> hasNewInput || (before == State.FAILED ? hadSteps : before != State.REMOVED);
            };
            if (isListed) {
                // If a person has booked the row that this one replaces, it must open again for the reversal.
                boolean replacesRow = !rows.isEmpty() && (before == State.FAILED || before == State.REMOVED);
                addEvent(
                        replacesRow ? List.of(rows.getLast()) : rows,
                        epoch,
                        replacesRow ? RowEvent.Kind.RESOLVED : RowEvent.Kind.LISTED,
                        ReportRow.Pairing.RECONCILIATION_FAILED);
                rows.add(new Row(
                        first.offset(), first.shardId(), createFailure(booking, epoch, after), new ArrayList<>()));
            } else if (after != before && after == State.BOOKED) {
                addEvent(rows, epoch, RowEvent.Kind.RESOLVED, Worklist.RESTORED_STATUS);
            } else if (after != before && after == State.WAIVED) {
                addEvent(rows, epoch, RowEvent.Kind.RESOLVED, ReportRow.Effect.formatStatus(EffectStatus.CANCELLED));
            }
            before = after;
        }
        rows.removeIf(row -> row.events.isEmpty() && row.failure.equals(booking.firstFailure));
        return rows;
    }

    private static State getState(Booking booking, List<Closure> earlierClosures) {
        Closure removal = Closure.findRemoval(earlierClosures, booking.request.id());
        if (removal == null) {
            return booking.error == null ? State.BOOKED : State.FAILED;
        }
        long cause = removal.findCause(booking.request.id());
        return MemberBatch.isSelected(cause)
                        || cause == MemberBatch.UNSENT
                        || booking.isUnsent
                        || (cause == MemberBatch.ABORTED && removal.isReplay())
                        || Closure.findRemoval(earlierClosures, booking.request.parentId()) != null
                ? State.WAIVED
                : State.REMOVED;
    }

    private static void addEvent(List<Row> rows, int epoch, RowEvent.Kind kind, String status) {
        rows.forEach(row -> row.events.add(new RowEvent(epoch, false, kind, status)));
    }

    private static StreamRecord.ReconcilerChildFailed createFailure(Booking booking, int epoch, State state) {
        String error = state == State.REMOVED ? "the repair has undone it" : "it fails in the replay: " + booking.error;
        return new StreamRecord.ReconcilerChildFailed(
                epoch,
                booking.request.id(),
                booking.key,
                booking.handler,
                StreamRecord.MissedCommand.limitInput(booking.input),
                error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH)));
    }

    private static @Nullable String describeFailure(Outcome outcome, byte[] message) {
        return outcome == Outcome.OK ? null : new String(message, StandardCharsets.UTF_8);
    }

    private static boolean isBooking(RequestInfo request) {
        return request.principal().equals(RequestInfo.RECONCILER_PRINCIPAL);
    }
}
