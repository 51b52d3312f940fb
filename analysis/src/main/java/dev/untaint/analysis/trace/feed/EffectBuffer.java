package dev.untaint.analysis.trace.feed;

import dev.untaint.analysis.trace.field.ChunkWriter;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.repair.FeedItem;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** The effects that one task found, encoded as feed items. Not thread-safe. */
public final class EffectBuffer {
    /** Receives one effect. The {@code item} is valid during the call. */
    public interface Visitor {
        void visit(int shardId, long effectId, byte[] item);
    }

    private static final int FULL_BYTES = 1 << 20;

    private final IntArrayList shardIds = new IntArrayList();
    private final LongArrayList effectIds = new LongArrayList();
    private final List<byte[]> items = new ArrayList<>();
    private final ByteWriter writer = new ByteWriter();
    private long byteCount;

    public long getByteCount() {
        return byteCount;
    }

    public boolean isFull() {
        return byteCount >= FULL_BYTES;
    }

    /** Adds all effects of {@code step}, even if the buffer is full. It moves the step's cursor. */
    public void addStep(int shardId, RecordView step) {
        for (OpCursor op = step.rewindOps(); op.next(); ) {
            if (op.getKind() == OpCursor.Kind.EMIT) {
                addEffect(shardId, step, (Op.Emit) op.decode());
            }
        }
    }

    private void addEffect(int shardId, RecordView step, Op.Emit emit) {
        writer.clear();
        ChunkWriter.ITEM_CODEC.write(
                writer, new FeedItem.MemberEffect(step.getKey().toString(), step.getRequestId(), emit));
        shardIds.add(shardId);
        effectIds.add(emit.effectId());
        items.add(writer.toByteArray());
        byteCount += writer.size();
    }

    public void drain(Visitor visitor) {
        for (int index = 0; index < items.size(); index++) {
            visitor.visit(shardIds.getInt(index), effectIds.getLong(index), items.get(index));
        }
        shardIds.clear();
        effectIds.clear();
        items.clear();
        byteCount = 0;
    }
}
