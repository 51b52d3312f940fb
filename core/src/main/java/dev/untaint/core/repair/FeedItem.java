package dev.untaint.core.repair;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.codec.Tag;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One change to what a shard must do when a repair commits. A shard applies the items of a feed in order. */
public sealed interface FeedItem {
    /** The encoding of one chunk of a feed. */
    Codec<List<FeedItem>> CHUNK_CODEC = Codecs.createListCodec(Codecs.get(FeedItem.class));

    /**
     * Replaces the field's compensation. The clean value is {@code base} after {@code operations}.
     *
     * @param expectedVersion the position of the field's last write or compensation, or 0 if the field is absent
     * @param realBytes the length of the field's real value, if that is a byte string
     */
    @Tag(0)
    record Compensation(
            String key, String field, long expectedVersion, Value base, List<OperationCall> operations, int realBytes)
            implements FeedItem {
        /** For the real and the clean value together. One record holds both, and an append has at most 40 MiB. */
        public static final int MAX_CHANGE_BYTES = 38 << 20;

        /** Creates a compensation whose real value is no byte string, or does not matter. */
        public Compensation(
                String key, String field, long expectedVersion, Value base, List<OperationCall> operations) {
            this(key, field, expectedVersion, base, operations, 0);
        }

        /** Returns the length of {@code value} if it is a byte string, else 0. */
        public static int getContentBytes(Value value) {
            return value instanceof Value.Bytes(byte[] content) ? content.length : 0;
        }

        /** Returns the size of the values that a compensation without operations loads and records. */
        public long getChangeBytes() {
            return (long) realBytes + getContentBytes(base);
        }
    }

    /** Appends surviving operations to the field's compensation, and replaces its other components. */
    @Tag(1)
    record Extension(String key, String field, long expectedVersion, List<OperationCall> operations, int realBytes)
            implements FeedItem {}

    /** The field no longer needs a compensation. */
    @Tag(2)
    record Withdrawal(String key, String field) implements FeedItem {}

    /** An effect that a member emitted on this shard, whatever became of it. A feed has it once. */
    @Tag(3)
    record MemberEffect(long effectId, long requestId, String type, byte[] payload) implements FeedItem {
        public StreamRecord.EffectResolved resolve(int epoch, EffectStatus status) {
            return new StreamRecord.EffectResolved(epoch, effectId, requestId, type, payload, status);
        }
    }

    /**
     * A service-defined operation, or an add that follows one.
     *
     * @param usesStoredOrder that of its record
     * @param resultShapes what {@link #listResultShapes} returns for its recorded result
     */
    record OperationCall(String operation, Value argument, boolean usesStoredOrder, List<Long> resultShapes) {
        /** No service can give an operation this name. */
        private static final String ADD = "";

        public OperationCall(String operation, Value argument) {
            this(operation, argument, true, List.of());
        }

        /** Returns the {@link ObjectShapes} of {@code result}, followed by its {@link ArrayDigests}. */
        public static List<Long> listResultShapes(Value result) {
            return result instanceof Value.Bytes(byte[] json)
                    ? Stream.concat(ObjectShapes.listShapes(result).stream(), ArrayDigests.listDigests(json).stream())
                            .toList()
                    : List.of();
        }

        public static OperationCall createAdd(long delta) {
            return new OperationCall(ADD, new Value.Int(delta));
        }

        public boolean isAdd() {
            return operation.equals(ADD);
        }

        /** Requires {@link #isAdd}. Returns null if the add does not apply to {@code current}. */
        public @Nullable Value applyAdd(Value current) {
            return argument instanceof Value.Int(long delta) ? current.add(delta) : null;
        }
    }
}
