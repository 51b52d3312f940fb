package dev.untaint.control.group;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Sends the revisions of one run to the shards that append them, and keeps each chunk until it is durable. It lasts for
 * one run and term, through any number of owners of a stream. Owner thread only.
 */
final class RevisionSender {
    private static final int WINDOW_CHUNKS = 16;

    /** The engine adds revisions until this much waits for a shard. */
    private static final long BUFFERED_BYTES = 2 << 20;

    /** Revisions of this size gain nothing by waiting for more. */
    private static final long BULK_BYTES = 32 << 10;

    private static final class Channel {
        final SendWindow window = new SendWindow(WINDOW_CHUNKS);
        final List<byte[]> unacknowledged = new ArrayList<>();
        long bufferedBytes;
        long writerEpoch;

        /** Of the last output that had revisions for the shard. */
        long outputBytes;
    }

    private final GroupTerm term;
    private final Stamp runId;
    private final Map<Integer, Channel> channels = new TreeMap<>();

    RevisionSender(GroupTerm term, Stamp runId) {
        this.term = term;
        this.runId = runId;
    }

    /** Takes the chunks of one output of the engine, which are encoded by {@link StreamRecord.Revised#CHUNK_CODEC}. */
    void addChunks(List<TraceOutput.Chunk> chunks) {
        chunks.forEach(chunk -> channels.computeIfAbsent(chunk.shardId(), _ -> new Channel()).outputBytes = 0);
        for (TraceOutput.Chunk chunk : chunks) {
            Channel channel = Objects.requireNonNull(channels.get(chunk.shardId()));
            channel.unacknowledged.add(chunk.items());
            channel.bufferedBytes += chunk.items().length;
            channel.outputBytes += chunk.items().length;
        }
    }

    /** Returns whether the shard has so many revisions that they would fill the engine's queue if they waited. */
    boolean hasBulkRevisions(int shardId) {
        Channel channel = channels.get(shardId);
        return channel != null && channel.outputBytes >= BULK_BYTES;
    }

    boolean hasCapacity(int shardId) {
        Channel channel = channels.get(shardId);
        return channel == null || channel.bufferedBytes < BUFFERED_BYTES;
    }

    /** Returns whether the shard's stream has all its revisions so far. */
    boolean isDurable(int shardId) {
        Channel channel = channels.get(shardId);
        return channel == null || channel.unacknowledged.isEmpty();
    }

    long getDurableChunkCount(int shardId) {
        Channel channel = channels.get(shardId);
        return channel == null ? 0 : channel.window.getAcknowledgedCount();
    }

    void onAck(int shardId, StreamMessage.RevisionAck acknowledgement) {
        Channel channel = channels.get(shardId);
        // The present owner may have appended earlier chunks again, so it must append all that follow them.
        if (channel != null
                && acknowledgement.writerEpoch()
                        == term.state.getStream(shardId).writerEpoch()) {
            long before = channel.window.getAcknowledgedCount();
            int count = Math.clamp(acknowledgement.chunkCount() - before, 0, channel.unacknowledged.size());
            channel.window.acknowledge(before + count, term.node.getMonotonicMillis());
            List<byte[]> durable = channel.unacknowledged.subList(0, count);
            durable.forEach(chunk -> channel.bufferedBytes -= chunk.length);
            durable.clear();
        }
    }

    /** Sends all that is new or due again. */
    void sendChunks() {
        channels.forEach((shardId, channel) -> {
            StreamState stream = term.state.getStream(shardId);
            long acknowledgedCount = channel.window.getAcknowledgedCount();
            if (stream.writerEpoch() != channel.writerEpoch) {
                channel.writerEpoch = stream.writerEpoch();
                channel.window.rewind();
            }
            if (stream.open()) {
                channel.window.sendItems(
                        acknowledgedCount + channel.unacknowledged.size(),
                        term.node.getMonotonicMillis(),
                        index -> term.node.send(
                                shardId,
                                new StreamMessage.RevisionChunk(
                                        runId,
                                        stream.writerEpoch(),
                                        index,
                                        acknowledgedCount,
                                        channel.unacknowledged.get((int) (index - acknowledgedCount)))));
            }
        });
    }
}
