package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.ShardInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoredLayoutTest {
    private static final ShardInfo ADDED_SHARD = new ShardInfo(1, "s1", 0, 0);
    private static final LayoutState WITH_ADDED_SERVICE = new LayoutState(
            1,
            List.of(new LayoutChange.AddService(
                    "s1", List.of(ADDED_SHARD), List.of(new LayoutChange.Setting("url", "former")))),
            null);

    private final ClusterFile original = ClusterLayout.createClusterFile(
            ClusterSpec.builder("script")
                    .applicationSettings(Map.of("url", "current"))
                    .service("s0", 1)
                    .build(),
            Path.of("/original"));

    @Test
    void settingsOfAnAddedServiceApplyOnlyIfTheFileLacksIt() {
        assertThat(restoreFile(addNode(ADDED_SHARD), WITH_ADDED_SERVICE).applicationSettings())
                .containsEntry("url", "current");
        assertThat(restoreFile(original, WITH_ADDED_SERVICE).applicationSettings())
                .containsEntry("url", "former");
    }

    @Test
    void keepsTheNodeOfACancelledSplit() {
        ClusterFile restored = restoreFile(addNode(new ShardInfo(1, "s0", 1, 0)), LayoutState.INITIAL);

        assertThat(restored.getServiceNodes())
                .extracting(ServiceNodeConfig::shardId)
                .containsExactly(0, 1);
        assertThat(restored.addedNodes()).containsExactly("s0-1");
    }

    private ClusterFile addNode(ShardInfo shard) {
        return original.withAddedNodes(
                List.of(NodeAllocator.continueFile(original, null).createServiceNode(shard, "127.0.0.1")));
    }

    private static ClusterFile restoreFile(ClusterFile file, LayoutState layout) {
        return RestoredLayout.create(file, layout, List.of(), Path.of("/restored"), 7_000)
                .clusterFile();
    }
}
