package dev.untaint.simulator.replay;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.Removal;
import dev.untaint.oracle.replay.EffectPairing.Status;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.Risk;
import dev.untaint.oracle.replay.StopCause;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import java.util.EnumSet;
import java.util.Map;
import java.util.TreeMap;

/** Counts how often the corrected histories of a run use each rule of a replay. */
public final class Coverage {
    private final Map<String, Long> counts = new TreeMap<>();

    private Coverage() {
        EnumSet.allOf(Risk.class).forEach(risk -> addCount("risk " + risk, 0));
        // Only an accepted loss leads to that kind, and the runs that an oracle checks have none.
        EnumSet.complementOf(EnumSet.of(RepairKind.REAPPLY)).forEach(kind -> addCount("engine " + kind, 0));
        EnumSet.complementOf(EnumSet.of(Status.UNCHANGED)).forEach(status -> addCount("effect " + status, 0));
        EnumSet.complementOf(EnumSet.of(StopCause.TAINTED)).forEach(cause -> addCount("stop " + cause, 0));
    }

    public static Map<String, Long> countRules(CorrectedHistories histories, DurableState state) {
        Coverage coverage = new Coverage();
        histories.getEpochs().forEach(coverage::addEpoch);
        for (DurableRecord durable : state.getRecords()) {
            coverage.addCount("released effect", durable.record() instanceof StreamRecord.EffectReleased ? 1 : 0);
            coverage.addCount("released child", durable.record() instanceof StreamRecord.SendAdded ? 1 : 0);
        }
        return coverage.counts;
    }

    private void addEpoch(CorrectedHistories.Epoch epoch) {
        RepairResult result = epoch.result();
        EngineRun run = epoch.closure().engineRun();
        addCount(run == null ? "tracer REMOVE" : "engine " + run.kind(), 1);
        addCount("rerun request", result.rerunIds().size());
        addCount("changed response", result.responses().size());
        addCount("unsent child", result.unsentIds().size());
        addCount("marked pinned write", result.markedPinnedWrites().size());
        addCount("held effect", result.effects().held().size());
        addCount("reconciliation", result.effects().reconciliations().size());
        result.effects().pairs().values().forEach(pair -> addCount("effect " + pair.status(), 1));
        result.stopCauses().values().forEach(causes -> causes.forEach(cause -> addCount("stop " + cause, 1)));
        addCount("new child", result.newChildren().size());
        addCount("held child", result.heldChildren().size());
        addCount("moved request", result.movedIds().size());
        result.listRisks().forEach(risk -> addCount("risk " + risk, 1));
        for (ReportedRevisions.Row row : epoch.reportedCalls()) {
            CallRevision call = row.call();
            Removal removal = call.changes().removal();
            addCount("new call", call.path().contains("-") ? 1 : 0);
            addCount(
                    "step with an inherited timestamp",
                    call.orders().stream()
                            .filter(order -> order.tiePath().length > 0)
                            .count());
            addCount("restored call", call.changes().restored() ? 1 : 0);
            addCount("stop in a later pass", removal != null && removal.pass() > 1 ? 1 : 0);
        }
    }

    private void addCount(String rule, long count) {
        counts.merge(rule, count, Long::sum);
    }
}
