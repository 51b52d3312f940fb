package dev.untaint.analysis.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.HistoryPageWriter;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Repair;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Verification;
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
        var page = new HistoryPageWriter(true);
        for (StoredRecord stored : cluster.records) {
            var shard = new ShardInfo(stored.shardId(), "service" + stored.shardId(), 0, 0);
            page.addRecord(shard, stored.position(), stored.record());
        }
        oracle.readHistoryPage(page.toByteArray(), _ -> {});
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

    private static Repair convertClosure(Closure closure) {
        MemberBatch members = MemberBatch.merge(closure.batches());
        Selector selector = closure.selector();
        return new Repair(
                dev.untaint.oracle.Selector.of(
                        selector.principal(),
                        selector.fromMillis(),
                        selector.toMillis(),
                        selector.requestIds(),
                        selector.traceIds()),
                members.ids(),
                IntStream.range(0, members.size())
                        .filter(index -> members.causes()[index] == MemberBatch.MARKED)
                        .mapToLong(index -> members.ids()[index])
                        .toArray());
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
