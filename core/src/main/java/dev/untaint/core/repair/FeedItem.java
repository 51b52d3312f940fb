package dev.untaint.core.repair;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.codec.Tag;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import java.util.List;

/** One change to what a shard must do when a repair commits. A shard applies the items of a feed in order. */
public sealed interface FeedItem {
    /** The encoding of one chunk of a feed. */
    Codec<List<FeedItem>> CHUNK_CODEC = Codecs.createListCodec(Codecs.get(FeedItem.class));

    /**
     * Replaces the field's compensation. The clean value is {@code base} after {@code operations}.
     *
     * @param expectedVersion the position of the field's last write or compensation, or 0 if the field is absent
     */
    @Tag(0)
    record Compensation(String key, String field, long expectedVersion, Value base, List<OperationCall> operations)
            implements FeedItem {}

    /** Appends surviving operations to the field's compensation, and replaces its expected version. */
    @Tag(1)
    record Extension(String key, String field, long expectedVersion, List<OperationCall> operations)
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

    record OperationCall(String operation, Value argument) {}
}
