package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExposedListTest {
    @Test
    void aCrashMakesOnlyTheListsOfEarlierIncidentsIncomplete(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = new ProcessCluster(directory, ProcessCluster.createSpec())) {
            cluster.getNodes().up();
            cluster.runCommand("earlier", "shop", Op.set("rate", 99));
            cluster.getNodes().kill("s0-0");
            cluster.getNodes().up();

            assertThat(isExposedListIncomplete(cluster, "earlier")).isTrue();

            Thread.sleep(1_500); // Exceeds the margin for the shards' clocks.
            cluster.runCommand("later", "shop", Op.set("rate", 98));

            assertThat(isExposedListIncomplete(cluster, "later")).isFalse();
        }
    }

    @Test
    void queryThatIsExposedInTwoLogGroupsIsListedOnce(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster =
                new ProcessCluster(directory, ProcessCluster.createSpec().logGroupCount(2))) {
            cluster.getNodes().up();
            cluster.runCommand("attacker", "shop", Op.set("rate", 99), Op.call("shop", Op.set("rate", 99)));
            var ops = Op.toJson(Op.get("rate"), Op.call("shop", Op.get("rate")));
            cluster.services
                    .call("buyer", "s0", "shop", "query", Map.of("ops", ops))
                    .requireSuccess();

            String id = cluster.admin.createRepair(Selector.ofPrincipal("attacker"), true);
            cluster.admin.awaitRepair(id, RepairStatus::isDone);

            assertThat(cluster.admin.getList(AdminClient.getRepairPath(id) + "/exposed"))
                    .hasSize(1);
        }
    }

    private static boolean isExposedListIncomplete(ProcessCluster cluster, String principal)
            throws InterruptedException, IOException {
        String id = cluster.admin.createRepair(Selector.ofPrincipal(principal), true);
        cluster.admin.awaitRepair(id, RepairStatus::isDone);
        HttpResponse<InputStream> response = cluster.admin.openListResponse(AdminClient.getRepairPath(id) + "/exposed");
        response.body().close();
        return Boolean.parseBoolean(
                response.headers().firstValue("Untaint-Incomplete").orElseThrow());
    }
}
