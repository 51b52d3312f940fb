package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.ShardOptions;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work that no current command paces refuses no command, and delays no live effect or child request. */
class BulkBacklogTest extends PairingFixture {
    /** Above the backlog at which commands are refused. */
    private static final int ENTRY_COUNT = 21_000;

    private int completedCount;

    @BeforeEach
    void restartWithSmallBudget() {
        options = new ShardOptions(options.limits(), true, 1 << 20, 10_000);
        crashAndRestart();
        service.define("notify", step -> {
            IntStream.range(0, ENTRY_COUNT).forEach(_ -> step.emit("email", "bulk".getBytes(UTF_8), 0));
            return DONE;
        });
    }

    @Test
    void releasedEffectsRefuseNoCommandAndShareTheReceiver() {
        Emitter emitter = execute("k", "email", "old");
        completedCount = 1;
        stageAndFence(emitter.createRerun(IntStream.rangeClosed(0, ENTRY_COUNT)
                .mapToObj(index -> index == 0 ? "old" : "bulk" + index)
                .toArray(String[]::new)));
        group.commit(true);
        advance(500);
        completeEffects(1);

        assertThat(shard.getMetrics().pendingEffects()).isEqualTo(ENTRY_COUNT - 1);
        assertThat(shard.getMetrics().outboxMemoryBytes()).isLessThan(options.cacheBytes());
        assertLiveEffectsGetTheirShare();
    }

    @Test
    void recoveredEffectsShareTheReceiver() {
        submit("k", "notify");
        crashAndRestart();
        completedCount = service.executions.size() - 64;

        assertLiveEffectsGetTheirShare();
    }

    @ParameterizedTest
    @CsvSource({"bob, false, OVERLOADED", "bob, true, OK", "untaint:reconciler, false, OK"})
    void effectsOfAChildThrottleCommandsOnlyIfCommandsPaceIt(String principal, boolean isBulk, Outcome expected) {
        service.define("relay", _ -> FakeService.createCall("local", "j", "notify"), _ -> DONE);
        long nowMillis = process.getWallMillis();
        var child = new RequestInfo(Ids.create(nowMillis, REMOTE, false, 0), 1, principal, TraceId.NONE);
        receiveFromRemote(new CallMessage.Deliver(
                child, 0, "k", "relay", NO_INPUT, nowMillis, nowMillis, 0, null, Ancestry.NONE, isBulk));
        completeEffects(1);

        assertThat(shard.getMetrics().pendingEffects()).isEqualTo(ENTRY_COUNT - 1);
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(expected);
    }

    @Test
    void releasedChildrenRefuseNoCommandAndDelayNoLiveChild() {
        RequestInfo sender = execute("k", "email", "old").getRequest();
        long nowMillis = process.getWallMillis();
        stageAndFence(IntStream.range(0, ENTRY_COUNT)
                .mapToObj(index -> new Op.Send(sender.id() + 1 + index, "remote", "c", "bulk", NO_INPUT, 0))
                .map(send -> new FeedItem.Delivery("k", sender, send, send.childId(), nowMillis, null))
                .toArray(FeedItem[]::new));
        group.commit(true);
        advance(500);
        List<CallMessage.Deliver> window = takeMessages(CallMessage.Deliver.class);
        endChild(window.getFirst());
        advance(50);
        takeMessages(CallMessage.Deliver.class);
        service.define("send", step -> FakeService.createReturn(step.send("remote", "c", "live", NO_INPUT, 0)));

        assertThat(window).allMatch(CallMessage.Deliver::bulk);
        assertThat(getOutcome(submit("k", "send"))).isEqualTo(Outcome.OK);
        endChild(window.getLast());
        assertThat(takeMessage(CallMessage.Deliver.class).handler()).isEqualTo("live");
    }

    @Test
    void childThatAContainmentHasHeldIsBulk() {
        service.define("send", step -> FakeService.createReturn(step.send("remote", "c", "live", NO_INPUT, 0)));
        submit("k", "send");
        CallMessage.Deliver first = takeMessage(CallMessage.Deliver.class);
        receiveFromRemote(new CallMessage.ChildWaiting(first.request().id(), CallMessage.WaitCause.CONTAINED, "", 0));
        advance(600);

        assertThat(first.bulk()).isFalse();
        assertThat(takeMessage(CallMessage.Deliver.class).bulk()).isTrue();
    }

    @Test
    void recoveredChildKeepsItsPositionAmongLiveOnes() {
        service.define("send", step -> FakeService.createReturn(step.send("remote", "c", "live", NO_INPUT, 0)));
        submit("k", "send");
        takeMessage(CallMessage.Deliver.class);
        crashAndRestart();
        advance(600);

        assertThat(takeMessages(CallMessage.Deliver.class)).isNotEmpty().noneMatch(CallMessage.Deliver::bulk);
    }

    private void assertLiveEffectsGetTheirShare() {
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OK);
        emit("j", "email", 0, Collections.nCopies(100, "live").toArray(String[]::new));
        int startCount = service.executedPayloads.size();
        completeEffects(80);
        assertThat(listExecutedPayloads().subList(startCount, startCount + 80))
                .filteredOn("live"::equals)
                .hasSize(70);
    }

    private void completeEffects(int count) {
        for (int index = 0; index < count; index++) {
            service.executions.get(completedCount++).onCompletion().accept(true);
            settle();
        }
        advance(100);
    }

    private void endChild(CallMessage.Deliver delivery) {
        receiveFromRemote(new CallMessage.ChildEnded(delivery.request().id(), Outcome.OK, false, ""));
    }
}
