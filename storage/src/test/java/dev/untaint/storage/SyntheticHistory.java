package dev.untaint.storage;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The command steps that one of several log groups gets from a marketplace: 4 steps per request, 100,000 steps a
 * second, skewed keys, and 40% of the steps writing. Every n-th request is sampled for lookups.
 */
final class SyntheticHistory {
    record Append(int shardId, long firstPosition, byte[] records, long timeMillis) {}

    static final int SHARD_COUNT = 24;
    static final Topology TOPOLOGY = new Topology(
            1,
            IntStream.range(0, SHARD_COUNT)
                    .mapToObj(id -> new ShardInfo(id, "service-" + id, 0, 0))
                    .toList());

    private static final int STEPS_PER_REQUEST = 4;
    private static final int STEPS_PER_APPEND = 4;
    private static final int REQUESTS_PER_MILLI = 25;
    private static final int KEYS_PER_SHARD = 200_000;
    private static final int SAMPLE_COUNT = 200_000;
    private static final List<String> FIELDS = List.of("balance", "payout_rate", "stock", "price_cents", "status");
    private static final List<String> HANDLERS = List.of("checkout", "settle", "reserve_stock", "get_payout_rate");

    final List<Append> appends = new ArrayList<>();
    final LongArrayList requestIds = new LongArrayList();
    final LongArrayList fieldTerms = new LongArrayList();

    private final Random random = new Random(1);
    private final long[] positions = new long[SHARD_COUNT];

    /** The sampled requests are spread over the last {@code sampledStepCount} steps. */
    SyntheticHistory(int stepCount, int sampledStepCount) {
        List<List<StreamRecord>> pending = Stream.<List<StreamRecord>>generate(ArrayList::new)
                .limit(SHARD_COUNT)
                .toList();
        int sampleInterval = Math.max(1, sampledStepCount / STEPS_PER_REQUEST / SAMPLE_COUNT);
        for (int request = 0; request < stepCount / STEPS_PER_REQUEST; request++) {
            long timeMillis = Ids.START_MILLIS + TimeUnit.DAYS.toMillis(400) + request / REQUESTS_PER_MILLI;
            long id = Ids.create(timeMillis, random.nextInt(70), false, request % REQUESTS_PER_MILLI);
            long parentId = random.nextInt(3) == 0 ? id - random.nextInt(1 << 28) : Ids.NONE;
            RequestInfo info = new RequestInfo(id, parentId, "buyer-" + selectSkewed(1_000_000), TraceId.NONE);
            boolean sampled =
                    request * STEPS_PER_REQUEST >= stepCount - sampledStepCount && request % sampleInterval == 0;
            for (int index = 0; index < STEPS_PER_REQUEST; index++) {
                int shardId = random.nextInt(SHARD_COUNT);
                StreamRecord.Step step = createStep(info, index, timeMillis);
                if (sampled && index == 0) {
                    String field = ((Op.FieldOp) step.ops().getFirst()).field();
                    requestIds.add(id);
                    fieldTerms.add(Terms.ofField("service-" + shardId, step.key(), field));
                }
                addStep(shardId, pending.get(shardId), step);
            }
        }
    }

    private void addStep(int shardId, List<StreamRecord> pending, StreamRecord.Step step) {
        pending.add(step);
        if (pending.size() == STEPS_PER_APPEND) {
            appends.add(new Append(
                    shardId, positions[shardId] + 1, RandomRecords.encodeRecords(pending), step.timeMillis()));
            positions[shardId] += pending.size();
            pending.clear();
        }
    }

    private StreamRecord.Step createStep(RequestInfo request, int index, long timeMillis) {
        List<Op> ops = new ArrayList<>();
        ops.add(new Op.Get(selectElement(FIELDS), random.nextInt(5_000_000)));
        int shape = random.nextInt(100);
        if (shape < 25) {
            ops.add(new Op.Add(selectElement(FIELDS), new Value.Int(random.nextInt(1_000_000)), random.nextInt(9_000)));
        } else if (shape < 35) {
            ops.add(new Op.Put(selectElement(FIELDS), Value.ABSENT, new Value.Bytes(createJson())));
        } else if (shape < 40) {
            ops.add(new Op.Send(request.id() + 100 + index, "ledger", createKey(), "settle", createJson(), 0));
        }
        boolean root = index == 0 && random.nextInt(3) == 0;
        return new StreamRecord.Step(
                request,
                root ? "" : index + "." + random.nextInt(4),
                createKey(),
                selectElement(HANDLERS),
                timeMillis + index,
                0,
                ops,
                root ? createJson() : null,
                0,
                null);
    }

    private byte[] createJson() {
        String json =
                "{\"listing\":\"" + createKey() + "\",\"quantity\":1,\"priceCents\":" + random.nextInt(9_000) + "}";
        return json.getBytes(StandardCharsets.UTF_8);
    }

    private String createKey() {
        return "seller-" + selectSkewed(KEYS_PER_SHARD);
    }

    /** Approximates a Zipf distribution with exponent 0.6. */
    private int selectSkewed(int count) {
        return (int) (count * Math.pow(random.nextDouble(), 2.5));
    }

    private String selectElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
