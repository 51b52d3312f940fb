package dev.untaint.simulator.invariant;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.report.worklist.MissingBookings;
import dev.untaint.control.group.RetainedWorklists;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.simulator.replay.CorrectedHistories;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A reconciler or descendant that has succeeded has one open worklist row if the oracle's last corrected history lacks
 * its booking, and else none. One that is selected or not sent, or whose sender is removed, needs no row.
 */
final class BookingInvariant implements Invariant {
    /** A request in the worklist of {@code epoch}. */
    private record RowKey(long requestId, int epoch) {
        RowKey(StreamRecord.ReconcilerChildFailed failure) {
            this(failure.requestId(), failure.epoch());
        }
    }

    @Override
    public String getPromise() {
        return "bookings";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        List<CorrectedHistories.Epoch> epochs = run.histories().getEpochs();
        if (epochs.isEmpty()) {
            return;
        }
        Map<Long, Integer> openRowCounts = countOpenRows(run);
        run.forEachRecord(StreamRecord.Step.class, (_, step) -> {
            RequestInfo request = step.request();
            if (request.principal().equals(RequestInfo.RECONCILER_PRINCIPAL) && step.outcome() == Outcome.OK) {
                int expectedCount = needsRow(run, epochs.getLast().result(), request) ? 1 : 0;
                int rowCount = openRowCounts.getOrDefault(request.id(), 0);
                if (rowCount != expectedCount) {
                    report.accept(request + " has " + rowCount + " open rows instead of " + expectedCount);
                }
            }
        });
    }

    private static boolean needsRow(RunRecord run, RepairResult result, RequestInfo request) {
        Closure removal = Closure.findRemoval(run.model().getClosures(), request.id());
        if (removal == null) {
            Reply reply = result.responses().get(request.id());
            return reply != null && reply.status() != Reply.Status.OK;
        }
        return !MemberBatch.isSelected(removal.findCause(request.id()))
                && !result.unsentIds().contains(request.id())
                && !run.model().isRemoved(request.parentId(), result.epoch());
    }

    /**
     * Counts the open rows by request id. A group retains a row before its request expires, so a row may be in both
     * sources, and a worklist lists it once. Two rows of one source count twice, also within one worklist.
     */
    private static Map<Long, Integer> countOpenRows(RunRecord run) {
        Map<RowKey, Integer> derivedCounts = new HashMap<>();
        Map<RowKey, Integer> retainedCounts = new HashMap<>();
        var state = run.getDurableState();
        for (int group = 0; group < state.getTopology().getGroupCount(); group++) {
            History history = state.getHistory(group);
            new MissingBookings(history, state.getTopology(), state.getClosures(group))
                    .visitRows(0, history.getEndOffset(), row -> {
                        if (row.events().isEmpty()) {
                            derivedCounts.merge(new RowKey(row.failure()), 1, Integer::sum);
                        }
                    });
            for (RetainedWorklists.Entry entry :
                    state.getRetainedWorklists(group).entries()) {
                if (entry.decodeRecord() instanceof StreamRecord.ReconcilerChildFailed failure) {
                    retainedCounts.merge(new RowKey(failure), 1, Integer::sum);
                }
            }
        }
        Map<RowKey, Integer> listedCounts = new HashMap<>(derivedCounts);
        retainedCounts.forEach((key, count) -> listedCounts.merge(key, count, Math::max));
        Map<Long, Integer> countsByRequestId = new HashMap<>();
        listedCounts.forEach((key, count) -> countsByRequestId.merge(key.requestId, count, Integer::sum));
        return countsByRequestId;
    }
}
