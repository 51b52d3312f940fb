package dev.untaint.analysis.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes steps and compensations as shards do, and appends their records. By default, each service has one shard. */
final class TestCluster {
    /** Tracers treat closures of any size as large. */
    boolean tracesInBulk;

    static final String ATTACKER = "attacker";
    static final String USER = "user";

    record Cell(Value value, long version) {}

    record KeyId(int shardId, String key) {}

    final Topology topology;
    final List<MemoryHistory> histories;
    final List<StoredRecord> records = new ArrayList<>();
    final Map<KeyId, Map<String, Cell>> store = new LinkedHashMap<>();
    /** For each committed repair, its closure in each group. */
    final List<List<Closure>> closures = new ArrayList<>();

    long timeMillis = Ids.START_MILLIS + 1_000_000;

    private final long[] positions;
    private final Map<KeyId, Map<String, FeedItem.Compensation>> pendingCompensations = new LinkedHashMap<>();

    TestCluster(int groupCount, int shardCount) {
        this(new Topology(
                groupCount,
                IntStream.range(0, shardCount)
                        .mapToObj(id -> new ShardInfo(id, "service" + id, 0, id % groupCount))
                        .toList()));
    }

    TestCluster(Topology topology) {
        this.topology = topology;
        histories = IntStream.range(0, topology.getGroupCount())
                .mapToObj(_ -> new MemoryHistory(() -> topology))
                .toList();
        positions = new long[topology.getShards().size()];
    }

    /** The service-defined operation, whose result depends on the order of its arguments. */
    static Value evaluateOperation(Value current, Value argument) {
        long number = current instanceof Value.Int(long value) ? value : 1;
        return new Value.Int(Math.floorMod(number * 3 + ((Value.Int) argument).value(), 5));
    }

    static Value evaluate(FeedItem.Compensation compensation) {
        Value value = compensation.base();
        for (FeedItem.OperationCall call : compensation.operations()) {
            value = evaluateCall(value, call);
            assertThat(value).as("the result of an add").isNotNull();
        }
        return value;
    }

    /** Returns at most {@code maxCount} values. */
    static Evaluation.Result evaluate(Evaluation evaluation, int maxCount) {
        List<Value> values = new ArrayList<>();
        Value value = evaluation.base();
        for (int index = 0;
                index < evaluation.operations().size() && value != null && values.size() < maxCount;
                index++) {
            value = evaluateCall(value, evaluation.operations().get(index));
            if (value != null && index >= evaluation.firstResultIndex()) {
                values.add(value);
            }
        }
        return new Evaluation.Result(values, List.of(), null, "");
    }

    private static @Nullable Value evaluateCall(Value current, FeedItem.OperationCall call) {
        return call.isAdd() ? call.applyAdd(current) : evaluateOperation(current, call.argument());
    }

    long createId() {
        return Ids.create(++timeMillis, 0, false, 0);
    }

    RequestInfo createRequest(String principal) {
        return new RequestInfo(createId(), Ids.NONE, principal, TraceId.NONE);
    }

    Selector selectPrincipal(String principal) {
        return new Selector(principal, 0, Long.MAX_VALUE, null, null);
    }

    /** Runs a request of one step. */
    RequestInfo runRequest(String principal, int shardId, String key, Consumer<StepBuilder> body) {
        RequestInfo request = createRequest(principal);
        runStep(request, shardId, key, body);
        return request;
    }

    void runStep(RequestInfo request, int shardId, String key, Consumer<StepBuilder> body) {
        StepBuilder step = startStep(request, shardId, key);
        body.accept(step);
        append(
                shardId,
                new StreamRecord.Step(
                        request, "", key, "handler", timeMillis, closures.size(), step.ops, null, 0, null));
    }

    StepBuilder startStep(RequestInfo request, int shardId, String key) {
        compensateKey(new KeyId(shardId, key));
        return new StepBuilder(this, request, getFields(shardId, key), positions[shardId] + 1);
    }

    Map<String, Cell> getFields(int shardId, String key) {
        return store.computeIfAbsent(new KeyId(shardId, key), _ -> new TreeMap<>());
    }

    long getPosition(int shardId) {
        return positions[shardId];
    }

    void append(int shardId, StreamRecord record) {
        ByteWriter writer = new ByteWriter();
        writer.writeBytes(StreamRecord.CODEC.encode(record));
        MemoryHistory history = histories.get(topology.getShard(shardId).group());
        records.add(new StoredRecord(history.getEndOffset(), shardId, ++positions[shardId], record));
        history.append(shardId, positions[shardId], writer.toByteArray(), timeMillis);
    }

    List<Closure> getClosures(int group, int count) {
        return closures.stream().limit(count).map(byGroup -> byGroup.get(group)).toList();
    }

    /** Activates the repair. Keys are compensated at their next step, or by {@link #compensateKeys}. */
    void commit(TestRun run) {
        closures.add(run.getClosures());
        for (int shardId = 0; shardId < positions.length; shardId++) {
            append(shardId, new StreamRecord.Activation(closures.size(), closures.size()));
            for (var entry : run.getFeed(shardId).compensationsByKey.entrySet()) {
                pendingCompensations.put(new KeyId(shardId, entry.getKey()), entry.getValue());
            }
        }
    }

    void compensateKeys(int maxCount) {
        pendingCompensations.keySet().stream().limit(maxCount).toList().forEach(this::compensateKey);
    }

    boolean isPending(int shardId, String key) {
        return pendingCompensations.containsKey(new KeyId(shardId, key));
    }

    private void compensateKey(KeyId id) {
        Map<String, FeedItem.Compensation> compensations = pendingCompensations.remove(id);
        if (compensations == null) {
            return;
        }
        Map<String, Cell> fields = getFields(id.shardId, id.key);
        List<StreamRecord.FieldChange> changes = new ArrayList<>();
        compensations.forEach((field, compensation) -> {
            Cell cell = fields.getOrDefault(field, new Cell(Value.ABSENT, 0));
            assertThat(compensation.expectedVersion()).isEqualTo(cell.version);
            Value after = evaluate(compensation);
            changes.add(new StreamRecord.FieldChange(field, cell.value, after));
            fields.compute(
                    field, (_, _) -> after.equals(Value.ABSENT) ? null : new Cell(after, positions[id.shardId] + 1));
        });
        append(id.shardId, new StreamRecord.Compensated(closures.size(), id.key, changes, 0));
    }
}
