package dev.untaint.testkit;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApplyBound;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster of the {@code script} application with two services of two shards, and builders for its operations. */
record ScriptCluster(TestCluster cluster) implements AutoCloseable {
    static ScriptCluster start(Path directory, int logGroupCount) throws InterruptedException {
        ClusterSpec.Builder spec = ClusterSpec.builder(ScriptApplication.NAME)
                .service("s0", 2)
                .service("s1", 2)
                .logGroupCount(logGroupCount);
        return new ScriptCluster(TestCluster.start(directory, new ScriptApplication(), spec));
    }

    /** Runs a command on {@code s0}, and throws unless it is acknowledged. */
    CallResponse runCommand(String principal, String key, Op... ops) throws InterruptedException {
        return tryCommand(principal, key, ops).requireSuccess();
    }

    CallResponse tryCommand(String principal, String key, Op... ops) throws InterruptedException {
        return cluster.getServiceClient().call(principal, "s0", key, "command", Map.of("ops", Op.toJson(ops)));
    }

    /** Returns all fields of a key, with integers as {@code Integer}. */
    Map<String, Object> getFields(String service, String key) throws InterruptedException {
        JsonNode body = cluster.getServiceClient()
                .call("auditor", service, key, "query", Map.of("ops", Op.toJson(Op.getAll())))
                .requireSuccess()
                .body();
        return JsonMapper.shared().readerForMapOf(Object.class).readValue(body.at("/results/0"));
    }

    /** Runs a replay of stored data, whose versions of the application are not registered. */
    RepairStatus repairWithOtherCode(RepairRequest request) throws InterruptedException {
        return applyWithOtherCode(cluster.plan(request).getId());
    }

    RepairStatus applyWithOtherCode(String repairId) throws InterruptedException {
        AdminClient admin = cluster.getAdminClient();
        admin.applyRepair(repairId, ApplyBound.NONE, ApplyOption.ALLOW_OTHER_CODE);
        return admin.awaitSweep(repairId);
    }

    List<JsonNode> getList(RepairStatus repair, String name) throws InterruptedException {
        return cluster.getAdminClient().getList(AdminClient.getRepairPath(repair.getId()) + "/" + name);
    }

    List<String> getMemberIds(RepairStatus repair) throws InterruptedException {
        return getList(repair, "requests").stream()
                .map(line -> line.path("request_id").asString())
                .toList();
    }

    @Override
    public void close() {
        cluster.close();
    }
}
