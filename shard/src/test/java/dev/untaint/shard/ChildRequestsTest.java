package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.StepContext;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The outbox and the inbox. */
class ChildRequestsTest extends ShardFixture {
    @Test
    void childIsDeliveredWhenDurableAndAgainUntilItEnds() {
        group.stalled = true;
        send(0);
        assertThat(takeMessages(CallMessage.Deliver.class)).isEmpty();

        resumeLog();
        RequestInfo child = takeMessage(CallMessage.Deliver.class).request();
        assertThat(child.parentId()).isEqualTo(getSteps().getFirst().request().id());
        assertThat(group.summary.pendingSends()).isOne();
        crashAndRestart();
        advance(2_100);
        assertThat(takeMessages(CallMessage.Deliver.class))
                .extracting(CallMessage.Deliver::request)
                .containsExactly(child, child);

        receiveFromRemote(new CallMessage.ChildEnded(child.id(), Outcome.HANDLER_FAILED, false, ""));
        advance(100);
        assertThat(shard.getMetrics().counters()).containsEntry(Counter.CHILDREN_FAILED, 1L);
        assertThat(group.summary.pendingSends()).isZero();
        crashAndRestart();
        advance(100);
        assertThat(takeMessages(CallMessage.Deliver.class)).isEmpty();
    }

    @Test
    void delayedChildDoesNotHoldBackTheWatermark() {
        send(1_000);
        advance(500);
        send(0);
        var immediate = takeMessage(CallMessage.Deliver.class);
        assertThat(immediate.watermarkMillis()).isEqualTo(immediate.dueMillis());

        advance(550);
        assertThat(takeMessage(CallMessage.Deliver.class).watermarkMillis()).isEqualTo(immediate.dueMillis());
    }

    @Test
    void watermarkStaysBelowTheChildOfRunningStep() {
        List<Long> childIds = new ArrayList<>();
        service.define("stuck", step -> {
            childIds.add(step.send("remote", "r", "increment", NO_INPUT, 0));
            return null;
        });
        submit("other", "stuck");
        advance(100);
        send(0);
        assertThat(takeMessage(CallMessage.Deliver.class).watermarkMillis())
                .isLessThanOrEqualTo(Ids.getTimeMillis(childIds.getFirst()));
    }

    @Test
    void duplicateIsRejectedWhileRunningThenByMarkerThenByWatermark() {
        var first = createDelivery();
        group.stalled = true;
        receiveFromRemote(first);
        receiveFromRemote(first);
        assertThat(takeMessages(CallMessage.ChildEnded.class)).isEmpty();
        resumeLog();
        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(Outcome.OK);

        crashAndRestart();
        receiveFromRemote(first);
        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(Outcome.OK);

        receiveFromRemote(createDelivery());
        advance(1_100);
        assertThat(group.getRecords(StreamRecord.MarkersExpired.class)
                        .getFirst()
                        .childIds())
                .containsExactly(first.request().id());
        crashAndRestart();
        receiveFromRemote(first);
        assertValue("k", 2);
    }

    @Test
    void childThatTimesOutBeforeItsFirstStepRunsOnRedelivery() {
        var delivery = createDelivery();
        group.fence();
        receiveFromRemote(delivery);
        advance(11_000);
        group.abortAttempt();
        settle();
        assertThat(takeMessages(CallMessage.ChildEnded.class)).isEmpty();

        receiveFromRemote(delivery);
        assertValue("k", 1);
    }

    @Test
    void repairDropsUndeliveredChildrenOfMembers() {
        group.undoneIds.add(Long.parseLong(getBody(send(1_000))));
        long survivorId = Long.parseLong(getBody(send(1_000)));
        fenceAndCommit();
        assertThat(group.summary).extracting("pendingSends", "finishedEpoch").containsExactly(1L, 1);

        advance(1_100);
        var delivery = takeMessage(CallMessage.Deliver.class);
        assertThat(delivery.request().id()).isEqualTo(survivorId);
        assertThat(delivery.epoch()).isOne();
    }

    @Test
    void receiverThatCannotKeepUpThrottlesCommandsButNotQueries() {
        service.define("flood", step -> {
            IntStream.range(0, 30_000).forEach(_ -> step.send("remote", "r", "increment", NO_INPUT, 0));
            return DONE;
        });
        submit("k", "flood");
        advance(100);
        var deliveries = takeMessages(CallMessage.Deliver.class);
        assertThat(deliveries).hasSize(512);
        receiveFromRemote(
                new CallMessage.ChildEnded(deliveries.getFirst().request().id(), Outcome.OK, false, ""));
        assertThat(getOutcome(submit("k", "flood"))).isEqualTo(Outcome.OK);
        advance(100);
        assertThat(getOutcome(submit("k", "increment"))).isEqualTo(Outcome.OVERLOADED);
        assertThat(getOutcome(submit("k", "query"))).isEqualTo(Outcome.OK);

        invoke(createRemoteRequest(false), 0, "k", "increment");
        assertThat(takeMessage(CallMessage.Reply.class))
                .extracting("outcome", "saturated")
                .containsExactly(Outcome.OK, true);
    }

    @Test
    void childWhoseStepAlwaysTimesOutIsStoppedAndRecordsItsReads() {
        service.define("hang", step -> {
            step.get("n");
            return null;
        });
        var delivery = createChildDelivery("k", "hang");
        for (int count = 0; count < 13; count++) {
            assertThat(takeMessages(CallMessage.ChildEnded.class)).isEmpty();
            receiveFromRemote(delivery);
            advance(10_500);
        }
        assertThat(takeMessage(CallMessage.ChildEnded.class).interruptionReason())
                .contains("timed out");
        assertThat(getSteps())
                .singleElement()
                .satisfies(step -> assertThat(step.ops()).hasSize(1));
    }

    @Test
    void childThatEndsEachProcessIsStoppedAndNoOther() {
        List<String> crashes = new ArrayList<>();
        service.define("crash", _ -> {
            crashes.add("out of memory");
            return null;
        });
        // Its step is open whenever the other one runs beside it.
        List<StepContext> slowSteps = new ArrayList<>();
        service.define("slow", step -> {
            step.add("n", 1);
            slowSteps.add(step);
            return null;
        });
        var harmful = createChildDelivery("h", "crash");
        var harmless = createChildDelivery("k", "slow");
        List<CallMessage.ChildEnded> ends = new ArrayList<>();
        for (int round = 0; round < 10 && ends.size() < 2; round++) {
            int crashCount = crashes.size();
            slowSteps.clear();
            for (var delivery : List.of(harmful, harmless)) {
                if (ends.stream()
                        .noneMatch(end -> end.childId() == delivery.request().id())) {
                    receiveFromRemote(delivery);
                }
            }
            advance(100);
            if (crashes.size() == crashCount) {
                slowSteps.forEach(step -> step.end(DONE));
                advance(100);
            }
            ends.addAll(takeMessages(CallMessage.ChildEnded.class));
            crashAfterNextAppend();
        }

        assertThat(crashes).hasSize(5);
        assertThat(ends)
                .extracting(CallMessage.ChildEnded::outcome)
                .containsExactly(Outcome.OUTCOME_UNKNOWN, Outcome.OK);
        assertValue("k", 1);
        process.skipMillis(3_600_000);
        crashAfterNextAppend();
        advance(301_000);
        assertThat(countJournalEntries()).isZero();
    }

    @Test
    void clientCommandThatEndsEachProcessStopsNoChild() {
        List<String> crashes = new ArrayList<>();
        service.define("crash", _ -> {
            crashes.add("out of memory");
            return null;
        });
        List<StepContext> slowSteps = new ArrayList<>();
        service.define("slow", step -> {
            step.add("n", 1);
            slowSteps.add(step);
            return null;
        });
        var harmless = createChildDelivery("k", "slow");
        List<CallMessage.ChildEnded> ends = new ArrayList<>();
        for (int round = 0; round < 10 && ends.isEmpty(); round++) {
            int crashCount = crashes.size();
            slowSteps.clear();
            receiveFromRemote(harmless);
            advance(100);
            submit("h", "crash");
            if (crashes.size() == crashCount) {
                slowSteps.forEach(step -> step.end(DONE));
                advance(100);
            }
            ends.addAll(takeMessages(CallMessage.ChildEnded.class));
            crashAfterNextAppend();
        }

        assertThat(ends).extracting(CallMessage.ChildEnded::outcome).containsExactly(Outcome.OK);
        assertValue("k", 1);
    }

    private PendingResponse send(long delayMillis) {
        service.define("send", step -> createReturn(step.send("remote", "r", "increment", NO_INPUT, delayMillis)));
        return submit("k", "send");
    }

    private CallMessage.Deliver createDelivery() {
        return createDelivery(createRemoteRequest(false), "k", "increment");
    }

    private CallMessage.Deliver createChildDelivery(String key, String handler) {
        return createDelivery(
                createRemoteRequest(false)
                        .createChild(createRemoteRequest(false).id()),
                key,
                handler);
    }

    private CallMessage.Deliver createDelivery(RequestInfo request, String key, String handler) {
        long now = process.getWallMillis();
        return new CallMessage.Deliver(request, 0, key, handler, NO_INPUT, now, now, 0, null);
    }
}
