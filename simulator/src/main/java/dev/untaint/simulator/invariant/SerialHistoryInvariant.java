package dev.untaint.simulator.invariant;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.oracle.Check;
import dev.untaint.oracle.replay.EffectFacts;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairClaim;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.ReplayOracle;
import dev.untaint.simulator.replay.RecordConverter;
import dev.untaint.simulator.replay.RemovalApplication;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ExecutedStep;
import dev.untaint.simulator.workload.ServiceKey;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** P2: the changes of each removal, and the final values, are those of a serial execution in timestamp order. */
final class SerialHistoryInvariant implements Invariant {
    @Override
    public String getPromise() {
        return "P2";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        ReplayOracle oracle = new ReplayOracle(OracleAdapter.EVALUATOR);
        Map<Long, RequestInfo> requests = new HashMap<>();
        run.forEachOp(
                Op.Send.class,
                (step, send) -> requests.put(send.childId(), step.request().createChild(send.childId())));
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            requests.put(step.request().id(), step.request());
            if (step.hasHandlerRun() && !ExecutedStep.isAborted(step)) {
                oracle.addStep(RecordConverter.convertStep(durable.shard().service(), step));
            }
        });
        var application = new RemovalApplication(
                run.calls(), requests, run.cluster().getOptions().shardOptions().limits());
        LongSet removedIds = new LongOpenHashSet();
        for (Closure closure : run.model().getClosures()) {
            ReferenceModel.streamMembers(closure).forEach(removedIds::add);
            // ExactnessInvariant justifies the members. No new child can be due, so any cutover timestamp is right.
            var claim = new RepairClaim(
                    RepairClaim.Kind.REMOVE_UNJUSTIFIED,
                    0,
                    Long.MAX_VALUE,
                    request -> closure.selector().matches(Objects.requireNonNull(requests.get(request.id()))),
                    (_, _) -> false,
                    application,
                    new LongOpenHashSet(removedIds),
                    Map.of());
            RepairResult expected = oracle.applyRepair(claim, EffectFacts.ALL_ATTEMPTED);
            oracle.compareRows(Check.CHANGES, expected.changes(), listChanges(run, closure.epoch()));
        }
        for (ClientRequest read : run.finalReads()) {
            ServiceKey target = read.getProgram().target();
            oracle.checkFinalValues(new Key(target.service(), target.key()), OracleAdapter.convertFields(read));
        }
        oracle.finish().examples().forEach(example -> report.accept("serial history: " + example));
    }

    private static List<RepairResult.FieldChange> listChanges(RunRecord run, int epoch) {
        List<RepairResult.FieldChange> changes = new ArrayList<>();
        run.forEachRecord(
                StreamRecord.Compensated.class,
                (durable, compensated) -> compensated.changes().stream()
                        .filter(change ->
                                compensated.epoch() == epoch && !change.before().equals(change.after()))
                        .forEach(change -> changes.add(new RepairResult.FieldChange(
                                new Key(durable.shard().service(), compensated.key()),
                                change.field(),
                                RecordConverter.convertValue(change.before()),
                                RecordConverter.convertValue(change.after())))));
        return changes;
    }
}
