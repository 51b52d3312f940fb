package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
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
 * Writes a cluster's data with unfinished work of each kind. Copy it, {@link StoredReplays} and {@link Op} into a
 * checkout of a release, and run {@link #main} on the test class path of {@code testkit}.
 *
 * <p>The data of the releases before replay has no {@link StoredReplays}. Its repair 1 has removed {@link #writeOrder},
 * and has resubmitted it. In {@code 4a12fc92-resubmission.zip}, that resubmission is paused before its first request.
 */
final class StoredRequests implements AutoCloseable {
    static final String JOINED_NAME = "joined";
    static final Duration CHILD_DELAY = Duration.ofHours(1);
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Interrupted after its first step. */
    static final Op[] TRANSFER = {Op.add("debit", 5), Op.call("transfer", Op.add("credit", 5)), Op.add("settled", 5)};

    /** Undone by a repair after its email was executed, and before its end. */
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

    /** Writes {@code PREFIX-log.zip} and {@code PREFIX-checkpoint.zip}, for the argument. */
    static void main(String[] arguments) throws Exception {
        for (String variant : List.of("log", "checkpoint")) {
            Path directory = Files.createTempDirectory("stored-requests");
            try (StoredRequests cluster = new StoredRequests(directory)) {
                cluster.joinProcess();
                cluster.writeData(variant.equals("checkpoint"));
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
        joined = startJoinedProcess(script, directory.resolve("data").resolve(JOINED_NAME));
        await().atMost(TIMEOUT)
                .until(() -> admin.getPlacement().shards().getFirst().standbyCurrent());
    }

    static EmbeddedShard startJoinedProcess(ScriptCluster script, Path dataDirectory) throws InterruptedException {
        int port = Ports.findFreeRange(2);
        Path file = ClusterJoin.registerProcess(new JoinOptions(
                List.of(script.cluster().getClusterFile().getNode("log-0-0").getAddress()),
                JOINED_NAME,
                "s0",
                "127.0.0.1",
                port,
                port + 1,
                dataDirectory,
                null));
        return EmbeddedShard.start(file, JOINED_NAME, new ScriptApplication());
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
        new StoredReplays(this).writeData();
        script.runCommand("ada", "planned", Op.set("rate", 80));
        script.runCommand("eve", "planned", Op.set("rate", 900));
        script.runCommand("bob", "planned", Op.get("rate"), Op.call("planned", Op.add("total", 100)));
        script.cluster().plan(Selector.ofPrincipal("eve"));

        script.cluster().getNodes().stopNode("s1-0");
        writeAbortedRun();
        script.runCommand("ada", "sender", createSend("s0", "child", Duration.ZERO, TRANSFER));
        assertThat(runKeyedCommand("keyed", Duration.ZERO, TRANSFER)).isEqualTo(500);
        assertThat(script.getFields("s0", "child")).isEqualTo(Map.of("debit", 5));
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

    /** Bob's order reads the rate, emits an email, and sends a child that is not yet due. */
    void writeOrder() throws InterruptedException {
        script.runCommand(
                "bob",
                "order",
                Op.get("rate"),
                Op.emit("email", 0),
                createSend("s1", "order", CHILD_DELAY, Op.add("total", 10), Op.emit("email", 0)));
    }

    private void writeAbortedRun() throws Exception {
        int executedCount = sink.executedIds.size();
        script.runCommand("trudy", "payout", Op.set("rate", 600));
        FutureTask<Integer> run = new FutureTask<>(() -> runKeyedCommand("payout", Duration.ZERO, PAYOUT));
        Thread.startVirtualThread(run);
        await().atMost(TIMEOUT).until(() -> sink.executedIds.size() == executedCount + 1);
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
