package dev.untaint.model.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TopologyTest {
    private static final int KEY_COUNT = 20_000;

    private final Topology initial = new Topology(1, List.of(new ShardInfo(0, "s", 0, 0), new ShardInfo(1, "s", 1, 0)));

    @Test
    void splitTakesKeysOnlyFromItsSourceAndInTheStatedShare() {
        Topology topology = initial;
        for (int sourceId : new int[] {0, 2, 0, 1, 3}) {
            int newId = topology.getShards().size();
            Topology next =
                    topology.withNextChange(topology.createSplit(sourceId, new ShardInfo(newId, "s", newId, 0)));
            int movedCount = 0;
            for (int index = 0; index < KEY_COUNT; index++) {
                String key = "key-" + index;
                if (getOwnerId(next, key) != getOwnerId(topology, key)) {
                    assertThat(List.of(getOwnerId(topology, key), getOwnerId(next, key)))
                            .containsExactly(sourceId, newId);
                    movedCount++;
                }
            }
            assertThat(next.getKeyShare(newId)).isEqualTo(topology.getKeyShare(sourceId) / 2);
            assertThat((double) movedCount / KEY_COUNT).isCloseTo(next.getKeyShare(newId), within(0.01));
            topology = next;
        }
    }

    @Test
    void splitAppendsItsShardWhateverItsIndex() {
        Topology topology = initial.withNextChange(initial.createSplit(0, new ShardInfo(3, "s", 3, 0)));
        topology = topology.withNextChange(topology.createSplit(3, new ShardInfo(2, "s", 2, 0)));

        assertThat(topology.listShardsInSplitOrder("s")).map(ShardInfo::index).containsExactly(0, 1, 3, 2);
    }

    @Test
    void digestDependsOnlyOnTheInitialLayout() {
        Topology grown = initial.withChanges(List.of(new LayoutChange.AddGroup(1), new LayoutChange.MoveStream(1, 1)));

        assertThat(grown.getGroupCount()).isEqualTo(2);
        assertThat(grown.getShard(1).group()).isEqualTo(1);
        assertThat(grown.getInitialDigest()).isEqualTo(initial.getInitialDigest());
        assertThat(new Topology(2, grown.getShards()).getInitialDigest()).isNotEqualTo(initial.getInitialDigest());
    }

    private static int getOwnerId(Topology topology, String key) {
        return Objects.requireNonNull(topology.findOwner("s", key)).id();
    }
}
