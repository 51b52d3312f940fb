package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How long the reconcilers of a repair hold calls, and what the waiting calls cost. */
class ReconcilerHoldTest extends PairingFixture {
    private static final int RECORD_DECISIONS = 256;

    @Test
    void callWaitsOnlyForTheReconcilersOfItsKeyAndOfEarlierCalls() {
        int keyCount = 40;
        int effectsPerKey = 100;
        stageAndFence(executePayouts(keyCount, effectsPerKey));
        for (int index = keyCount - 1; index >= keyCount / 2; index--) {
            submit("k" + index, "increment");
        }
        group.commit();
        finishRepair();

        int reconcilerCount = 0;
        int commandCount = 0;
        for (StreamRecord.Step step : getSteps()) {
            if (step.request().isReconciler()) {
                reconcilerCount++;
            } else if (step.handler().equals("increment")) {
                assertThat(step.key()).isEqualTo("k" + (keyCount - ++commandCount));
                assertThat(reconcilerCount).isLessThanOrEqualTo(commandCount * effectsPerKey + RECORD_DECISIONS);
            }
        }
        assertThat(commandCount).isEqualTo(keyCount / 2);
        assertValue("k" + (keyCount - 1), 1 - effectsPerKey);
    }

    @Test
    void keyWithManyReconcilersLetsLaterCallsPass() {
        List<FeedItem> members = new ArrayList<>(List.of(executePayouts(1, 10_000)));
        members.add(execute("small", "payout", "1").createMember());
        stageAndFence(members.toArray(FeedItem[]::new));
        submit("k0", "increment");
        submit("small", "increment");
        group.commit();
        finishRepair();

        assertThat(getSteps().stream().map(StreamRecord.Step::handler).takeWhile(name -> !name.equals("increment")))
                .hasSizeLessThan(5_000);
    }

    @Test
    @ExpectedFailure(message = "steps before the call")
    void callOfAKeyWithOneReconcilerDoesNotWaitForThousandsOfOtherKeys() {
        int keyCount = 20;
        List<FeedItem> members = new ArrayList<>(List.of(executePayouts(keyCount, 100)));
        members.add(execute("small", "payout", "1").createMember());
        stageAndFence(members.toArray(FeedItem[]::new));
        IntStream.range(0, keyCount).forEach(index -> submit("k" + index, "increment"));
        submit("small", "increment");
        group.commit();
        finishRepair();

        assertValue("small", 0);
        assertThat(getSteps().stream()
                        .takeWhile(step ->
                                !(step.key().equals("small") && step.handler().equals("increment")))
                        .filter(step -> step.request().isReconciler())
                        .count())
                .as("reconcilers' steps before the call")
                .isLessThan(1_000);
    }

    /** Each check of a waiting call reads the clock. */
    @Test
    void endOfAKeyChecksOnlyItsOwnCalls() {
        int keyCount = 1_000;
        stageAndFence(executePayouts(keyCount, 1));
        List<PendingResponse> responses = IntStream.range(0, keyCount)
                .mapToObj(index -> submit("k" + index, "increment"))
                .toList();
        long readCountBefore = process.monotonicReadCount;
        group.commit();
        finishRepair();

        assertThat(responses).allMatch(response -> getOutcome(response) == Outcome.OK);
        assertThat(process.monotonicReadCount - readCountBefore).isLessThan(50L * keyCount);
    }

    @Test
    void longestHoldCoversACallThatArrivesAfterTheActivation() {
        commitRepair(emit("k", "payout", 0, "5").createMember());
        advance(10);
        submit("k", "query");
        advance(300);
        service.executions.getLast().onCompletion().accept(true);
        finishRepair();

        assertThat(group.summary.longestHoldMillis()).isBetween(300L, 310L);
    }

    /** Returns the members for the executed payouts of the keys "k0", "k1", and so on. */
    private FeedItem[] executePayouts(int keyCount, int effectsPerKey) {
        String[] payloads = Collections.nCopies(effectsPerKey, "1").toArray(String[]::new);
        return IntStream.range(0, keyCount)
                .mapToObj(index -> execute("k" + index, "payout", payloads))
                .flatMap(emitter -> emitter.listEmits().stream()
                        .map(emit -> new FeedItem.MemberEffect(
                                emitter.step().key(), emitter.getRequest().id(), emit)))
                .toArray(FeedItem[]::new);
    }
}
