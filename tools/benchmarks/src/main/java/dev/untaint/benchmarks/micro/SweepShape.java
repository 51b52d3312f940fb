package dev.untaint.benchmarks.micro;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.model.store.StoredField;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The contents of a shard and of its feed in {@link SweepBenchmark}. */
enum SweepShape {
    /** Tamberlo's {@code ledger}: one order in four loses its only field. */
    LEDGER(4),
    /** Tamberlo's {@code notification}: emails that were sent. */
    NOTIFICATION(1),
    /** Keys with 100,000 fields. */
    WIDE(1),
    /** Values of 64 KiB. */
    LARGE(1);

    private static final int CHUNK_BYTES = 64 << 10;
    private static final int WRITE_FIELDS = 1_000;
    private static final int WIDE_FIELDS = 100_000;
    private static final int LARGE_BYTES = 64 << 10;

    private final int fieldsPerItem;

    SweepShape(int fieldsPerItem) {
        this.fieldsPerItem = fieldsPerItem;
    }

    /** Writes the fields that the feed of {@code itemCount} items refers to, and returns the stream's length. */
    long fillStore(Store store, int itemCount) {
        int fieldCount = this == NOTIFICATION ? 1 : itemCount * fieldsPerItem;
        Random random = new Random(1);
        List<Mutation> mutations = new ArrayList<>();
        for (int index = 0; index < fieldCount; index++) {
            mutations.add(new Mutation(
                    StoreLayout.createFieldKey(getKey(index), getField(index)),
                    StoredField.CODEC.encode(new StoredField(index + 1L, createValue(random)))));
            if (mutations.size() == WRITE_FIELDS || index == fieldCount - 1) {
                store.write(mutations, index + 1L);
                mutations.clear();
            }
        }
        return fieldCount;
    }

    /** Returns the feed's chunks. Its items are in random order, like those of a tracer's hash partitions. */
    List<byte[]> createChunks(int itemCount) {
        Random random = new Random(2);
        int[] order = IntStream.range(0, itemCount).toArray();
        IntArrays.shuffle(order, random);
        Codec<FeedItem> codec = Codecs.get(FeedItem.class);
        List<byte[]> chunks = new ArrayList<>();
        List<FeedItem> items = new ArrayList<>();
        int bytes = 0;
        for (int index = 0; index < itemCount; index++) {
            items.add(createItem(order[index] * fieldsPerItem, random));
            bytes += codec.encode(items.getLast()).length;
            if (bytes >= CHUNK_BYTES || index == itemCount - 1) {
                chunks.add(FeedItem.CHUNK_CODEC.encode(items));
                items.clear();
                bytes = 0;
            }
        }
        return chunks;
    }

    String getKey(int index) {
        return "o" + (this == WIDE ? index / WIDE_FIELDS : index);
    }

    String getField(int index) {
        return this == WIDE ? "field-" + index % WIDE_FIELDS : "settled_rate";
    }

    private FeedItem createItem(int index, Random random) {
        if (this != NOTIFICATION) {
            Value clean = this == LEDGER ? Value.ABSENT : createValue(random);
            return new FeedItem.Compensation(
                    getKey(index), getField(index), index + 1L, clean, List.of(), this == LARGE ? LARGE_BYTES : 0);
        }
        long timeMillis = Ids.START_MILLIS + index;
        String payload = "{\"seller\":\"seller-" + random.nextInt(6_000) + "\",\"subject\":\"You earned "
                + random.nextInt(20_000) + " cents\"}";
        return new FeedItem.MemberEffect(
                Ids.create(timeMillis + random.nextInt(50), 0, false, 0),
                Ids.create(timeMillis, 1, false, 0),
                "email",
                payload.getBytes(StandardCharsets.UTF_8));
    }

    private Value createValue(Random random) {
        if (this != LARGE) {
            return new Value.Int(random.nextInt(10_000));
        }
        byte[] content = new byte[LARGE_BYTES];
        random.nextBytes(content);
        return new Value.Bytes(content);
    }
}
