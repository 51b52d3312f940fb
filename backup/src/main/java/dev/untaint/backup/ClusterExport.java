package dev.untaint.backup;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.HttpClients;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.http.ProbedCalls;
import dev.untaint.control.backup.Cut;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.model.id.NodeIds;
import dev.untaint.replication.LogExport.ExportedFile;
import dev.untaint.replication.LogPosition;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Takes cuts of a running cluster, and reads its logs from followers. Thread-safe. */
final class ClusterExport implements AutoCloseable {
    private static final String PATH = "/v1/internal/backup/";
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

    /** The cluster cannot serve a call now. */
    static class UnavailableException extends IOException {
        private static final long serialVersionUID = 1;

        UnavailableException(String message) {
            super(message);
        }
    }

    /** No replica's log continues what the backup has, which therefore needs a new base. */
    static final class DiscontinuityException extends UnavailableException {
        private static final long serialVersionUID = 1;

        DiscontinuityException(String message) {
            super(message);
        }
    }

    /** {@code clusterFile} is the coordinator's, as JSON. */
    record TakenCut(Cut cut, String clusterFile) {}

    record CheckpointResponse(String lease, LogPosition position, List<ExportedFile> files) {}

    /** A checkpoint that the node at {@code url} keeps while it is being read. */
    record Lease(URI url, LogPosition position, List<ExportedFile> files) {}

    private record Response(URI nodeUrl, int status, byte[] body) {
        boolean isOk() {
            return status == HttpURLConnection.HTTP_OK;
        }

        String describeError() {
            return nodeUrl + ": " + new String(body, StandardCharsets.UTF_8);
        }
    }

    private final HttpClient http;
    private final AdminClient admin;
    private final String token;

    /** By log id, the node that has last served. The same replica has the same files again. */
    private final Map<Integer, URI> sourceUrls = new ConcurrentHashMap<>();

    private volatile ClusterFile cluster;

    ClusterExport(ClusterFile cluster) {
        this.cluster = cluster;
        token = cluster.readAdminToken();
        admin = new AdminClient(cluster, token, RETRY_TIMEOUT);
        http = HttpClients.createAdminBuilder(cluster)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    }

    TakenCut takeCut() throws UnavailableException, InterruptedException {
        TakenCut taken = ConfigJson.convert(callCoordinator("cuts", Map.of()), TakenCut.class);
        cluster = ClusterFile.fromJson(taken.clusterFile, Map.of());
        return taken;
    }

    /** With an {@code auditedUrl}, the backup gets an entry in the audit log. */
    void recordBackup(long cutMillis, @Nullable String auditedUrl) throws UnavailableException, InterruptedException {
        callCoordinator(
                "completions",
                auditedUrl == null
                        ? Map.of("cut_millis", cutMillis)
                        : Map.of("cut_millis", cutMillis, "target", auditedUrl));
    }

    private JsonNode callCoordinator(String path, Object body) throws UnavailableException, InterruptedException {
        try {
            return admin.postUnsequenced(PATH + path, body);
        } catch (ApiException error) {
            if (Set.of(ApiException.NO_RESPONSE, HttpURLConnection.HTTP_CONFLICT, HttpURLConnection.HTTP_UNAVAILABLE)
                    .contains(error.getStatus())) {
                throw new UnavailableException(String.valueOf(error.getMessage()));
            }
            throw error;
        }
    }

    /** Has a replica write a checkpoint. */
    Lease leaseCheckpoint(int logId) throws UnavailableException, InterruptedException {
        Response response = callReplicas(logId, "POST", "leases?");
        var checkpoint = ConfigJson.convert(JsonMapper.shared().readTree(response.body), CheckpointResponse.class);
        return new Lease(
                response.nodeUrl.resolve(PATH + "leases/" + checkpoint.lease), checkpoint.position, checkpoint.files);
    }

    byte[] readRange(Lease lease, String name, long offset, int length)
            throws UnavailableException, InterruptedException {
        Response response = sendRequest(
                lease.url,
                "GET",
                "%s?offset=%d&length=%d&name=%s"
                        .formatted(lease.url, offset, length, URLEncoder.encode(name, StandardCharsets.UTF_8)));
        if (!response.isOk()) {
            throw new UnavailableException(response.describeError());
        }
        return response.body;
    }

    /** The node ends a lease by itself if this call is lost. */
    void endLease(Lease lease) throws InterruptedException {
        sendRequest(lease.url, "DELETE", lease.url.toString());
    }

    /** Makes the next call for the log start at another replica. */
    void avoidSource(int logId, Lease lease) {
        List<URI> urls = listNodeUrls(logId);
        urls.removeIf(url -> url.getAuthority().equals(lease.url.getAuthority()));
        sourceUrls.put(logId, urls.getFirst());
    }

    /** Returns an encoded {@link CommandBatch}, which may end before {@code lastIndex}. */
    byte[] readCommands(int logId, LogPosition after, long lastIndex)
            throws UnavailableException, InterruptedException {
        String call = "commands?after_index=%d&after_term=%d&after_term_id=%d&last_index=%d&"
                .formatted(after.index(), after.term(), after.termId(), lastIndex);
        return callReplicas(logId, "GET", call).body;
    }

    /** Asks the leader only if no follower can serve. */
    private Response callReplicas(int logId, String method, String call)
            throws UnavailableException, InterruptedException {
        List<URI> urls = listNodeUrls(logId);
        Map<URI, Response> failures = new LinkedHashMap<>();
        for (boolean allowsLeader : List.of(false, true)) {
            for (URI url : urls) {
                Response response =
                        sendRequest(url, method, PATH + "logs/" + logId + "/" + call + "allow_leader=" + allowsLeader);
                if (response.isOk()) {
                    sourceUrls.put(logId, url);
                    return response;
                }
                failures.put(url, response);
            }
            urls.removeIf(
                    url -> Objects.requireNonNull(failures.get(url)).status != HttpURLConnection.HTTP_UNAVAILABLE);
        }
        String message = failures.values().stream()
                .map(Response::describeError)
                .collect(Collectors.joining("; ", "cannot read " + LogIds.getName(logId) + ": ", ""));
        throw failures.values().stream().anyMatch(response -> response.status == HttpURLConnection.HTTP_GONE)
                ? new DiscontinuityException(message)
                : new UnavailableException(message);
    }

    /** The replica before the preferred leader comes first, since it leads neither its group nor the metadata group. */
    private List<URI> listNodeUrls(int logId) {
        ClusterFile file = cluster;
        int group = LogIds.getGroup(logId);
        int leader = file.getPreferredLeader(group);
        List<URI> urls = Stream.<NodeConfig>concat(
                        file.getLogNodes(group).stream()
                                .sorted(Comparator.comparingInt(
                                        node -> Math.floorMod(leader - 1 - node.replica(), NodeIds.REPLICA_COUNT))),
                        file.getSpareNodes().stream())
                .map(NodeConfig::getBaseUrl)
                .collect(Collectors.toCollection(ArrayList::new));
        URI lastUrl = sourceUrls.get(logId);
        if (urls.remove(lastUrl)) {
            urls.addFirst(lastUrl);
        }
        return urls;
    }

    private Response sendRequest(URI nodeUrl, String method, String target) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(nodeUrl.resolve(target))
                .timeout(CALL_TIMEOUT)
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        try {
            HttpResponse<InputStream> response = ProbedCalls.sendRequest(http, request, PROBE_TIMEOUT);
            try (InputStream body = response.body()) {
                return new Response(nodeUrl, response.statusCode(), body.readAllBytes());
            }
        } catch (IOException error) {
            return new Response(
                    nodeUrl, ApiException.NO_RESPONSE, error.toString().getBytes(StandardCharsets.UTF_8));
        }
    }

    @Override
    public void close() {
        admin.close();
        http.shutdownNow();
    }
}
