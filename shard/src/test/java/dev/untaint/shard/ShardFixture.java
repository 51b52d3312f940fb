package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.shard.stream.ShardOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;

/** The only shard of service "local", with a fake group. The test plays the only shard of service "remote". */
abstract class ShardFixture {
    static final int REMOTE = 1;
    /** A reservation of timestamps precedes it. */
    static final long FIRST_STEP_POSITION = 2;

    static final byte[] NO_INPUT = new byte[0];

    private static final List<ShardInfo> SHARDS =
            List.of(new ShardInfo(0, "local", 0, 0), new ShardInfo(REMOTE, "remote", 0, 0));

    final FakeProcess process = new FakeProcess();
    final FakeService service = new FakeService();
    final FakeStore store = new FakeStore();
    final FakeStore feedStore = new FakeStore();
    final FakeGroup group = new FakeGroup(process, this::receive);
    ShardOptions options = ShardOptions.DEFAULTS;
    Topology topology = new Topology(1, SHARDS);

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<CallMessage> remoteMessages = new ArrayList<>();
    private int remoteSequence;
    Shard shard = createShard();

    /** Defines handlers for field "n": "increment" adds 1, and "query" returns it. */
    @BeforeEach
    void startShard() {
        service.define("increment", step -> {
            step.add("n", 1);
            return DONE;
        });
        service.define("query", step -> createReturn(step.get("n")));
        shard.start();
        settle();
        assertThat(shard.isServing()).isTrue();
    }

    private Shard createShard() {
        feedStore.wipe();
        return new Shard(
                SHARDS.getFirst(),
                topology,
                options,
                new Environment(process, process, process, random),
                store,
                feedStore,
                service);
    }

    /** Replaces the process, and waits until the old one's lease and ids have run out. */
    void crashAndRestart() {
        process.crash();
        group.loseStalledAppends();
        remoteMessages.clear();
        advance(Leases.EXPIRY_MILLIS);
        shard = createShard();
        shard.start();
        settle();
    }

    /** A record for which nothing waits is sent at the next tick. */
    void crashAfterNextAppend() {
        advance(50);
        crashAndRestart();
    }

    void receive(int senderNodeId, Message message) {
        shard.onMessage(senderNodeId, message);
    }

    void receiveFromRemote(CallMessage message) {
        receive(REMOTE, message);
        settle();
    }

    /** Runs everything that needs no time to pass. */
    void settle() {
        while (true) {
            FakeProcess.Sent sent = process.sent.poll();
            if (sent != null && sent.message() instanceof CallMessage call) {
                remoteMessages.add(call);
            } else if (sent != null) {
                group.receive(sent.nodeId(), sent.message());
            } else if (!process.runDueTimer()) {
                if (process.backgroundTasks.isEmpty()) {
                    return;
                }
                process.backgroundTasks.removeFirst().run();
            }
        }
    }

    void advance(long millis) {
        settle();
        for (long elapsed = 0; elapsed < millis; elapsed++) {
            process.advanceOneMillisecond();
            settle();
        }
    }

    void resumeLog() {
        group.resume();
        settle();
    }

    PendingResponse submit(String key, String handler) {
        PendingResponse response = submitAtOnce(key, handler);
        settle();
        return response;
    }

    /** Runs no timer and no background task. */
    PendingResponse submitAtOnce(String key, String handler) {
        PendingResponse response = new PendingResponse();
        shard.submit(new IngressRequest(key, handler, "alice", TraceId.NONE, NO_INPUT), response::complete);
        return response;
    }

    static IngressResponse getResponse(PendingResponse response) {
        return Objects.requireNonNull(response.getResult(), "the request has no response");
    }

    static Outcome getOutcome(PendingResponse response) {
        return getResponse(response).output().outcome();
    }

    static String getBody(PendingResponse response) {
        return getResponse(response).output().getMessage();
    }

    void assertValue(String key, long expected) {
        assertThat(getBody(submit(key, "query"))).isEqualTo(new Value.Int(expected).toString());
    }

    /** Returns and forgets the messages of {@code type} that the shard has sent to other shards. */
    <T extends CallMessage> List<T> takeMessages(Class<T> type) {
        List<T> messages =
                remoteMessages.stream().filter(type::isInstance).map(type::cast).toList();
        remoteMessages.removeIf(type::isInstance);
        return messages;
    }

    <T extends CallMessage> T takeMessage(Class<T> type) {
        List<T> messages = takeMessages(type);
        assertThat(messages).hasSize(1);
        return messages.getFirst();
    }

    RequestInfo createRemoteRequest(boolean query) {
        return new RequestInfo(
                Ids.create(process.getWallMillis(), REMOTE, query, remoteSequence++), Ids.NONE, "bob", TraceId.NONE);
    }

    void invoke(RequestInfo request, int epoch, String key, String handler) {
        receiveFromRemote(new CallMessage.Invoke(
                1, request, epoch, "0", key, handler, handler.startsWith("query"), true, NO_INPUT, 100, 0, false));
    }

    void reply(CallMessage.Invoke invoke, Outcome outcome, int epoch, boolean confirmed) {
        receiveFromRemote(new CallMessage.Reply(
                invoke.callId(), outcome, NO_INPUT, epoch, false, confirmed, 0, 0, false, false, false, 0));
    }

    /** Returns the number of the store's entries that exist only for resumption. */
    int countJournalEntries() {
        List<byte[]> keys = new ArrayList<>();
        store.scan(new byte[0], (key, _) -> !JournalLayout.isJournalEntry(key) || keys.add(key));
        return keys.size();
    }

    List<StreamRecord.Step> getSteps() {
        return group.getRecords(StreamRecord.Step.class);
    }

    /** Returns a compensation that sets field "n" of {@code key}, whose last write must be a durable step. */
    FeedItem.Compensation createCompensation(String key, long cleanValue, FeedItem.OperationCall... operations) {
        int position = group.records.size();
        while (!(group.records.get(position - 1) instanceof StreamRecord.Step step
                && step.key().equals(key)
                && step.ops().stream().anyMatch(Op.Write.class::isInstance))) {
            position--;
        }
        return new FeedItem.Compensation(key, "n", position, new Value.Int(cleanValue), List.of(operations));
    }

    void fenceAndCommit() {
        group.fence();
        settle();
        group.commit();
        settle();
    }
}
