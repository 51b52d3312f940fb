package dev.untaint.server.replica;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.control.membership.DiskReport;
import dev.untaint.control.membership.NodeReport;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.placement.ReplacementTable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Requests {@link NodeReport}s on the admin port, since a spare has no node id for messages. Thread-safe. */
final class NodeProber implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final long MAX_REPORT_BYTES = 1 << 20;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final String clusterId;
    private final HttpClient http;

    NodeProber(ClusterFile cluster) {
        clusterId = cluster.clusterId();
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(TIMEOUT)
                .executor(threads);
        ClusterTls.find(cluster).map(ClusterTls::createAdminClientContext).ifPresent(builder::sslContext);
        http = builder.build();
    }

    /** Returns the reports of those {@code nodes} that respond within the timeout, by name. */
    Map<String, NodeReport> probeNodes(Collection<NodeConfig> nodes) throws InterruptedIOException {
        Map<String, NodeReport> reports = new ConcurrentHashMap<>();
        List<Callable<Object>> probes = nodes.stream()
                .map(node -> Executors.callable(() -> {
                    NodeReport report = probeNode(node);
                    if (report != null) {
                        reports.put(node.name(), report);
                    }
                }))
                .toList();
        try {
            threads.invokeAll(probes, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while probing " + nodes.size() + " nodes");
        }
        return Map.copyOf(reports);
    }

    /** A node that refuses the probe, or whose certificate is invalid, is reachable and not ready. */
    private @Nullable NodeReport probeNode(NodeConfig node) {
        NodeReport unready =
                new NodeReport(clusterId, node.name(), false, List.of(), ReplacementTable.EMPTY, DiskReport.EMPTY);
        try {
            HttpResponse<byte[]> response = http.send(
                    HttpRequest.newBuilder(node.getBaseUrl().resolve(ReplacementMonitor.REPORT_PATH))
                            .build(),
                    BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_REPORT_BYTES));
            NodeReport report = response.statusCode() == HttpURLConnection.HTTP_OK
                    ? NodeReport.CODEC.decode(response.body())
                    : unready;
            return report.clusterId().equals(clusterId) && report.name().equals(node.name()) ? report : null;
        } catch (IOException | MalformedDataException e) {
            boolean hasInvalidCertificate = Stream.<Throwable>iterate(e, cause -> cause != null, Throwable::getCause)
                    .anyMatch(CertificateException.class::isInstance);
            return hasInvalidCertificate ? unready : null;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return null;
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
