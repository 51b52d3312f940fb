package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard of {@code B} is slow or paused. A removal must not hold the commands of {@code A} for that. */
class SlowShardFenceTest {
    private static final long MAX_FENCED_MILLIS = 100;

    private final Scenario scenario = new Scenario();
    private final EventQueue events = scenario.getCluster().getEvents();
    private final int slowShardId = scenario.getShard(B).getInfo().id();
    private long fenceStartMillis = -1;
    private long fencedMillis;
    private int statusCount;

    @ParameterizedTest
    @ValueSource(longs = {0, 250, 400, 700})
    void slowShardDoesNotProlongTheFence(long delayMillis) {
        forgeValues();
        delayMessagesToSlowShard(delayMillis);

        scenario.startRepair();
        while (scenario.getCluster().getDurableState().getDoneEpoch() == 0) {
            assertThat(events.getMillis()).isLessThan(30_000);
            scenario.startCommand(USER, A, GET, add(1));
            scenario.startCommand(USER, B, GET, add(1));
            scenario.startQuery(B, GET);
            scenario.runFor(50);
        }

        assertThat(fencedMillis).isBetween(1L, MAX_FENCED_MILLIS);
        scenario.assertPromisesHold();
    }

    /** A group fences only one of two shards early, so no round ever gets short. */
    @Test
    void slowClusterNeedsTwoStagingRoundsAndOneAttempt() {
        var oneGroup = new Scenario(
                new ClusterOptions(1, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        oneGroup.runCommand(FORGER, A, set(999));
        delayMessages(oneGroup, receiver -> receiver < NodeIds.MAX_SHARDS, 400);
        Set<Long> rounds = recordRounds(oneGroup);

        oneGroup.startRepair();
        oneGroup.waitForDone();

        assertThat(rounds).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
        oneGroup.assertPromisesHold();
    }

    /** The drain and the fence each need a response of the slow shard, and the cutover's timestamp none. */
    @ParameterizedTest
    @ValueSource(longs = {300, 700})
    void replayNeedsTwoStagingRoundsAndTwoResponsesOfASlowShard(long delayMillis) {
        scenario.runCommand(FORGER, A, set(999));
        measureHolds();
        delayMessagesToSlowShard(delayMillis);
        Set<Long> rounds = recordRounds(scenario);

        scenario.runRepair(RepairKind.REPLAY, FORGER);

        assertThat(rounds).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L);
        assertThat(fencedMillis).isBetween(1L, 2 * delayMillis + MAX_FENCED_MILLIS);
        scenario.assertPromisesHold();
    }

    @Test
    void pausedShardIsAwaitedOutsideTheFence() {
        forgeValues();
        Scenario.Hold pause = scenario.holdMessages(envelope -> envelope.sender() == slowShardId
                && envelope.message() instanceof StreamMessage.ShardStatus status
                && status.feedChunkCount() > 0
                && hasStaged());

        scenario.startRepair();
        scenario.runFor(1_500);
        pause.release();
        scenario.waitForDone();

        assertThat(fencedMillis).isBetween(1L, MAX_FENCED_MILLIS);
        scenario.assertPromisesHold();
    }

    /** The slow shard lacks the last compensation at the commit, and must not return its forged value unflagged. */
    @Test
    void earlyFenceFlagsEveryQuery() {
        var other = new ServiceKey(B.service(), "other");
        forgeValues();
        delayMessagesToSlowShard(300);
        boolean[] isFenced = {false};
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            isFenced[0] |= envelope.message() instanceof StreamMessage.ShardStatus status
                    && status.fence() != null
                    && status.fence().isEarlyFence();
            return envelope;
        });
        Scenario.Hold commit = scenario.holdMessages(Scenario::isCommitDecision);
        scenario.startRepair();
        scenario.waitUntil("the slow shard is fenced", () -> isFenced[0]);

        ClientRequest query = scenario.startQuery(other, GET);
        scenario.waitForOutcome(query);

        assertThat(query.getResponse().underRepair()).isTrue();
        commit.release();
        scenario.waitForDone();
        scenario.assertPromisesHold();
    }

    /** Lets the first acknowledgement of the feed pass. */
    private boolean hasStaged() {
        return statusCount++ > 0;
    }

    private void forgeValues() {
        scenario.runCommand(FORGER, A, set(999));
        scenario.runCommand(FORGER, B, set(999));
        measureHolds();
    }

    private static Set<Long> recordRounds(Scenario scenario) {
        Set<Long> rounds = new HashSet<>();
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            if (envelope.message() instanceof ControlMessage.GroupDirective directive) {
                directive.runs().forEach(run -> rounds.add(run.round()));
            }
            return envelope;
        });
        return rounds;
    }

    private void measureHolds() {
        int fastShardId = scenario.getShard(A).getInfo().id();
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            if (envelope.receiver() == fastShardId && envelope.message() instanceof StreamMessage.ShardDirective next) {
                fencedMillis += fenceStartMillis < 0 ? 0 : events.getMillis() - fenceStartMillis;
                fenceStartMillis = next.fence() == null && next.replay().drain() == null ? -1 : events.getMillis();
            }
            return envelope;
        });
    }

    private void delayMessagesToSlowShard(long delayMillis) {
        delayMessages(scenario, receiver -> receiver == slowShardId, delayMillis);
    }

    private static void delayMessages(Scenario scenario, IntPredicate isSlowReceiver, long delayMillis) {
        Set<Envelope> delayed = Collections.newSetFromMap(new IdentityHashMap<>());
        scenario.getCluster().getNetwork().addFilter(envelope -> {
            if (!isSlowReceiver.test(envelope.receiver()) || delayed.remove(envelope)) {
                return envelope;
            }
            delayed.add(envelope);
            scenario.getCluster()
                    .getEvents()
                    .schedule(
                            delayMillis * EventQueue.MICROS_PER_MILLI,
                            () -> scenario.getCluster().getNetwork().inject(envelope));
            return null;
        });
    }
}
