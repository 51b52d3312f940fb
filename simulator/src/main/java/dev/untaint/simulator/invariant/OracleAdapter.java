package dev.untaint.simulator.invariant;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Selector;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Verification;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Translates a run into the oracle's own types, whose names are qualified where they collide with those of core. */
final class OracleAdapter {
    private OracleAdapter() {}

    static Verdict verify(RunRecord run) {
        Oracle oracle = new Oracle(
                run.model().getClosures().stream()
                        .map(OracleAdapter::convertClosure)
                        .toList(),
                (_, operation, current, argument) -> dev.untaint.oracle.Value.of(
                        ServiceOperation.valueOf(operation).apply(toNumber(current), toNumber(argument))));
        run.getDurableState().getRecords().forEach(durable -> addRecord(oracle, run.getDurableState(), durable));
        Verification verification = oracle.replay();
        run.forEachRecord(
                StreamRecord.Compensated.class,
                (durable, compensated) -> compensated.changes().stream()
                        .filter(change -> !change.before().equals(change.after()))
                        .forEach(change -> verification.checkChange(
                                compensated.epoch(),
                                durable.shard().service(),
                                compensated.key(),
                                change.field(),
                                convertValue(change.before()),
                                convertValue(change.after()))));
        for (ClientRequest read : run.finalReads()) {
            Map<String, dev.untaint.oracle.Value> fields = new TreeMap<>();
            ((Map<?, ?>) read.getSteps().getFirst().getAccesses().getFirst().result())
                    .forEach((field, value) -> fields.put((String) field, convertValue((Value) value)));
            ServiceKey target = read.getProgram().target();
            verification.checkFinalValues(target.service(), target.key(), fields);
        }
        return verification.finish();
    }

    private static ShardId convertShard(ShardInfo shard) {
        return new ShardId(shard.service(), shard.index());
    }

    /** As in an export, the whole history of a key is on its present owner. */
    private static void addRecord(Oracle oracle, DurableState durableState, DurableRecord durable) {
        if (durable.record() instanceof StreamRecord.Activation activation) {
            for (ShardInfo shard : durableState.findInheritingShards(durable)) {
                oracle.addActivation(convertShard(shard), durable.position(), activation.epoch());
            }
        } else if (durable.record() instanceof StreamRecord.Step step) {
            RequestInfo request = step.request();
            Topology topology = durableState.getTopology();
            oracle.addStep(new Step(
                    convertShard(topology.getShard(
                            topology.followSplits(durable.shard().id(), step.key()))),
                    durable.position(),
                    step.key(),
                    request.id(),
                    request.parentId(),
                    request.principal(),
                    request.traceId().toString(),
                    step.ops().stream().map(OracleAdapter::convertOp).toList()));
        }
    }

    private static dev.untaint.oracle.Repair convertClosure(Closure closure) {
        Selector selector = closure.selector();
        long[] ids = selector.requestIds();
        List<TraceId> traceIds = selector.traceIds();
        long[] marked = closure.batches().stream()
                .flatMapToLong(batch -> IntStream.range(0, batch.size())
                        .filter(index -> batch.causes()[index] == MemberBatch.MARKED)
                        .mapToLong(index -> batch.ids()[index]))
                .toArray();
        return new dev.untaint.oracle.Repair(
                new dev.untaint.oracle.Selector(
                        selector.principal(),
                        selector.fromMillis(),
                        selector.toMillis(),
                        ids == null ? null : Arrays.stream(ids).boxed().collect(Collectors.toSet()),
                        traceIds == null
                                ? null
                                : traceIds.stream().map(TraceId::toString).collect(Collectors.toSet())),
                ReferenceModel.streamMembers(closure).toArray(),
                marked);
    }

    private static dev.untaint.oracle.Op convertOp(Op op) {
        return switch (op) {
            case Op.Get get -> new dev.untaint.oracle.Op.Get(get.field(), get.version());
            case Op.GetAll _ -> new dev.untaint.oracle.Op.GetAll();
            case Op.AtLeast test -> new dev.untaint.oracle.Op.AtLeast(test.field(), test.threshold(), test.result());
            case Op.Put put -> new dev.untaint.oracle.Op.Set(put.field(), convertValue(put.after()));
            case Op.Add add -> new dev.untaint.oracle.Op.Add(add.field(), add.delta());
            case Op.Apply apply ->
                new dev.untaint.oracle.Op.Apply(
                        apply.field(), apply.operation(), convertValue(apply.argument()), convertValue(apply.after()));
            case Op.Send send -> new dev.untaint.oracle.Op.Send(send.childId());
            case Op.Emit emit -> new dev.untaint.oracle.Op.Emit(Ids.formatEffectId(emit.effectId()), emit.type());
        };
    }

    private static dev.untaint.oracle.Value convertValue(Value value) {
        return switch (value) {
            case Value.Absent _ -> dev.untaint.oracle.Value.ABSENT;
            case Value.Int(long number) -> dev.untaint.oracle.Value.of(number);
            case Value.Bytes(byte[] bytes) -> dev.untaint.oracle.Value.of(bytes);
        };
    }

    private static long toNumber(dev.untaint.oracle.Value value) {
        return value instanceof dev.untaint.oracle.Value.Int(long number) ? number : 0;
    }
}
