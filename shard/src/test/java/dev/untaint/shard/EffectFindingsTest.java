package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.shard.effect.IrreversibleIndex;
import dev.untaint.shard.effect.PairingPlanner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The counts on which the confirmation of compensations depends. */
class EffectFindingsTest extends PairingFixture {
    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 20})
    void feedCountsTheTypesWithACompensator(long feedMemoryBytes) {
        options = options.withFeedMemoryBytes(feedMemoryBytes);
        crashAndRestart();
        Emitter removed = execute("a", "reservation", "1");
        Emitter changed = execute("b", "reservation", "2");
        Emitter email = execute("c", "email", "3");

        stageAndFence(removed.createRemoval(), changed.createRerun("x", "y"), email.createRerun("z", "z"));

        assertThat(listFeedFindings()).containsExactly("COMPENSATED_EFFECTS 1", "HELD_EFFECTS 1", "CHANGED_EFFECTS 1");
        group.sendChunk(changed.createRerun("2"));
        settle();
        assertThat(listFeedFindings()).containsExactly("COMPENSATED_EFFECTS 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void effectThatIsExecutedBeforeTheFenceCountsAsCompensated(boolean isPaired) {
        Emitter due = emit("a", "reservation", 1_000, "1");
        Emitter pending = emit("b", "reservation", HOUR_MILLIS, "2");
        group.stage(
                isPaired ? due.createRemoval() : due.createMember(),
                isPaired ? pending.createRemoval() : pending.createMember());
        settle();
        assertThat(listFeedFindings()).isEmpty();
        advance(1_100);
        service.executions.getLast().onCompletion().accept(true);

        group.fence();
        advance(100);

        assertThat(group.statuses.stream().filter(status -> status.fence() != null))
                .isNotEmpty()
                .allSatisfy(status ->
                        assertThat(formatFindings(status.feedFindings())).containsExactly("COMPENSATED_EFFECTS 1"));
    }

    @Test
    void heldEmitsOfEarlierRepairsCountUntilTheyAreLost() {
        Emitter emitter = execute("k", "reservation", "1");
        repair(emitter.createRerun("x", "y"));
        crashAndRestart();
        execute("other", "email", "a");
        assertThat(formatFindings(group.summary.heldWork())).containsExactly("HELD_EFFECTS 1", "CHANGED_EFFECTS 1");

        stageAndFence(emitter.createRerun("1"));

        assertThat(listFeedFindings()).containsExactly("HELD_EFFECTS -1", "CHANGED_EFFECTS -1");
        group.commit();
        finishRepair();
        assertThat(group.summary.heldWork()).isEmpty();
    }

    /** The group sends a window of chunks at a time, and would otherwise wait for a pairing of the whole key each. */
    @Test
    void onlyTheLastChunkWaitsForTheFindings() {
        List<Emitter> emitters = IntStream.range(0, 20)
                .mapToObj(_ -> execute("k", "reservation", "1"))
                .toList();
        group.stage(emitters.getFirst().createRemoval());
        settle();
        group.stalled = true;
        submit("other", "increment"); // The findings wait for its record.
        emitters.stream().skip(1).forEach(emitter -> group.sendChunk(emitter.createRemoval()));
        settle();
        assertThat(group.statuses.getLast().feedChunkCount()).isEqualTo(19);

        resumeLog();
        assertThat(group.statuses.getLast().feedChunkCount()).isEqualTo(20);
        assertThat(listFeedFindings()).containsExactly("COMPENSATED_EFFECTS 20");
    }

    @Test
    void payloadThatNoPairingCanHoldIsRefused() {
        stageAndFence(execute("k", "email", "a").createRerun("x".repeat(13 << 20)));

        assertThat(group.statuses.getLast().errorPermanent()).isTrue();
        assertThat(group.statuses.getLast().error()).contains("key k cannot be paired");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredEffectWithoutAStatusIsDetected(boolean hasStatus) {
        Emitter emitter = execute("k", "email", "a");
        if (hasStatus) {
            repair(emitter.createRemoval());
        }
        FeedItem.CallEmits rerun = emitter.createRerun("a");
        var restored =
                new FeedItem.CallEmits("k", rerun.request(), "", rerun.originals(), rerun.emits(), false, true, null);
        var planner = new PairingPlanner(
                store, service, new IrreversibleIndex(store, 0, epoch + 1), _ -> false, _ -> false, 0, 0);

        assertThat(planner.forecastKey("s", "k", List.of(restored)::forEach).lacksStatus())
                .isEqualTo(!hasStatus);
    }

    private List<String> listFeedFindings() {
        return formatFindings(group.statuses.getLast().feedFindings());
    }

    private static List<String> formatFindings(List<Finding> findings) {
        return findings.stream()
                .map(finding -> finding.kind() + " " + finding.count())
                .toList();
    }
}
