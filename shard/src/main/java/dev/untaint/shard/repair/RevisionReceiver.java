package dev.untaint.shard.repair;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.LinkedHashMap;

/**
 * Appends the chunks of revisions that the replay engine's runs send, each run's in order, and acknowledges them once
 * they are durable. After a crash, a run sends its unacknowledged chunks again. A revision replaces earlier state, so
 * a repeated suffix does not change the result. Owner thread only.
 */
public final class RevisionReceiver {
    /** Far more than the coordinator has at a time. */
    private static final int MAX_RUNS = 64;

    private final SessionScope session;
    private final ShardContext context;

    /** By run id, the most recently used last. */
    private final LinkedHashMap<Stamp, Long> chunkCounts = new LinkedHashMap<>();

    RevisionReceiver(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    public void onChunk(StreamMessage.RevisionChunk chunk) {
        if (chunk.writerEpoch() != session.stream.getWriterEpoch()
                || !session.isRecovered()
                || session.isBacklogFull()) {
            return;
        }
        long chunkCount = chunkCounts.getOrDefault(chunk.runId(), chunk.acknowledgedCount());
        if (chunk.index() == chunkCount) {
            StreamRecord.Revised.CHUNK_CODEC.decode(chunk.records()).forEach(session.stream::append);
            chunkCount++;
        }
        chunkCounts.putLast(chunk.runId(), chunkCount);
        if (chunkCounts.size() > MAX_RUNS) {
            chunkCounts.pollFirstEntry();
        }
        var acknowledgement = new StreamMessage.RevisionAck(chunk.runId(), chunk.writerEpoch(), chunkCount);
        session.stream.awaitDurable(session.stream.getLastPosition(), () -> context.group.send(acknowledgement));
    }
}
