package dev.untaint.benchmarks.micro;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamSummary;
import dev.untaint.shard.Shard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log group of {@link SweepBenchmark}: it discards records, acknowledges them after a fixed delay, and feeds one
 * repair. Confined to the shard's event loop, but for the futures.
 */
final class SweepGroup implements Network {
    private static final int NODE_ID = NodeIds.ofLogNode(0, 0);
    private static final int WINDOW_CHUNKS = 16;
    private static final long COMMIT_MILLIS = 5;

    final CompletableFuture<Boolean> staged = new CompletableFuture<>();
    final CompletableFuture<StreamSummary> finished = new CompletableFuture<>();

    private final Clock clock;
    private final long endPosition;
    private final List<byte[]> chunks;
    private final Stamp feedId = new Stamp(1, 0);
    private Consumer<Message> shard = _ -> {};
    private Stamp stamp = feedId;
    private int sentCount;
    private long appendedBytes;

    SweepGroup(Clock clock, long endPosition, List<byte[]> chunks) {
        this.clock = clock;
        this.endPosition = endPosition;
        this.chunks = chunks;
    }

    void connect(Shard receiver) {
        shard = message -> receiver.onMessage(NODE_ID, message);
    }

    long getAppendedBytes() {
        return appendedBytes;
    }

    void stage() {
        sendDirective(List.of(), new StreamMessage.Feed(feedId, 1, -1));
    }

    void commit() {
        sendDirective(List.of(new StreamMessage.Commit(1, 1, 0)), new StreamMessage.Feed(feedId, 1, chunks.size()));
    }

    @Override
    public void send(int nodeId, Message message) {
        if (nodeId == NODE_ID) {
            clock.schedule(message instanceof StreamMessage.Append ? COMMIT_MILLIS : 1, () -> receive(message));
        }
    }

    private void receive(Message message) {
        if (message instanceof StreamMessage.OpenStream open) {
            shard.accept(new StreamMessage.StreamOpened(
                    1,
                    open.processId(),
                    open.openSequence(),
                    1,
                    endPosition,
                    0,
                    clock.getWallMillis(),
                    Lineage.INITIAL.withBranch(open.processId(), 1, endPosition),
                    List.of(),
                    0));
            sendDirective(List.of(), null);
        } else if (message instanceof StreamMessage.Append append) {
            appendedBytes += append.records().length;
            shard.accept(new StreamMessage.AppendAck(1, 1, append.sequence(), clock.getWallMillis()));
            if (append.summary() != null && append.summary().finishedEpoch() == 1) {
                finished.complete(append.summary());
            }
        } else if (message instanceof StreamMessage.ShardStatus status && status.feedId() != null) {
            for (; sentCount < Math.min(chunks.size(), status.feedChunkCount() + WINDOW_CHUNKS); sentCount++) {
                // The copy stands for the transport's, so that the shard's heap grows as in production.
                shard.accept(new StreamMessage.FeedChunk(
                        feedId, sentCount, chunks.get(sentCount).clone()));
            }
            if (status.feedChunkCount() == chunks.size()) {
                staged.complete(true);
            }
        }
    }

    private void sendDirective(List<StreamMessage.Commit> commits, StreamMessage.@Nullable Feed feed) {
        stamp = stamp.next();
        shard.accept(new StreamMessage.ShardDirective(
                stamp,
                1,
                commits.size(),
                commits,
                null,
                feed,
                StreamMessage.ShardLayout.INITIAL,
                Policy.EMPTY,
                WorkShare.IDLE));
    }
}
