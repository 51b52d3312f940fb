package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createAdd;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.protocol.message.StreamMessage.ReplayDirective;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a shard does for a replay beyond a removal: cuts, drains, throttles and revisions. */
class ReplayCutoverTest extends ShardFixture {
    private static final Stamp RUN_ID = new Stamp(3, 4);
    private static final Stamp ATTEMPT = new Stamp(3, 9);

    @Test
    void everyStepAfterACutHasALaterTimestamp() {
        submit("k", "increment");
        long cutTimestamp = Timestamps.createFirst(process.getWallMillis() + 10);

        direct(new ReplayDirective(cutTimestamp, null, List.of()));
        submit("k", "increment");

        assertThat(getStatus().cutTimestamp()).isEqualTo(cutTimestamp);
        assertThat(getStatus().cutPosition()).isEqualTo(FIRST_STEP_POSITION);
        assertThat(getSteps().getLast().timestamp()).isGreaterThan(cutTimestamp);
    }

    @Test
    void nextOwnerContinuesAfterTheCutoverTimestamp() {
        group.cutoverTimestamp = Timestamps.createFirst(process.getWallMillis() + 60_000);
        group.commit();
        settle();
        assertThat(group.getRecords(StreamRecord.Activation.class)).hasSize(1);
        crashAndRestart();

        submit("k", "increment");

        assertThat(getSteps().getLast().timestamp()).isGreaterThan(group.cutoverTimestamp);
    }

    @Test
    void drainHoldsOnlyNewRequestsAndIsReportedWhenTheRunningOnesHaveEnded() {
        service.define("slow", createAdd(1, new StepResult.Sleep(30)), createAdd(10, DONE));
        PendingResponse running = submit("k", "slow");

        direct(new ReplayDirective(0, ATTEMPT, List.of()));
        PendingResponse held = submit("k", "increment");
        invoke(createRemoteRequest(false), 0, "k", "increment");
        advance(10);
        assertThat(getStatus().drained()).isNull();
        advance(30);

        assertThat(getOutcome(running)).isEqualTo(Outcome.OK);
        assertThat(getStatus().drained()).isEqualTo(ATTEMPT);
        assertValue("k", 12);
        direct(ReplayDirective.NONE);
        assertThat(getOutcome(held)).isEqualTo(Outcome.OK);
    }

    @Test
    void throttleLimitsTheCommandsOfItsKeyUntilItIsLifted() {
        throttleKey("hot");
        List<PendingResponse> responses = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            responses.add(submit("hot", "increment"));
            submit("cold", "increment");
            advance(index < 20 ? 25 : 0);
        }
        advance(250);
        assertValue("cold", 40);
        assertThat(getSteps()).filteredOn(step -> step.key().equals("hot")).hasSizeBetween(15, 17);

        direct(ReplayDirective.NONE);
        assertThat(getSteps()).filteredOn(step -> step.key().equals("hot")).hasSizeBetween(20, 22);
        List<Outcome> outcomes =
                responses.stream().map(ShardFixture::getOutcome).toList();
        assertThat(outcomes).containsOnly(Outcome.OK, Outcome.OVERLOADED);
        assertValue("hot", Collections.frequency(outcomes, Outcome.OK));
    }

    @Test
    void throttleRefusesACommandThatWouldWaitLong() {
        throttleKey("hot");
        List<PendingResponse> responses =
                Stream.generate(() -> submit("hot", "increment")).limit(20).toList();
        advance(1_000);

        assertThat(responses.stream().map(ShardFixture::getOutcome).distinct())
                .containsExactly(Outcome.OK, Outcome.OVERLOADED);
        assertValue("hot", 12);
    }

    @Test
    void throttleDelaysNoStepOfARunningRequest() {
        service.define("increment", createAdd(1, new StepResult.Sleep(1)), createAdd(1, DONE));
        throttleKey("hot");
        submit("hot", "increment");
        submit("hot", "increment");
        for (int index = 0; index < 10; index++) {
            invoke(createRemoteRequest(false), 0, "hot", "increment");
        }
        advance(5);

        assertValue("hot", 24);
    }

    /** Allows 20 commands per second. */
    private void throttleKey(String key) {
        direct(new ReplayDirective(0, null, List.of(new CommandThrottle("", "increment", key, true, 50_000, 100))));
    }

    @Test
    void revisionsAreAppendedOnceInOrderAndAcknowledgedWhenDurable() {
        long writerEpoch = group.statuses.getLast().writerEpoch();
        group.stalled = true;

        for (int index : new int[] {1, 0, 0, 2, 1, 0}) {
            sendRevision(writerEpoch, index, 0);
        }
        assertThat(group.runMessages).noneMatch(message -> ((StreamMessage.RevisionAck) message).chunkCount() > 0);
        resumeLog();

        assertThat(listRevisedKeys()).containsExactly("k0", "k1");
        assertThat(group.runMessages.getLast()).isEqualTo(new StreamMessage.RevisionAck(RUN_ID, writerEpoch, 2));
    }

    @Test
    void nextOwnerContinuesAfterTheAcknowledgedRevisionsAndIgnoresThoseForItsPredecessor() {
        long oldWriterEpoch = group.statuses.getLast().writerEpoch();
        sendRevision(oldWriterEpoch, 0, 0);
        sendRevision(oldWriterEpoch, 1, 0);
        crashAndRestart();

        sendRevision(oldWriterEpoch, 0, 0);
        sendRevision(group.statuses.getLast().writerEpoch(), 2, 2);

        assertThat(listRevisedKeys()).containsExactly("k0", "k1", "k2");
    }

    private void direct(ReplayDirective directive) {
        group.directReplay(directive);
        settle();
    }

    private StreamMessage.ReplayStatus getStatus() {
        return group.statuses.getLast().replay();
    }

    private void sendRevision(long writerEpoch, int index, int acknowledgedCount) {
        var record = new StreamRecord.Revised(1, RUN_ID, 0, "k" + index, NO_INPUT, false);
        group.send(new StreamMessage.RevisionChunk(
                RUN_ID,
                writerEpoch,
                index,
                acknowledgedCount,
                StreamRecord.Revised.CHUNK_CODEC.encode(List.of(record))));
        settle();
    }

    private List<String> listRevisedKeys() {
        return group.getRecords(StreamRecord.Revised.class).stream()
                .map(StreamRecord.Revised::key)
                .toList();
    }
}
