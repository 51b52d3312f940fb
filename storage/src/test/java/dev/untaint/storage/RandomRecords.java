package dev.untaint.storage;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates records of every type and shape, over few enough keys and requests that their terms repeat. */
final class RandomRecords {
    static final List<ShardInfo> SHARDS = List.of(
            new ShardInfo(0, "ledger", 0, 0), new ShardInfo(1, "ledger", 1, 0), new ShardInfo(300, "order", 0, 0));
    static final Topology TOPOLOGY = new Topology(1, SHARDS);

    private static final int RECENT_REQUEST_COUNT = 30;

    /** The golden files depend on this list. */
    private static final List<Outcome> OUTCOMES = Stream.of(Outcome.values())
            .filter(outcome -> outcome.compareTo(Outcome.PRINCIPAL_CONTAINED) < 0)
            .toList();

    private final Random random;
    private final List<RequestInfo> requests = new ArrayList<>();
    private long timeMillis = Ids.START_MILLIS + 1_000_000;

    RandomRecords(long seed) {
        random = new Random(seed);
    }

    static byte[] encodeRecords(List<? extends StreamRecord> records) {
        ByteWriter writer = new ByteWriter();
        records.forEach(record -> writer.writeBytes(StreamRecord.CODEC.encode(record)));
        return writer.toByteArray();
    }

    long getTimeMillis() {
        return timeMillis;
    }

    StreamRecord createRecord() {
        timeMillis += random.nextInt(100) == 0 ? random.nextInt(2_000) : random.nextInt(8);
        int epoch = random.nextInt(3);
        return switch (random.nextInt(24)) {
            case 0 -> new StreamRecord.QueryBatch(createBytes(), random.nextInt(2));
            case 1 -> new StreamRecord.SendCompleted(createId(), Outcome.OK);
            case 2 ->
                new StreamRecord.MarkersExpired(
                        1, timeMillis, new long[] {selectRequest().id()});
            case 3 -> new StreamRecord.EffectAttempted(createId());
            case 4 -> new StreamRecord.EffectExecuted(createId());
            case 5 -> new StreamRecord.Activation(epoch, random.nextLong());
            case 6, 7 -> new StreamRecord.Compensated(epoch, createKey(), createList(this::createChange), epoch * 9L);
            case 8 ->
                new StreamRecord.EffectResolved(
                        epoch, createId(), createId(), "email", createBytes(), EffectStatus.CANCELLED);
            case 9 -> new StreamRecord.RepairFinished(epoch, new long[] {createId()});
            default -> createStep(epoch);
        };
    }

    private StreamRecord.Step createStep(int epoch) {
        return new StreamRecord.Step(
                selectRequest(),
                random.nextBoolean() ? "" : "1.2",
                createKey(),
                "settle",
                timeMillis,
                epoch,
                createList(this::createOp),
                random.nextInt(4) == 0 ? createBytes() : null,
                random.nextInt(8) == 0 ? timeMillis - 5 : 0,
                random.nextBoolean() ? null : OUTCOMES.get(random.nextInt(OUTCOMES.size())));
    }

    private RequestInfo selectRequest() {
        if (requests.isEmpty() || random.nextInt(4) == 0) {
            TraceId traceId = random.nextBoolean() ? TraceId.NONE : new TraceId(random.nextLong(), random.nextLong());
            long parentId = random.nextBoolean() ? Ids.NONE : createId();
            requests.add(new RequestInfo(createId(), parentId, "user-" + random.nextInt(9), traceId));
        }
        int candidateCount =
                random.nextInt(50) == 0 ? requests.size() : Math.min(requests.size(), RECENT_REQUEST_COUNT);
        return requests.get(requests.size() - 1 - random.nextInt(candidateCount));
    }

    private Op createOp() {
        return switch (random.nextInt(12)) {
            case 0 -> new Op.GetAll();
            case 1 -> new Op.AtLeast(createField(), random.nextLong(), random.nextBoolean());
            case 2 -> new Op.Put(createField(), createValue(), createValue());
            case 3 -> new Op.Add(createField(), new Value.Int(random.nextInt()), random.nextInt());
            case 4 -> new Op.Apply(createField(), createValue(), "max", createValue(), createValue());
            case 5 -> new Op.Send(selectRequest().id(), "order", createKey(), "ship", createBytes(), random.nextInt(9));
            case 6 -> new Op.Emit(createId(), "email", createBytes(), random.nextInt(9));
            default -> new Op.Get(createField(), random.nextInt(1_000));
        };
    }

    private StreamRecord.FieldChange createChange() {
        return new StreamRecord.FieldChange(createField(), createValue(), createValue());
    }

    private Value createValue() {
        return switch (random.nextInt(3)) {
            case 0 -> Value.ABSENT;
            case 1 -> new Value.Int(random.nextLong() >> random.nextInt(Long.SIZE));
            default -> new Value.Bytes(createBytes());
        };
    }

    /** Some ids are ahead of the log's clock. */
    private long createId() {
        return Ids.create(timeMillis + random.nextInt(-300, 100), 1, false, random.nextInt(Ids.SEQUENCE_COUNT));
    }

    private String createKey() {
        return random.nextInt(3) == 0 ? "hot" : "vendeur-é-" + random.nextInt(200);
    }

    private String createField() {
        return "field-" + random.nextInt(4);
    }

    private byte[] createBytes() {
        byte[] bytes = new byte[random.nextInt(random.nextInt(400) == 0 ? 50_000 : 30)];
        random.nextBytes(bytes);
        return bytes;
    }

    private <T> List<T> createList(Supplier<T> elements) {
        return Stream.generate(elements)
                .limit(random.nextInt(random.nextInt(60) == 0 ? 80 : 4))
                .toList();
    }
}
