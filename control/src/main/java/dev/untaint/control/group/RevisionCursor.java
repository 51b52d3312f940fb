package dev.untaint.control.group;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts one shard's revisions of a run into the chunks of one feed, in order. One thread uses it at a time. */
final class RevisionCursor {
    private static final int CHUNK_BYTES = 64 << 10;

    /** Bounds the revisions that are read for one page. */
    private static final int PAGE_BYTES = 512 << 10;

    private static final Codec<FeedItem> ITEM_CODEC = Codecs.get(FeedItem.class);

    /**
     * The next chunks of the feed.
     *
     * @param isLast the history has no further revision
     */
    record Page(List<byte[]> chunks, boolean isLast) {}

    private final Topology topology;
    private final Stamp runId;
    private final ShardInfo shard;
    private final @Nullable Closure committed;
    private final LongOpenHashSet deliveredIds = new LongOpenHashSet();
    private final Set<String> deliveryKeys = new HashSet<>();
    private ByteWriter items = new ByteWriter();
    private int itemCount;
    private long nextOffset;
    private long pageBytes;

    /** With {@code committed}, the feed omits what an earlier owner of the stream has applied. */
    RevisionCursor(Topology topology, Stamp runId, int shardId, @Nullable Closure committed) {
        this.topology = topology;
        this.runId = runId;
        this.shard = topology.getShard(shardId);
        this.committed = committed;
    }

    int getShardId() {
        return shard.id();
    }

    Page readPage(HistoryReader reader, long endOffset) {
        List<byte[]> chunks = new ArrayList<>();
        pageBytes = 0;
        boolean isLast =
                RevisionLog.visitShard(reader, topology, runId, shard.id(), nextOffset, endOffset, (offset, record) -> {
                    KeyRevision revision = KeyRevision.decode(record.revision());
                    for (FeedItem item : revision.toFeedItems(record.key())) {
                        if (committed == null || !isApplied(item, committed, reader, endOffset)) {
                            addItem(item, chunks);
                        }
                    }
                    nextOffset = offset + 1;
                    pageBytes += record.revision().length;
                    return pageBytes < PAGE_BYTES;
                });
        nextOffset = isLast ? endOffset : nextOffset;
        finishChunk(chunks);
        return new Page(chunks, isLast);
    }

    private void addItem(FeedItem item, List<byte[]> chunks) {
        ITEM_CODEC.write(items, item);
        itemCount++;
        if (items.size() >= CHUNK_BYTES) {
            pageBytes += items.size();
            finishChunk(chunks);
        }
    }

    /** Writes the format of {@link FeedItem#CHUNK_CODEC}. */
    private void finishChunk(List<byte[]> chunks) {
        if (itemCount > 0) {
            ByteWriter chunk = new ByteWriter(items.size() + Integer.BYTES);
            chunk.writeUnsigned(itemCount);
            chunk.writeRaw(items.getArray(), 0, items.size());
            chunks.add(chunk.toByteArray());
            items = new ByteWriter();
            itemCount = 0;
        }
    }

    private boolean isApplied(FeedItem item, Closure closure, HistoryReader reader, long endOffset) {
        if (item instanceof FeedItem.Compensation compensation) {
            return isWritten(compensation.key(), compensation.field(), reader, closure.endOffset(), endOffset);
        } else if (item instanceof FeedItem.Delivery delivery) {
            if (!deliveryKeys.contains(delivery.key())) {
                RevisionLog.visitKey(
                        reader, topology, List.of(closure), shard.service(), delivery.key(), endOffset, record -> {
                            if (record instanceof StreamRecord.SendAdded added) {
                                deliveredIds.add(added.getHeldId());
                            }
                        });
                deliveryKeys.add(delivery.key());
            }
            return deliveredIds.contains(delivery.send().childId());
        }
        return false;
    }

    /** After the fence, the first write of a field with a compensation is that compensation. */
    private boolean isWritten(String key, String field, HistoryReader reader, long fromOffset, long endOffset) {
        boolean[] found = {false};
        reader.visitOffsets(
                Index.FIELD, Terms.ofField(shard.service(), key, field), true, fromOffset, endOffset, offset -> {
                    RecordView record = reader.read(offset);
                    if (record != null
                            && reader.getShardId() == shard.id()
                            && record.getKey().toString().equals(key)) {
                        for (OpCursor op = record.rewindOps(); !found[0] && op.next(); ) {
                            found[0] = op.getKind().hasField()
                                    && op.getField().toString().equals(field);
                        }
                    }
                    return !found[0];
                });
        return found[0];
    }
}
