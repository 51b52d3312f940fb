package dev.untaint.model.replay;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import java.util.List;

/**
 * A field whose history a repair changes. It replaces the same run's earlier revisions of the field. The field needs a
 * compensation if the two values differ.
 *
 * @param real the value in the store; both values are absent if they are equal
 * @param clean the value at the end of the corrected history
 * @param expectedVersion the position of the last write or compensation, or 0 if {@code real} is absent
 * @param firstChange the order of the first write that the repair adds, drops or changes; {@link StepOrder#MAX}
 *     if there is none, which withdraws the revision
 * @param dirtyPositions pairs of an inclusive and an exclusive position, between which the store had another value than
 *     the corrected history. The last is {@link Long#MAX_VALUE} if it still has. A counter has one pair, which covers
 *     all such positions.
 */
@Evolvable
public record FieldRevision(
        String field, Value real, Value clean, long expectedVersion, StepOrder firstChange, long[] dirtyPositions) {
    public static final Codec<FieldRevision> CODEC = Codecs.get(FieldRevision.class);

    public boolean isDirty() {
        return !real.equals(clean);
    }

    /** Returns what the shard of {@code key} must stage. */
    public FeedItem toFeedItem(String key) {
        return isDirty()
                ? new FeedItem.Compensation(
                        key, field, expectedVersion, clean, List.of(), FeedItem.Compensation.getContentBytes(real))
                : new FeedItem.Withdrawal(key, field);
    }
}
