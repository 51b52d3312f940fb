package dev.untaint.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.Background;
import dev.untaint.core.cluster.Clock;
import dev.untaint.core.cluster.ClusterClock;
import dev.untaint.core.cluster.Environment;
import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.MemoryHistory;
import dev.untaint.core.log.ReplicatedLog;
import dev.untaint.core.message.StreamMessage.DependentLookup;
import dev.untaint.core.message.StreamMessage.DependentResult;
import dev.untaint.core.repair.Containment;
import dev.untaint.core.repair.Policy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DependentLookupsTest {
    private static final int SHARD_COUNT = 6;

    private final Topology topology = new Topology(
            1,
            IntStream.range(0, SHARD_COUNT)
                    .mapToObj(id -> new ShardInfo(id, "ledger", id, 0))
                    .toList());
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private final List<DependentResult> results = new ArrayList<>();
    private final GroupTerm term = createTerm();
    private final DependentLookups lookups = new DependentLookups(term, List.of());
    private int parallelism;
    private long nowMillis;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 1", "4, 2", "9, 4"})
    void searchesUseHalfOfThePoolUntilAllHaveAResult(int threadCount, int maxSearchCount) {
        parallelism = threadCount;
        IntStream.range(0, SHARD_COUNT).forEach(this::startLookup);

        for (int openCount = SHARD_COUNT; openCount > 0; openCount--) {
            assertThat(backgroundTasks).hasSize(Math.min(openCount, maxSearchCount));
            backgroundTasks.remove().run();
        }

        assertThat(backgroundTasks).isEmpty();
        assertThat(results).map(DependentResult::lookupId).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void searchWithoutACallbackCountsUntilItsTimeout() {
        parallelism = 2;
        startLookup(0);
        backgroundTasks.clear();

        nowMillis = DependentLookup.TIMEOUT_MILLIS - 1;
        startLookup(1);
        assertThat(backgroundTasks).isEmpty();

        nowMillis++;
        startLookup(2);
        assertThat(backgroundTasks).hasSize(1);
        backgroundTasks.remove().run();
        assertThat(results).map(DependentResult::lookupId).containsExactly(1L);
    }

    private void startLookup(int shardId) {
        lookups.onLookup(
                shardId, new DependentLookup(shardId, topology.getVersion(), Long.MAX_VALUE, new long[0], new long[0]));
        term.onApplied();
    }

    private GroupTerm createTerm() {
        var process = new ManualProcess();
        var environment = new Environment(
                process, (_, message) -> results.add((DependentResult) message), process, new SplittableRandom(1));
        int nodeId = NodeIds.ofLogNode(0, 0);
        var clock = new ClusterClock(nodeId, () -> 1, environment);
        var node = new LogNodeContext(
                nodeId,
                () -> topology,
                () -> 1,
                environment,
                clock,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                new MemoryBudget(0));
        var state = new GroupState(0, topology, GroupSnapshot.EMPTY, new MemoryHistory(() -> topology));
        var containment = new Containment(1, "forger", 0, 0, "", 0, 0);
        state.apply(new GroupCommand.SavePolicy(new Policy(1, List.of(containment), null)));
        return new GroupTerm(node, state, new DiscardingLog(), 1, () -> {});
    }

    /** Queues background tasks in {@link #backgroundTasks}, and runs no timers. */
    private final class ManualProcess implements Clock, Background {
        @Override
        public long getMonotonicMillis() {
            return nowMillis;
        }

        @Override
        public long getWallMillis() {
            return nowMillis;
        }

        @Override
        public void schedule(long delayMillis, Runnable task) {}

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
            backgroundTasks.add(() -> onSuccess.accept(task.get()));
        }

        @Override
        public int getParallelism() {
            return parallelism;
        }

        @Override
        public void runParallel(int count, IntConsumer task) {
            throw new UnsupportedOperationException();
        }
    }

    private static final class DiscardingLog implements ReplicatedLog {
        @Override
        public void propose(long term, byte[] command) {}

        @Override
        public long getPendingBytes() {
            return 0;
        }

        @Override
        public int getLeaderReplica() {
            return 0;
        }

        @Override
        public String getProblem() {
            return "";
        }

        @Override
        public void reportCorruption(String reason) {
            throw new AssertionError(reason);
        }
    }
}
