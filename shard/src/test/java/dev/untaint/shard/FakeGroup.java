package dev.untaint.shard;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.lineage.Lineage;
import dev.untaint.model.record.StreamPage;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.store.InMemoryStore;
import dev.untaint.model.store.StoreLayout;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.Append;
import dev.untaint.protocol.message.StreamMessage.Commit;
import dev.untaint.protocol.message.StreamMessage.Feed;
import dev.untaint.protocol.message.StreamSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A log group for one stream. It answers at once unless it is stalled, and a test dictates the repair state. */
final class FakeGroup {
    final List<StreamRecord> records = new ArrayList<>();
    final List<StreamMessage.ShardStatus> statuses = new ArrayList<>();
    final List<InspectionMessage.Response> responses = new ArrayList<>();
    final List<Long> inspectionIds = new ArrayList<>();
    final List<StreamMessage.Lookup> lookups = new ArrayList<>();
    final List<StreamMessage.RunMessage> runMessages = new ArrayList<>();
    final Set<Long> undoneIds = new HashSet<>();
    StreamSummary summary = StreamSummary.EMPTY;
    Policy policy = Policy.EMPTY;
    int leaderReplica;
    int expiredEpoch;
    /** The group stalls after this many further appends with records. */
    int remainingAppendCount = Integer.MAX_VALUE;

    boolean released;
    /** Appends wait in {@link #stalledAppends}. */
    boolean stalled;

    /** That of the next commits. */
    long cutoverTimestamp;

    boolean respondsToLookups = true;
    /** Records up to here are only available as a base state. */
    int basePosition;

    /** Gets each fetch first, and returns whether to answer it. */
    Predicate<StreamMessage.Fetch> fetchFilter = _ -> true;

    private final FakeProcess process;
    private final BiConsumer<Integer, Message> shard;
    private final List<Append> stalledAppends = new ArrayList<>();
    private final List<Commit> commits = new ArrayList<>();
    private Stamp stamp = new Stamp(1, 0);
    private StreamMessage.@Nullable OpenStream owner;
    private @Nullable Stamp fence;
    private @Nullable Feed feed;
    private StreamMessage.ReplayDirective replay = StreamMessage.ReplayDirective.NONE;
    private long chunkCount;
    private Lineage lineage = Lineage.INITIAL;
    private long writerEpoch;
    private long sequence;
    private long idLimitMillis;

    FakeGroup(FakeProcess process, BiConsumer<Integer, Message> shard) {
        this.process = process;
        this.shard = shard;
    }

    void receive(int nodeId, Message message) {
        if (message instanceof InspectionMessage.Inspected response) {
            inspectionIds.add(response.inspectionId());
            return;
        } else if (message instanceof InspectionMessage.Response response) {
            responses.add(response);
            return;
        }
        if (NodeIds.getReplica(nodeId) != leaderReplica) {
            shard.accept(nodeId, new StreamMessage.NotLeader(leaderReplica));
            return;
        }
        switch ((StreamMessage.FromShard) message) {
            case StreamMessage.OpenStream open -> open(open);
            case Append append when stalled -> stalledAppends.add(append);
            case Append append -> append(append);
            case StreamMessage.KeysDrained drained -> throw new AssertionError("no directive asked for " + drained);
            case StreamMessage.Fetch fetch when !fetchFilter.test(fetch) -> {}
            case StreamMessage.Fetch fetch ->
                send(new StreamMessage.Fetched(fetch.fetchId(), createPage(fetch), StreamMessage.CopiedBase.NONE));
            case StreamMessage.CheckReceipt _, StreamMessage.Follow _ -> {}
            case StreamMessage.ShardStatus status -> statuses.add(status);
            case StreamMessage.PolicyRequest request ->
                throw new IllegalStateException("no policy explains " + request);
            case StreamMessage.Evaluated _ -> {}
            case StreamMessage.RunMessage forRun -> runMessages.add(forRun);
            case StreamMessage.OutputLookup lookup -> throw new AssertionError("no replay explains " + lookup);
            case StreamMessage.Lookup lookup -> {
                lookups.add(lookup);
                if (respondsToLookups) {
                    send(new StreamMessage.LookupResult(
                            lookup.lookupId(),
                            undoneIds.stream().mapToLong(id -> id).toArray(),
                            expiredEpoch));
                }
            }
        }
    }

    void resume() {
        stalled = false;
        stalledAppends.forEach(this::append);
        stalledAppends.clear();
    }

    void loseStalledAppends() {
        remainingAppendCount = Integer.MAX_VALUE;
        stalled = false;
        stalledAppends.clear();
    }

    void electLeader(int replica) {
        leaderReplica = replica;
        stamp = new Stamp(stamp.term() + 1, 0);
        sendDirective();
    }

    void closeStream() {
        send(new StreamMessage.StreamClosed(writerEpoch));
    }

    /** Replaces the feed by an empty one for {@code epoch}. */
    void startFeed(int epoch) {
        stamp = stamp.next();
        feed = new Feed(stamp, epoch, -1);
        chunkCount = 0;
        sendDirective();
    }

    void sendChunk(FeedItem... items) {
        send(createChunk(items));
    }

    StreamMessage.FeedChunk createChunk(FeedItem... items) {
        return new StreamMessage.FeedChunk(
                Objects.requireNonNull(feed).id(), chunkCount++, FeedItem.CHUNK_CODEC.encode(List.of(items)));
    }

    void stage(FeedItem... items) {
        startFeed(commits.size() + 1);
        sendChunk(items);
    }

    void fence() {
        fence = stamp.next();
        sendDirective();
    }

    void abortAttempt() {
        fence = null;
        sendDirective();
    }

    void directReplay(StreamMessage.ReplayDirective next) {
        replay = next;
        sendDirective();
    }

    void commit() {
        commit(false);
    }

    void commit(boolean releasesHeld) {
        commits.add(new Commit(commits.size() + 1, 7, process.getWallMillis(), releasesHeld, cutoverTimestamp));
        fence = null;
        completeFeed();
    }

    void completeFeed() {
        feed = feed == null ? null : new Feed(feed.id(), feed.epoch(), chunkCount);
        sendDirective();
    }

    StreamMessage.ShardDirective createDirective() {
        stamp = stamp.next();
        return new StreamMessage.ShardDirective(
                stamp,
                writerEpoch,
                commits.size(),
                commits,
                fence,
                feed,
                StreamMessage.ShardLayout.INITIAL,
                policy,
                WorkShare.IDLE,
                0,
                0,
                expiredEpoch,
                replay);
    }

    void expireClosures(int lastEpoch) {
        expiredEpoch = lastEpoch;
        sendDirective();
    }

    void send(Message message) {
        shard.accept(NodeIds.ofLogNode(0, leaderReplica), message);
    }

    <T extends StreamRecord> List<T> getRecords(Class<T> type) {
        return records.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private void sendDirective() {
        send(createDirective());
    }

    private void open(StreamMessage.OpenStream open) {
        if (!open.equals(owner)) {
            owner = open;
            lineage = lineage.withBranch(open.processId(), process.getWallMillis(), records.size());
            writerEpoch = lineage.getLastBranch().startMillis();
            sequence = 0;
            released = false;
        }
        send(new StreamMessage.StreamOpened(
                stamp.term(),
                open.processId(),
                open.openSequence(),
                writerEpoch,
                records.size(),
                idLimitMillis,
                process.getWallMillis(),
                lineage,
                List.of(),
                0));
        if (feed == null) {
            sendDirective();
        } else {
            startFeed(feed.epoch());
        }
    }

    private void append(Append append) {
        if (append.writerEpoch() == writerEpoch && append.sequence() == sequence + 1) {
            sequence++;
            stalled |= append.recordCount() > 0 && --remainingAppendCount == 0;
            released = append.release();
            idLimitMillis = append.idLimitMillis();
            summary = Objects.requireNonNullElse(append.summary(), summary);
            for (ByteReader reader = new ByteReader(append.records()); reader.hasRemaining(); ) {
                records.add(StreamRecord.CODEC.decode(reader.readBytes()));
            }
        }
        send(new StreamMessage.AppendAck(stamp.term(), writerEpoch, sequence, process.getWallMillis()));
    }

    /** Each page has one record or entry, so that tests cover paging. */
    private StreamPage createPage(StreamMessage.Fetch fetch) {
        int index = (int) fetch.afterPosition();
        if (index >= basePosition && fetch.baseCursor() == null) {
            return new StreamPage.Records(
                    new long[] {index + 1}, List.of(StreamRecord.CODEC.encode(records.get(index))), index + 1);
        }
        InMemoryStore base = new InMemoryStore();
        for (int position = 1; position <= basePosition; position++) {
            StoreLayout.forEachMutation(
                    position, records.get(position - 1), mutation -> base.write(List.of(mutation), 0));
        }
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        base.scan(new byte[0], (key, value) -> keys.add(key) && values.add(value));
        byte[] cursor = fetch.baseCursor();
        int entry = cursor == null ? 0 : cursor[0];
        byte[] nextCursor = entry + 1 < keys.size() ? new byte[] {(byte) (entry + 1)} : null;
        return new StreamPage.Base(basePosition, List.of(keys.get(entry)), List.of(values.get(entry)), nextCursor);
    }
}
