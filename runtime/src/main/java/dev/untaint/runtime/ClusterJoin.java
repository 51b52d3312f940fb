package dev.untaint.runtime;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.JoinedNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.transport.JoinExchange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a process a member of a running cluster, and keeps its copy of the cluster file current. That copy has an entry
 * for the process, lies in its data directory, and lets it start again while no seed is reachable. All methods block.
 */
public final class ClusterJoin {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterJoin.class);
    private static final String FILE_NAME = "joined-cluster.json";
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** The removal of a trusted gateway reaches this process only through a refresh. */
    private static final int POLLS_PER_REFRESH = 2;

    private final JoinOptions options;
    private final Path file;
    private final @Nullable SSLContext tls;
    private String lastError = "the metadata group has no leader";

    /** Stays at the node that responded last, so that a paused one delays only one refresh. */
    private int addressIndex;

    private ClusterJoin(JoinOptions options) {
        NodeConfig.requireValidName(options.name());
        this.options = options;
        file = options.dataDirectory().toAbsolutePath().resolve(FILE_NAME);
        tls = options.tlsDirectory() == null
                ? null
                : ClusterTls.openDirectory(options.tlsDirectory()).createNodeContext(options.name(), Authority.LOG);
    }

    /**
     * Registers the process, and returns the cluster file to start it with.
     *
     * @throws InvalidConfigException if the cluster refuses the process, or no seed responds at its first start
     */
    public static Path registerProcess(JoinOptions options) throws InterruptedException {
        ClusterJoin join = new ClusterJoin(options);
        Instant deadline = Instant.now().plus(JOIN_TIMEOUT);
        while (!join.tryRegister()) {
            if (Files.exists(join.file)) {
                ClusterFile cached = ClusterFile.read(join.file);
                if (cached.nodes()
                        .contains(join.createNode(cached.getNode(options.name()).getNodeId()))) {
                    LOG.warn("{} starts from its last cluster file: {}", options.name(), join.lastError);
                    break;
                }
            }
            require(Instant.now().isBefore(deadline), "%s cannot join: %s", options.name(), join.lastError);
            Thread.sleep(RETRY_INTERVAL);
        }
        return join.file;
    }

    /** Fetches the file periodically and after each change of the layout, until the thread is interrupted. */
    static void followClusterFile(JoinedNodeConfig node, Supplier<ClusterFile> cluster, IntSupplier layoutVersion) {
        var join = new ClusterJoin(new JoinOptions(
                List.of(),
                node.name(),
                node.service(),
                node.host(),
                node.port(),
                node.httpUrl().getPort(),
                node.dataDirectory(),
                ClusterTls.find(cluster.get()).map(ClusterTls::getDirectory).orElse(null),
                cluster.get().hostZones().get(node.host())));
        int fetchedVersion = 0;
        for (long pollCount = 1; ; pollCount++) {
            try {
                Thread.sleep(POLL_INTERVAL);
                int version = layoutVersion.getAsInt();
                ClusterFile fetched = version != fetchedVersion || pollCount % POLLS_PER_REFRESH == 0
                        ? join.fetchFile(listAddresses(cluster.get()))
                        : null;
                if (fetched != null) {
                    fetchedVersion = version;
                    if (!fetched.withAddedNodes(List.of(join.createNode(node.nodeId())))
                            .equals(cluster.get())) {
                        join.writeFile(fetched, node.nodeId());
                    }
                }
            } catch (InterruptedException _) {
                return;
            } catch (RuntimeException e) {
                LOG.warn("{} cannot update {}: {}", node.name(), join.file, e.toString());
            }
        }
    }

    private boolean tryRegister() {
        ClusterFile cluster = fetchFile(options.seeds());
        if (cluster == null) {
            return false;
        }
        String zone = cluster.hostZones().get(options.host());
        require(
                zone != null || cluster.hostZones().isEmpty(),
                "%s cannot join: host_zones has no zone for host %s; pass --zone",
                options.name(),
                options.host());
        require(
                options.zone() == null || options.zone().equals(zone),
                "%s cannot join: host_zones has host %s in zone %s, not %s",
                options.name(),
                options.host(),
                String.valueOf(zone),
                String.valueOf(options.zone()));
        // Invalid options must fail before the process is a member.
        JoinedNodeConfig draft = createNode(NodeIds.FIRST_JOINED_NODE);
        var _ = cluster.withAddedNodes(List.of(draft));
        draft.createDataDirectory();
        for (InetSocketAddress address : listAddresses(cluster)) {
            JoinExchange.Response response = sendRequest(address, zone == null ? options.host() : zone, true);
            if (response != null && response.nodeId() != Member.NONE) {
                writeFile(cluster, response.nodeId());
                return true;
            }
        }
        return false;
    }

    private @Nullable ClusterFile fetchFile(List<InetSocketAddress> addresses) {
        Path tlsDirectory = options.tlsDirectory();
        String zone = options.zone();
        for (int count = 0; count < addresses.size(); count++, addressIndex++) {
            JoinExchange.Response response =
                    sendRequest(addresses.get(Math.floorMod(addressIndex, addresses.size())), options.host(), false);
            if (response != null) {
                return ClusterFile.fromJson(
                                response.clusterFile(),
                                tlsDirectory == null
                                        ? Map.of()
                                        : Map.of(
                                                "tls_directory",
                                                tlsDirectory.toAbsolutePath().toString()))
                        .withDefaultZones(zone == null ? Map.of() : Map.of(options.host(), zone));
            }
        }
        return null;
    }

    private void writeFile(ClusterFile cluster, int nodeId) {
        cluster.withAddedNodes(List.of(createNode(nodeId))).write(file);
    }

    /** Returns null if there is no response from a log node. */
    private JoinExchange.@Nullable Response sendRequest(
            InetSocketAddress address, String failureDomain, boolean register) {
        try {
            JoinExchange.Response response = JoinExchange.sendRequest(
                    address,
                    tls,
                    new JoinExchange.Request(createNode(Member.NONE).toMember(failureDomain), register, false));
            require(response.refusal().isEmpty(), "%s cannot join: %s", options.name(), response.refusal());
            if (response.clusterFile().isEmpty()) {
                throw new IOException("it is not a log node");
            }
            return response;
        } catch (IOException e) {
            lastError = "no response from %s:%d %s TLS: %s"
                    .formatted(address.getHostString(), address.getPort(), tls == null ? "without" : "with", e);
            return null;
        }
    }

    private JoinedNodeConfig createNode(int nodeId) {
        String urlHost = options.host().contains(":") ? "[" + options.host() + "]" : options.host();
        return new JoinedNodeConfig(
                options.name(),
                options.service(),
                nodeId,
                options.host(),
                options.port(),
                URI.create((tls == null ? "http://" : "https://") + urlHost + ":" + options.httpPort()),
                options.dataDirectory().toAbsolutePath(),
                file.resolveSibling("node.pid"));
    }

    /** Returns those of the metadata group's nodes, and of the spares that may have replaced them. */
    static List<InetSocketAddress> listAddresses(ClusterFile cluster) {
        return Stream.<NodeConfig>concat(
                        cluster.getLogNodes(NodeIds.METADATA_GROUP).stream(), cluster.getSpareNodes().stream())
                .map(node -> InetSocketAddress.createUnresolved(node.host(), node.port()))
                .toList();
    }
}
