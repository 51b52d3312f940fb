package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The caller and the killed callee have their streams in different log groups. */
class LostReplyListTest {
    @Test
    @Timeout(300)
    void planListsTheCallerOfACorruptedKey(@TempDir Path directory) throws Exception {
        try (var cluster =
                new ProcessCluster(directory, ProcessCluster.createRestartSpec().logGroupCount(2))) {
            cluster.getNodes().up();
            cluster.runCommand("attacker", "k", Op.call("forged", Op.set("price", 1)));
            List<FutureTask<Boolean>> calls = List.of(startCall(cluster, "forged"), startCall(cluster, "clean"));
            cluster.getNodes().kill("s1-0");
            for (FutureTask<Boolean> call : calls) {
                assertThat(call.get()).as("the call's success").isFalse();
            }
            cluster.getNodes().up();

            Selector attack = Selector.ofPrincipal("attacker");
            for (RepairRequest request : List.of(RepairRequest.remove(attack), RepairRequest.replay(attack))) {
                String id = cluster.admin.createRepair(request, false);
                cluster.admin.awaitRepair(id, RepairStatus::isPlanned);
                JsonNode section = cluster.admin.awaitSummarySection(id, "lost_replies");

                assertThat(section.path("total").asLong()).as("%s", request).isEqualTo(2);
                assertThat(cluster.admin.getList(AdminClient.getRepairPath(id) + "/lost-replies"))
                        .map(row -> row.path("principal").asString() + " "
                                + row.path("key").asString() + " "
                                + row.path("key_corrected").asBoolean())
                        .containsExactly("caller-of-forged forged true", "caller-of-clean clean false");
                cluster.admin.cancelRepair(id);
            }
        }
    }

    /** Returns once the callee on {@code key} sleeps. */
    private static FutureTask<Boolean> startCall(ProcessCluster cluster, String key) {
        var input = Map.of("ops", Op.toJson(Op.call(key, Op.set("started", 1), Op.sleep(60_000))));
        var call = new FutureTask<>(() -> cluster.services
                        .call("caller-of-" + key, "s0", key, "command", input)
                        .status()
                == 200);
        Thread.ofVirtual().start(call);
        ProcessCluster.waitUntil(
                "the callee has started", () -> cluster.readFields("s1", key).containsKey("started"));
        return call;
    }
}
