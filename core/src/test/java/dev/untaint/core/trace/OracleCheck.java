package dev.untaint.core.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Selector;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Repair;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Verification;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Verifies the committed repairs of a {@link TestCluster} with the oracle, whose types have the same simple names. */
final class OracleCheck {
    private OracleCheck() {}

    static void assertVerified(TestCluster cluster) {
        cluster.compensateKeys(Integer.MAX_VALUE);
        Oracle oracle = new Oracle(
                cluster.getClosures(0, cluster.closures.size()).stream()
                        .map(OracleCheck::convertClosure)
                        .toList(),
                (_, _, current, argument) ->
                        convertValue(TestCluster.evaluateOperation(restoreValue(current), restoreValue(argument))));
        cluster.records.forEach(stored -> addRecord(oracle, stored));
        Verification verification = oracle.replay();
        for (StoredRecord stored : cluster.records) {
            if (stored.record() instanceof StreamRecord.Compensated record) {
                record.changes().stream()
                        .filter(change -> !change.before().equals(change.after()))
                        .forEach(change -> verification.checkChange(
                                record.epoch(),
                                "service" + stored.shardId(),
                                record.key(),
                                change.field(),
                                convertValue(change.before()),
                                convertValue(change.after())));
            }
        }
        cluster.store.forEach((id, fields) -> verification.checkFinalValues(
                "service" + id.shardId(),
                id.key(),
                fields.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                entry -> convertValue(entry.getValue().value())))));
        Verdict verdict = verification.finish();
        assertThat(verdict.isVerified()).as(verdict::toString).isTrue();
    }

    private static void addRecord(Oracle oracle, StoredRecord stored) {
        ShardId shard = new ShardId("service" + stored.shardId(), 0);
        if (stored.record() instanceof StreamRecord.Activation activation) {
            oracle.addActivation(shard, stored.position(), activation.epoch());
        } else if (stored.record() instanceof StreamRecord.Step step) {
            RequestInfo request = step.request();
            oracle.addStep(new Step(
                    shard,
                    stored.position(),
                    step.key(),
                    request.id(),
                    request.parentId(),
                    request.principal(),
                    request.traceId().toString(),
                    step.ops().stream().map(OracleCheck::convertOp).toList()));
        }
    }

    private static Repair convertClosure(Closure closure) {
        MemberBatch members = MemberBatch.merge(closure.batches());
        Selector selector = closure.selector();
        long[] requestIds = selector.requestIds();
        List<TraceId> traceIds = selector.traceIds();
        return new Repair(
                new dev.untaint.oracle.Selector(
                        selector.principal(),
                        selector.fromMillis(),
                        selector.toMillis(),
                        requestIds == null
                                ? null
                                : Arrays.stream(requestIds).boxed().collect(Collectors.toSet()),
                        traceIds == null
                                ? null
                                : traceIds.stream().map(TraceId::toString).collect(Collectors.toSet())),
                members.ids(),
                IntStream.range(0, members.size())
                        .filter(index -> members.causes()[index] == MemberBatch.MARKED)
                        .mapToLong(index -> members.ids()[index])
                        .toArray());
    }

    private static dev.untaint.oracle.Op convertOp(Op op) {
        return switch (op) {
            case Op.Get get -> new dev.untaint.oracle.Op.Get(get.field(), dev.untaint.oracle.Op.Get.UNKNOWN_VERSION);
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

    private static Value restoreValue(dev.untaint.oracle.Value value) {
        return switch (value) {
            case dev.untaint.oracle.Value.Absent _ -> Value.ABSENT;
            case dev.untaint.oracle.Value.Int(long number) -> new Value.Int(number);
            case dev.untaint.oracle.Value.Bytes(byte[] bytes) -> new Value.Bytes(bytes);
        };
    }
}
