package dev.untaint.simulator.invariant;

import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ExecutedStep;
import java.util.Arrays;
import java.util.function.Consumer;

/** P4: each response shows one epoch across all keys and says which, and a repair that has been seen stays visible. */
final class AtomicVisibilityInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "P4";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        DurableState durableState = run.getDurableState();
        long[] firstResponseTimestamps = new long[durableState.getEpoch() + 1];
        Arrays.fill(firstResponseTimestamps, DurableState.NEVER);
        for (ClientRequest request : run.acknowledgedRequests()) {
            for (int epoch = Math.min(request.getResponse().epoch(), durableState.getEpoch()); epoch > 0; epoch--) {
                firstResponseTimestamps[epoch] = Math.min(firstResponseTimestamps[epoch], request.getEndTimestamp());
            }
        }
        run.requests().forEach(request -> checkRefusal(run.model(), request, report));
        for (ClientRequest request : run.acknowledgedRequests()) {
            int epoch = request.getResponse().epoch();
            if (epoch > 0 && durableState.getCommitTimestamp(epoch) > request.getEndTimestamp()) {
                report.accept(request + " shows a repair that has not committed");
            }
            if (durableState.getDoneTimestamp(epoch + 1) < request.getStartTimestamp()) {
                report.accept(request + " started after repair " + (epoch + 1) + " was done");
            }
            int visibleEpoch = epoch;
            while (visibleEpoch < durableState.getEpoch()
                    && firstResponseTimestamps[visibleEpoch + 1] < request.getStartTimestamp()) {
                visibleEpoch++;
            }
            if (request.getProgram().isQuery()) {
                checkQuery(run.model(), request, visibleEpoch, report);
            } else if (run.model().isRemoved(request.getResponse().requestId(), visibleEpoch)) {
                report.accept(request + " was acknowledged although epoch " + visibleEpoch + " had undone it");
            }
        }
    }

    /** A command without a record is in no closure. */
    private static void checkRefusal(ReferenceModel model, ClientRequest request, Consumer<String> report) {
        if (request.isUndone()) {
            long id = request.getResponse().requestId();
            if (model.isMember(id) && !model.isRemoved(id, request.getResponse().epoch())) {
                report.accept(request + " is called undone in an epoch that has not removed it");
            }
        }
    }

    private static void checkQuery(
            ReferenceModel model, ClientRequest query, int visibleEpoch, Consumer<String> report) {
        for (ExecutedStep step : query.getSteps()) {
            if (!model.explainsQueryStep(step, query, query.getResponse().epoch())) {
                report.accept(query + " mixes epochs: " + step);
            } else if (!query.getResponse().underRepair() && !model.explainsQueryStep(step, query, visibleEpoch)) {
                report.accept(query + " is not flagged, although epoch " + visibleEpoch + " was visible: " + step);
            }
        }
    }
}
