package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import dev.untaint.runtime.ClusterJoin;
import dev.untaint.runtime.EmbeddedShard;
import dev.untaint.runtime.JoinOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.spi.ToolProvider;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes a cluster's data with unfinished work of each kind. It uses only what the release {@code 346f68fe} has: copy
 * it into a checkout of a release, and run {@link #main} on the test class path of {@code testkit}.
 */
final class StoredRequests implements AutoCloseable {
    static final String JOINED_NAME = "joined";
    static final Duration CHILD_DELAY = Duration.ofHours(1);
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Interrupted after its first step. */
    static final Op[] TRANSFER = {Op.add("debit", 5), Op.call("transfer", Op.add("credit", 5)), Op.add("settled", 5)};

    /** Undone by repair 2 after its email was executed, and before its end. */
    static final Op[] PAYOUT = {Op.get("rate"), Op.emit("email", 0), Op.call("payout", Op.add("paid", 7))};

    final EffectSink sink = new EffectSink();
    final ScriptCluster script;
    final AdminClient admin;

    private final Path directory;
    private EmbeddedShard joined;

    /** The cluster file is new each time, because ports and paths differ. */
    StoredRequests(Path directory) throws IOException, InterruptedException {
        this.directory = directory;
        ClusterSpec.Builder spec =
                ClusterSpec.builder(ScriptApplication.NAME).service("s0", 1).service("s1", 1);
        ClusterDirectory files = ClusterDirectory.create(
                directory, spec.basePort(Ports.findFreeRange(spec.build())).build());
        script = new ScriptCluster(startCluster(files, Map.of("effect_url", sink.getUrl()), Map.of()));
        admin = script.cluster().getAdminClient();
    }

    /** Starts the nodes of {@code files} under the cluster id of the stored data. */
    static TestCluster startCluster(ClusterDirectory files, Map<String, String> parameters, Map<String, ?> settings)
            throws IOException, InterruptedException {
        ClusterFile file = files.readClusterFile();
        new ClusterFile(
                        "stored-data",
                        file.application(),
                        parameters,
                        file.settings().withOverrides(settings),
                        file.adminTokenFile(),
                        file.nodes(),
                        file.addedNodes())
                .write(files.getClusterFilePath());
        return new TestCluster(InProcessCluster.start(files, new ScriptApplication()));
    }

    /** Writes {@code PREFIX-log.zip}, {@code -checkpoint.zip} and {@code -resubmission.zip}, for the argument. */
    static void main(String[] arguments) throws Exception {
        for (String variant : List.of("log", "checkpoint", "resubmission")) {
            Path directory = Files.createTempDirectory("stored-requests");
            try (StoredRequests cluster = new StoredRequests(directory)) {
                cluster.joinProcess();
                if (variant.equals("resubmission")) {
                    cluster.writePausedResubmission();
                } else {
                    cluster.writeData(variant.equals("checkpoint"));
                }
            }
            Files.delete(directory.resolve("data").resolve(JOINED_NAME).resolve("joined-cluster.json"));
            String archive = arguments[0] + "-" + variant + ".zip";
            runJarTool("--create", "--no-manifest", "--file", archive, "-C", directory.toString(), "data");
        }
        System.exit(0);
    }

    static void runJarTool(String... arguments) {
        assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }

    void joinProcess() throws InterruptedException {
        int port = Ports.findFreeRange(2);
        Path file = ClusterJoin.registerProcess(new JoinOptions(
                List.of(script.cluster().getClusterFile().getNode("log-0-0").getAddress()),
                JOINED_NAME,
                "s0",
                "127.0.0.1",
                port,
                port + 1,
                directory.resolve("data").resolve(JOINED_NAME),
                null));
        joined = EmbeddedShard.start(file, JOINED_NAME, new ScriptApplication());
        await().atMost(TIMEOUT)
                .until(() -> admin.getPlacement().shards().getFirst().standbyCurrent());
    }

    /** Returns the status. The key is also the Idempotency-Key. */
    int runKeyedCommand(String key, Duration retryTimeout, Op... ops) throws InterruptedException {
        String body = JsonMapper.shared()
                .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                .writeValueAsString(Map.of("ops", Op.toJson(ops)));
        try {
            return script.cluster()
                    .getServiceClient()
                    .callIdempotently("ada", "s0", key, "command", body, key, retryTimeout)
                    .status();
        } catch (ApiException e) {
            return e.getStatus();
        }
    }

    private void writeData(boolean takesCheckpoints) throws Exception {
        assertThat(runKeyedCommand("ended", TIMEOUT, Op.add("count", 1))).isEqualTo(200);
        writeResubmission();
        script.runCommand("ada", "planned", Op.set("rate", 80));
        script.runCommand("eve", "planned", Op.set("rate", 900));
        script.runCommand("bob", "planned", Op.get("rate"), Op.call("planned", Op.add("total", 100)));

        script.cluster().getNodes().stopNode("s1-0");
        writeAbortedRun();
        script.runCommand("ada", "sender", createSend("s0", "child", Duration.ZERO, TRANSFER));
        assertThat(runKeyedCommand("keyed", Duration.ZERO, TRANSFER)).isEqualTo(500);
        assertThat(script.getFields("s0", "child")).isEqualTo(Map.of("debit", 5));
        admin.createRepair(Selector.ofPrincipal("eve"), false);
        admin.awaitRepair("3", RepairStatus::isPlanned);
        script.runCommand("oscar", "contained", Op.set("rate", 700), Op.emit("email", 5_000));
        admin.post("/v1/containments", Map.of("principal", "oscar"));
        admin.pollUntil(
                "/v1/containments", status -> status.path("held_effects").asInt(0) == 1);
        if (takesCheckpoints) {
            // The metadata group takes a checkpoint only after enough entries.
            for (int index = 0; index < 200; index++) {
                admin.post("/v1/containments/lift", Map.of("principal", "nobody"));
            }
            admin.post("/v1/checkpoints", Map.of());
        }
    }

    /** Repair 1 undoes an order whose email was executed. Its resubmission has sent a child that is not yet due. */
    private void writeResubmission() throws InterruptedException {
        script.runCommand("ada", "order", Op.set("rate", 80));
        script.runCommand("mallory", "order", Op.set("rate", 500));
        script.runCommand(
                "bob",
                "order",
                Op.get("rate"),
                Op.emit("email", 0),
                createSend("s1", "order", CHILD_DELAY, Op.add("total", 10), Op.emit("email", 0)));
        await().atMost(TIMEOUT).until(() -> sink.executedIds.size() == 1);
        String id = script.cluster().repair(Selector.ofPrincipal("mallory")).getId();
        String path = AdminClient.getRepairPath(id) + "/resubmission";
        admin.post(path, Map.of());
        admin.pollUntil(path, status -> status.path("state").asString().equals("done"));
    }

    /** Repair 1 undoes Bob's order, and its resubmission is paused before it has run that. */
    private void writePausedResubmission() throws InterruptedException {
        script.runCommand("mallory", "order", Op.set("rate", 500));
        script.runCommand("bob", "order", Op.get("rate"), Op.add("total", 10));
        String path = AdminClient.getRepairPath(
                        script.cluster().repair(Selector.ofPrincipal("mallory")).getId()) + "/resubmission";
        admin.post(path, Map.of("requests_per_second", 0));
        // The containment is in force only once every log group has the policy, which includes the resubmission.
        admin.post("/v1/containments", Map.of("principal", "mallory"));
        await().atMost(TIMEOUT)
                .until(() -> admin.get("/v1/containments").path("waiting_for").isEmpty());
    }

    private void writeAbortedRun() throws Exception {
        script.runCommand("trudy", "payout", Op.set("rate", 600));
        FutureTask<Integer> run = new FutureTask<>(() -> runKeyedCommand("payout", Duration.ZERO, PAYOUT));
        Thread.startVirtualThread(run);
        await().atMost(TIMEOUT).until(() -> sink.executedIds.size() == 2);
        script.cluster().repair(Selector.ofPrincipal("trudy"));
        assertThat(run.get()).isIn(409, 500);
    }

    private static Op createSend(String service, String key, Duration delay, Op... ops) {
        return new Op(Map.of(
                "op", "send", "service", service, "key", key, "ops", Op.toJson(ops), "delay_ms", delay.toMillis()));
    }

    @Override
    public void close() {
        if (joined != null) {
            joined.close();
        }
        script.close();
        sink.close();
    }
}
