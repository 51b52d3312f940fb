package dev.untaint.testkit;

import dev.untaint.api.Application;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The production log nodes and shards inside the test's JVM, on free loopback ports. The JVM needs the option
 * {@code --add-opens=java.base/java.lang=ALL-UNNAMED}. Waiting methods throw {@link AssertionError} after two minutes.
 *
 * {@snippet :
 * try (TestCluster cluster = TestCluster.start(directory, ledger, sellers)) {
 *     cluster.call("attacker", SET_PAYOUT_RATE, "seller-1", 9_999L);
 *     cluster.call("buyer", SETTLE, "seller-1", sale);
 *     cluster.repair(Selector.ofPrincipal("attacker"));
 *     assertEquals(0L, cluster.call("auditor", GET_BALANCE, "seller-1", null));
 * }
 * }
 */
public final class TestCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final InProcessCluster nodes;
    private final ServiceClient services;
    private final AdminClient admin;

    TestCluster(InProcessCluster nodes) {
        this.nodes = nodes;
        this.services = new ServiceClient(nodes.getClusterFile());
        this.admin = new AdminClient(nodes.getClusterFile());
    }

    /** Starts one shard per service and one log group, with their data in the empty {@code directory}. */
    public static TestCluster start(Path directory, Service... services) throws InterruptedException {
        ClusterSpec.Builder spec = ClusterSpec.builder("test");
        for (Service service : services) {
            spec.service(service.name(), 1);
        }
        return start(directory, new FixedApplication("test", List.of(services)), spec);
    }

    /** Starts a cluster of any shape. The base port of {@code spec} is replaced with a free one. */
    public static TestCluster start(Path directory, Application application, ClusterSpec.Builder spec)
            throws InterruptedException {
        ClusterSpec placed = spec.basePort(Ports.findFreeRange(spec.build())).build();
        return new TestCluster(InProcessCluster.start(ClusterDirectory.create(directory, placed), application));
    }

    /** Calls a public handler as {@code principal}, and throws {@link ApiException} unless it is acknowledged. */
    public <I, O> @Nullable O call(String principal, HandlerRef<I, O> handler, String key, @Nullable I input)
            throws InterruptedException {
        JsonNode output = services.call(principal, handler.service(), key, handler.name(), input)
                .requireSuccess()
                .body();
        return handler.outputType() == Void.class
                ? null
                : JsonMapper.shared().treeToValue(output, handler.outputType());
    }

    /** Traces the selected commands, and returns the status once it is planned or cancelled. */
    public RepairStatus plan(Selector selector) throws InterruptedException {
        return plan(RepairRequest.remove(selector));
    }

    /** Plans a repair in any mode, and returns the status once it is planned or cancelled. */
    public RepairStatus plan(RepairRequest request) throws InterruptedException {
        return awaitRepair(admin.createRepair(request, false), RepairStatus::isPlanned);
    }

    /** Applies a plan, and returns the status once it is done or cancelled. */
    public RepairStatus apply(String repairId) throws InterruptedException {
        admin.applyRepair(repairId);
        return awaitRepair(repairId, RepairStatus::isDone);
    }

    /** Undoes the selected commands and their taint closure, and returns the status once it is done or cancelled. */
    public RepairStatus repair(Selector selector) throws InterruptedException {
        return repair(RepairRequest.remove(selector));
    }

    /** Runs a repair in any mode. Returns the status once it is done or cancelled, or has stopped with a reason. */
    public RepairStatus repair(RepairRequest request) throws InterruptedException {
        return awaitRepair(admin.createRepair(request, true), status -> status.getReason() != null);
    }

    /** Waits until no child request or effect is pending. */
    public void awaitQuiescence() throws InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (true) {
            JsonNode status = admin.getClusterStatus();
            if (status.path("pending_sends").asLong()
                            + status.path("pending_effects").asLong()
                    == 0) {
                return;
            }
            requireBefore(deadline, status);
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the client for calls whose status and headers matter. */
    public ServiceClient getServiceClient() {
        return services;
    }

    public AdminClient getAdminClient() {
        return admin;
    }

    public ClusterFile getClusterFile() {
        return nodes.getClusterFile();
    }

    /** Returns the nodes, for stopping and starting them. */
    public InProcessCluster getNodes() {
        return nodes;
    }

    @Override
    public void close() {
        services.close();
        admin.close();
        nodes.close();
    }

    private RepairStatus awaitRepair(String id, Predicate<RepairStatus> condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        return new RepairStatus(admin.pollUntil(AdminClient.getRepairPath(id), json -> {
            requireBefore(deadline, json);
            var status = new RepairStatus(json);
            return status.isDone() ? status.isSwept() : status.isCancelled() || condition.test(status);
        }));
    }

    private static void requireBefore(Instant deadline, JsonNode status) {
        if (Instant.now().isAfter(deadline)) {
            throw new AssertionError("timeout after " + TIMEOUT.toSeconds() + " s, with status " + status);
        }
    }

    record FixedApplication(String name, List<Service> definitions) implements Application {
        @Override
        public List<Service> services(Map<String, String> settings) {
            return definitions;
        }
    }
}
