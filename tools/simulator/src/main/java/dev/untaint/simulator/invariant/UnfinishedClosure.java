package dev.untaint.simulator.invariant;

import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.replay.CorrectedHistories;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The closure of the commands that were unfinished at one time, which a later step of their root calls proves. */
final class UnfinishedClosure {
    private UnfinishedClosure() {}

    /** Returns false in a run with a short retention, where the steps that link the requests may have expired. */
    static boolean containsRequest(RunRecord run, long requestId, int epoch, long timestamp) {
        if (run.cluster().getOptions().retentionMillis() < ClusterOptions.LONG_RETENTION_MILLIS) {
            return false;
        }
        List<DurableRecord> earlierSteps = run
                .model()
                .listSteps(run.getDurableState().getRecords(), epoch)
                .stream()
                .filter(durable -> durable.timestamp() < timestamp)
                .toList();
        Set<Long> unfinishedIds = new HashSet<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            if (durable.timestamp() > timestamp && step.callPath().isEmpty()) {
                unfinishedIds.add(step.request().id());
            }
        });
        Predicate<RequestInfo> isUnfinished = request -> unfinishedIds.contains(request.id());
        return run.histories().listPossiblePins(epoch).stream()
                .allMatch(pins -> new TaintBounds(
                                run.model(),
                                epoch,
                                CorrectedHistories.removePinnedOps(earlierSteps, pins),
                                isUnfinished,
                                isUnfinished)
                        .isCertainMember(requestId, timestamp));
    }
}
