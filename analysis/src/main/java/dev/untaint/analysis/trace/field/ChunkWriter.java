package dev.untaint.analysis.trace.field;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.repair.FeedItem;

/** Builds one chunk in the format of {@link FeedItem#CHUNK_CODEC}, from items that are encoded already or not. */
public final class ChunkWriter {
    public static final int MAX_BYTES = 64 << 10;
    public static final Codec<FeedItem> ITEM_CODEC = Codecs.get(FeedItem.class);

    private final ByteWriter items = new ByteWriter();
    private int itemCount;

    /** Counts one more item, which the caller writes to the result. */
    public ByteWriter startItem() {
        itemCount++;
        return items;
    }

    void addItem(FeedItem item) {
        ITEM_CODEC.write(startItem(), item);
    }

    public boolean isEmpty() {
        return itemCount == 0;
    }

    public int getRemainingBytes() {
        return MAX_BYTES - items.size();
    }

    public byte[] toByteArray() {
        ByteWriter chunk = new ByteWriter(items.size() + 2 * Long.BYTES);
        chunk.writeUnsigned(itemCount);
        chunk.writeRaw(items.getArray(), 0, items.size());
        return chunk.toByteArray();
    }
}
