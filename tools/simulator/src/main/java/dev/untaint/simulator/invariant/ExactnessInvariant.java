package dev.untaint.simulator.invariant;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.oracle.Verdict;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ExecutedStep;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** P2: the closures obey the four rules, and every step, change and final value is that of the history without them. */
final class ExactnessInvariant implements Invariant {

    @Override
    public String getPromise() {
        return "P2";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        if (!run.model().hasCorrectedHistory()) {
            Verdict verdict = OracleAdapter.verify(run);
            verdict.examples().forEach(report);
            checkStatuses(run, verdict, report);
        }
        run.getDurableState().getRepairs().forEach(repair -> checkSelectorEnd(run, repair, report));
        for (int group = 1; group < run.getDurableState().getTopology().getGroupCount(); group++) {
            if (!listMembers(run.getDurableState().getClosures(group))
                    .equals(listMembers(run.model().getClosures()))) {
                report.accept("log groups 0 and " + group + " saved different closures");
            }
        }
        for (ExecutedStep step : run.calls().getDurableSteps()) {
            DurableRecord durable = Objects.requireNonNull(step.findRecord());
            int epoch = ((StreamRecord.Step) durable.record()).epoch();
            if (!run.model().explainsCommandStep(step, durable.position(), epoch)) {
                report.accept(step + " did not see history " + epoch);
            }
            // The oracle knows only the recorded observations, so it cannot tell that one is missing.
            long requestId = ((StreamRecord.Step) durable.record()).request().id();
            int lastEpoch =
                    Math.min(run.getDurableState().getEpoch(), run.model().getRemovalEpoch(requestId) - 1);
            if (lastEpoch > epoch
                    && run.model().findCorrectedHistory(lastEpoch) == null
                    && !run.model().explainsCommandStep(step, durable.position(), lastEpoch)) {
                report.accept(step + " survives, but would have another result in history " + lastEpoch);
            }
        }
    }

    /** The oracle compares id times. This checks that they are right: a forgery that precedes the repair is undone. */
    private static void checkSelectorEnd(RunRecord run, Repair repair, Consumer<String> report) {
        Repair.Committed commit = repair.findCommit();
        if (commit == null || repair.selector().fromMillis() != 0) {
            return;
        }
        long endMillis = run.administrator().getSubmissionMillis(repair);
        for (ClientRequest request : run.acknowledgedRequests()) {
            if (!request.getProgram().isQuery()
                    && request.getPrincipal().equals(repair.selector().principal())
                    && request.getEndMillis() < endMillis
                    && !run.model().isRemoved(request.getResponse().requestId(), commit.epoch())) {
                report.accept("repair " + repair.id() + " omits " + request + ", which ended "
                        + (endMillis - request.getEndMillis()) + " ms earlier and whose id is "
                        + (Ids.getTimeMillis(request.getResponse().requestId())
                                - repair.selector().toMillis()) + " ms after the selector's end");
            }
        }
    }

    private static List<List<Long>> listMembers(List<Closure> closures) {
        return closures.stream()
                .map(closure ->
                        ReferenceModel.streamMembers(closure).sorted().boxed().toList())
                .toList();
    }

    private static void checkStatuses(RunRecord run, Verdict verdict, Consumer<String> report) {
        for (Repair repair : run.getDurableState().getRepairs()) {
            if (repair.state() instanceof Repair.Done done) {
                Verdict.RepairStatistics expected =
                        verdict.repairs().get(done.commit().epoch() - 1);
                if (done.commit().counts().taintedRequests() != expected.memberCount()
                        || done.changedFields() != expected.changedFieldCount()) {
                    report.accept("repair " + repair.id() + " reports " + done + ", expected " + expected);
                }
            }
        }
    }
}
