package dev.untaint.control.group;

import dev.untaint.model.id.Stamp;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.List;

/** The chunks of one feed that the shard has not acknowledged. It lasts for one run, term and writer epoch. */
final class ShardFeed {
    private static final int WINDOW_CHUNKS = 16;

    /** The tracer adds chunks until this many wait, so the shard has work while a long call of the tracer runs. */
    private static final int BUFFERED_CHUNKS = 32;

    /** A chunk with a large item is as large as that, so their size is bounded too. */
    private static final int BUFFERED_BYTES = 4 << 20;

    private final GroupTerm term;
    private final int shardId;
    private final Stamp id;
    private final SendWindow window = new SendWindow(WINDOW_CHUNKS);
    private final List<byte[]> unacknowledged = new ArrayList<>();
    private long byteCount;
    private boolean started;
    private boolean complete;
    private boolean adopted;

    ShardFeed(GroupTerm term, int shardId) {
        this.term = term;
        this.shardId = shardId;
        this.id = term.createStamp();
    }

    Stamp getId() {
        return id;
    }

    /** Returns true once: the tracer must then restart this shard's feed. */
    boolean start() {
        boolean first = !started;
        started = true;
        return first;
    }

    boolean hasRoom() {
        return unacknowledged.size() < BUFFERED_CHUNKS
                && unacknowledged.stream().mapToLong(chunk -> chunk.length).sum() < BUFFERED_BYTES;
    }

    /** Returns whether the chunks so far carry all that the tracer has for the shard. */
    boolean isComplete() {
        return complete;
    }

    void setComplete(boolean complete) {
        this.complete = complete;
    }

    boolean isDelivered() {
        return complete && adopted && unacknowledged.isEmpty();
    }

    long getChunkCount() {
        return window.getAcknowledgedCount() + unacknowledged.size();
    }

    long getByteCount() {
        return byteCount;
    }

    void addChunk(byte[] items) {
        byteCount += items.length;
        unacknowledged.add(items);
    }

    void onStatus(StreamMessage.ShardStatus status) {
        if (id.equals(status.feedId())) {
            adopted = true;
            long before = window.getAcknowledgedCount();
            window.acknowledge(Math.min(status.feedChunkCount(), getChunkCount()), term.node.getMonotonicMillis());
            unacknowledged
                    .subList(0, (int) (window.getAcknowledgedCount() - before))
                    .clear();
        }
    }

    void sendChunks() {
        if (adopted) {
            window.sendItems(
                    getChunkCount(),
                    term.node.getMonotonicMillis(),
                    index -> term.node.send(shardId, new StreamMessage.FeedChunk(id, index, unacknowledged.get((int)
                            (index - window.getAcknowledgedCount())))));
        }
    }
}
