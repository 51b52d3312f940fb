package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random runs in which processes join and a service is retired, while the cluster grows. */
class RandomMembershipTest {
    private static final int SEED_COUNT = 300;

    @Test
    void everyPromiseHoldsForEverySeed() {
        List<RunResult> results = SimulatorMain.runSeeds(0, SEED_COUNT, RandomRun.Scale.MEMBERSHIP)
                .toList();

        assertThat(results).filteredOn(result -> !result.violations().isEmpty()).isEmpty();
        assertThat(results.stream()
                        .flatMap(result -> result.moves().stream())
                        .filter(move -> NodeIds.isJoinedNode(move.toNodeId())))
                .as("moves to joined processes")
                .hasSizeGreaterThan(SEED_COUNT / 2);
    }
}
