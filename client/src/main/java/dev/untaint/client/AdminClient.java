package dev.untaint.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.http.ProbedCalls;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A client of the admin API. Thread-safe.
 *
 * <p>A call that gets 503 or no response is sent to the next admin URL, until the retry timeout. A node that stops
 * answering health checks counts as giving no response, and such nodes do not end a call before every URL was tried.
 * An attempt at a change that is delayed past another change has no effect. A 202 is polled without a timeout.
 * A list that breaks off midway is not retried, since its consumer has seen a part of it.
 * Any failure is an {@link ApiException}.
 */
public final class AdminClient implements AutoCloseable {
    private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(6);
    private static final Duration LIST_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_SUMMARY_FAILURES = 30;

    /** A body that is sent as it is, and not as JSON. */
    private record GzipBody(byte[] bytes) {}

    private record LinesBody(byte[] bytes) {}

    /** Gives the headers of one attempt. */
    private interface HeaderSource {
        Map<String, String> createHeaders() throws InterruptedException;
    }

    private final HttpClient http;
    private final AtomicInteger urlIndex = new AtomicInteger();
    private final List<URI> urls;
    private final String token;
    private final Duration retryTimeout;

    /** Creates a client that verifies HTTPS servers against the JVM's default trust store. */
    public AdminClient(List<URI> urls, String token, Duration retryTimeout) {
        this(HttpClient.newBuilder(), urls, token, retryTimeout);
    }

    /** Creates a client with any token. With TLS it talks only to servers that have a log node's certificate. */
    public AdminClient(ClusterFile cluster, String token, Duration retryTimeout) {
        this(HttpClients.createAdminBuilder(cluster), cluster.getAdminUrls(), token, retryTimeout);
    }

    private AdminClient(HttpClient.Builder builder, List<URI> urls, String token, Duration retryTimeout) {
        this.http = builder.version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
        this.urls = List.copyOf(urls);
        this.token = token;
        this.retryTimeout = retryTimeout;
    }

    public AdminClient(ClusterFile cluster, String token) {
        this(cluster, token, DEFAULT_RETRY_TIMEOUT);
    }

    public AdminClient(ClusterFile cluster) {
        this(cluster, cluster.readAdminToken());
    }

    /** Returns a client of one log node that does not retry, for a caller that chooses among replicas itself. */
    public static AdminClient createForNode(ClusterFile cluster, LogNodeConfig node) {
        return new AdminClient(
                HttpClients.createAdminBuilder(cluster),
                List.of(node.adminUrl()),
                cluster.readAdminToken(),
                Duration.ZERO);
    }

    /** Has the server read two times as people type them, such as {@code 5h ago}. */
    public TimeRange parseTimeRange(@Nullable String from, @Nullable String to) throws InterruptedException {
        return from == null && to == null
                ? new TimeRange(null, null)
                : Json.MAPPER.treeToValue(
                        get(new Query("/v1/time-range")
                                .add("from", from)
                                .add("to", to)
                                .toString()),
                        TimeRange.class);
    }

    /** Has the server read a list, CSV or JSON with request ids or trace ids. */
    public Selector.IdLists parseIdsFile(Path file) throws IOException, InterruptedException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream compressor = new GZIPOutputStream(bytes)) {
            Files.copy(file, compressor);
        }
        return Json.MAPPER.treeToValue(
                call("POST", "/v1/id-files", new GzipBody(bytes.toByteArray()), LIST_TIMEOUT), Selector.IdLists.class);
    }

    /** Returns how many commands {@code selector} matches, and which of its ids are unknown. */
    public JsonNode checkSelection(Selector selector) throws InterruptedException {
        return call("POST", "/v1/selections", Map.of("selector", selector), LIST_TIMEOUT);
    }

    /** Returns the id of a new removal. Without {@code apply} it stops at {@code planned} and changes nothing. */
    public String createRepair(Selector selector, boolean apply) throws InterruptedException {
        return createRepair(RepairRequest.remove(selector), apply);
    }

    /** As {@link #createRepair(Selector, boolean)}, in any mode. */
    public String createRepair(RepairRequest request, boolean apply) throws InterruptedException {
        Map<String, Object> body = new HashMap<>(Map.of(
                "apply",
                apply,
                "pins",
                request.pins(),
                "idempotency_key",
                UUID.randomUUID().toString()));
        String mode = request.mode().name().toLowerCase(Locale.ROOT);
        Selector selector = request.selector();
        JsonNode response;
        if (selector == null) {
            response = post(getRepairPath(Objects.requireNonNull(request.targetRepairId())) + "/" + mode, body);
        } else {
            body.putAll(Map.of("selector", selector, "mode", mode));
            response = call("POST", "/v1/repairs", body, selector.needsResolution() ? LIST_TIMEOUT : CALL_TIMEOUT);
        }
        return response.path("id").asString();
    }

    public RepairStatus getRepair(String id) throws InterruptedException {
        return new RepairStatus(get(getRepairPath(id)));
    }

    /** Applies a plan however its closure has grown. */
    public void applyRepair(String id) throws InterruptedException {
        applyRepair(id, ApplyBound.NONE);
    }

    /**
     * A repair that outgrows {@code bound}, or comes to need a confirmation that is not among {@code options}, does not
     * commit, and is {@code planned} again. The call fails with 409 if the plan already needs such a confirmation.
     */
    public void applyRepair(String id, ApplyBound bound, ApplyOption... options) throws InterruptedException {
        ObjectNode body = Json.MAPPER.valueToTree(bound);
        for (ApplyOption option : options) {
            body.put(option.name().toLowerCase(Locale.ROOT), true);
        }
        post(getRepairPath(id) + "/apply", body);
    }

    /** Has the server compute the summary and the pages of a repair again. */
    public void refreshSummary(String id) throws InterruptedException {
        get(getRepairPath(id) + "/summary?refresh=true");
    }

    /** Waits for a section of the summary, such as {@code requests} or {@code changes}, and returns it. */
    public JsonNode awaitSummarySection(String id, String section) throws InterruptedException {
        for (int failureCount = 0; ; Thread.sleep(RETRY_INTERVAL)) {
            JsonNode summary = get(getRepairPath(id) + "/summary");
            if (summary.hasNonNull(section)) {
                return summary.path(section);
            }
            if (summary.hasNonNull("error") && ++failureCount == MAX_SUMMARY_FAILURES) {
                throw new ApiException(
                        HttpURLConnection.HTTP_UNAVAILABLE,
                        summary.path("error").asString());
            }
        }
    }

    /** Returns the counts of the effects of a finished repair that need a person. */
    public JsonNode getWorklistSummary(String id) throws InterruptedException {
        return get(getRepairPath(id) + "/worklist/summary");
    }

    public void cancelRepair(String id) throws InterruptedException {
        post(getRepairPath(id) + "/cancel", Map.of());
    }

    /** Polls until the repair is done or cancelled, or {@code condition} holds, which sees every polled status. */
    public RepairStatus awaitRepair(String id, Predicate<RepairStatus> condition) throws InterruptedException {
        while (true) {
            RepairStatus status = getRepair(id);
            if (condition.test(status) || status.isDone() || status.isCancelled()) {
                return status;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Polls until the repair is cancelled, or {@link RepairStatus#isSwept}. */
    public RepairStatus awaitSweep(String id) throws InterruptedException {
        return new RepairStatus(pollUntil(getRepairPath(id), json -> {
            var status = new RepairStatus(json);
            return status.isSwept() || status.isCancelled();
        }));
    }

    /** Returns the first response of {@code path} that satisfies {@code condition}. */
    public JsonNode pollUntil(String path, Predicate<JsonNode> condition) throws InterruptedException {
        while (true) {
            JsonNode response = get(path);
            if (condition.test(response)) {
                return response;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    public List<RepairStatus> listRepairs() throws InterruptedException {
        return getList("/v1/repairs").stream().map(RepairStatus::new).toList();
    }

    /** Returns the coordinator, the log leaders and the counts of pending sends and effects. */
    public JsonNode getClusterStatus() throws InterruptedException {
        return get("/v1/status");
    }

    public Layout getLayout() throws InterruptedException {
        return toLayout(get("/v1/layout"));
    }

    /** Starts to add a log group of the cluster file. {@link #getLayout} shows when a change is complete. */
    public Layout addGroup(int group) throws InterruptedException {
        return toLayout(post("/v1/layout/groups", Map.of("group", group)));
    }

    public Layout moveStream(String nodeName, int group) throws InterruptedException {
        return toLayout(post("/v1/layout/moves", Map.of("node", nodeName, "group", group)));
    }

    /** Starts to add a shard of the cluster file. Without {@code sourceName}, the shard with the most keys is split. */
    public Layout addShard(String nodeName, @Nullable String sourceName) throws InterruptedException {
        return toLayout(post(
                "/v1/layout/shards",
                sourceName == null ? Map.of("node", nodeName) : Map.of("node", nodeName, "source", sourceName)));
    }

    /** Starts to add a service with one shard for each of {@code nodes}. */
    public Layout addService(List<ServiceNodeConfig> nodes) throws InterruptedException {
        return addService(nodes, Map.of());
    }

    /** The same, with the {@code applicationSettings} that the processes which join this service need. */
    public Layout addService(List<ServiceNodeConfig> nodes, Map<String, String> applicationSettings)
            throws InterruptedException {
        return toLayout(post(
                "/v1/layout/services",
                Map.of(
                        "nodes",
                        nodes.stream().map(ConfigJson::toObject).toList(),
                        "application_settings",
                        applicationSettings)));
    }

    /** A retired service takes no new calls or child requests. */
    public Layout setServiceRetired(String service, boolean retired) throws InterruptedException {
        return toLayout(post("/v1/layout/retirements", Map.of("service", service, "retired", retired)));
    }

    public Placement getPlacement() throws InterruptedException {
        return Json.MAPPER.treeToValue(get("/v1/placement"), Placement.class);
    }

    /** Returns whether a process has or had {@code name}. {@link #getPlacement} has only the recently removed ones. */
    public boolean isProcessNameUsed(String name) throws InterruptedException {
        try {
            get("/v1/placement/processes/" + UrlPaths.encodeSegment(name));
            return true;
        } catch (ApiException error) {
            if (error.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw error;
            }
            return false;
        }
    }

    /** {@code state} is active, draining or removed. */
    public void setProcessState(String name, String state) throws InterruptedException {
        post("/v1/placement/processes/" + UrlPaths.encodeSegment(name), Map.of("state", state));
    }

    public Layout cancelLayoutChange() throws InterruptedException {
        return toLayout(post("/v1/layout/cancel", Map.of()));
    }

    private static Layout toLayout(JsonNode json) {
        return Json.MAPPER.treeToValue(json, Layout.class);
    }

    /** Returns the path of a service. Its lists are below it: state and changes. */
    public static String getServicePath(String service) {
        return "/v1/services/" + UrlPaths.encodeSegment(service);
    }

    /** Sets the fields of up to 16 MiB of JSON Lines, of which the first has the number {@code firstLine} in errors. */
    public void importState(String service, byte[] lines, long firstLine) throws InterruptedException {
        importState(service, lines, firstLine, UUID.randomUUID().toString());
    }

    /** Skips each field to which a call with this {@code importId} has last given the same value, within 24 hours. */
    public void importState(String service, byte[] lines, long firstLine, String importId) throws InterruptedException {
        String path = new Query(getServicePath(service) + "/state")
                .add("first_line", firstLine)
                .add("import_id", importId)
                .toString();
        // An attempt outdates this call's earlier ones, so each needs a sequence of its own.
        HeaderSource headers = () -> createSequenceHeader(getAuditSequence());
        Instant deadline = Instant.now().plus(retryTimeout);
        while (true) {
            try {
                readJson(path, send("POST", path, new LinesBody(lines), LIST_TIMEOUT, headers, () -> {}));
                return;
            } catch (ApiException e) {
                requireRepeatable(e, deadline);
            }
        }
    }

    /** Returns the page of a service's change feed after {@code cursor}, which may be {@code start} or {@code now}. */
    public JsonNode readChanges(String service, String cursor) throws InterruptedException {
        return get(new Query(getServicePath(service) + "/changes")
                .add("cursor", cursor)
                .toString());
    }

    /** Returns the path of a repair. Its lists are below it: requests, changes, effects and exposed. */
    public static String getRepairPath(String id) {
        if (id.isEmpty()) {
            throw new IllegalArgumentException("the repair id is empty");
        }
        return "/v1/repairs/" + UrlPaths.encodeSegment(id);
    }

    public JsonNode get(String path) throws InterruptedException {
        return call("GET", path, null, CALL_TIMEOUT);
    }

    public JsonNode post(String path, Object body) throws InterruptedException {
        // A loss is accepted also while the audit log is unavailable.
        return path.endsWith("/accept-loss") ? postUnsequenced(path, body) : sendChange("POST", path, body);
    }

    /** Posts without {@code Untaint-Audit-Sequence}, to a server or an endpoint that has no audit log. */
    public JsonNode postUnsequenced(String path, Object body) throws InterruptedException {
        return call("POST", path, body, CALL_TIMEOUT);
    }

    public void delete(String path) throws InterruptedException {
        sendChange("DELETE", path, null);
    }

    /** Parses one line of a JSON Lines list, and keeps every digit of its numbers. */
    public static JsonNode parseLine(String line) {
        return Json.MAPPER.readTree(line);
    }

    /** Returns a whole JSON Lines list, or throws if it is incomplete. For a long one, use {@link #forEachLine}. */
    public List<JsonNode> getList(String path) throws InterruptedException {
        List<JsonNode> lines = new ArrayList<>();
        forEachLine(path, lines::add);
        return lines;
    }

    /** As {@link #getList}, but returns the rows of an incomplete list too. They have {@code list_incomplete}. */
    public List<JsonNode> getPartialList(String path) throws InterruptedException {
        List<JsonNode> lines = new ArrayList<>();
        readLines(path, openListResponse(path).body(), lines::add);
        return lines;
    }

    /** Passes each line of a JSON Lines list to {@code consumer} as it arrives, or throws if it is incomplete. */
    public void forEachLine(String path, Consumer<JsonNode> consumer) throws InterruptedException {
        readLines(path, openList(path), consumer);
    }

    private static void readLines(String path, InputStream body, Consumer<JsonNode> consumer) {
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(body, UTF_8))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                if (!line.isBlank()) {
                    consumer.accept(Json.MAPPER.readTree(line));
                }
            }
        } catch (IOException e) {
            throw new ApiException("the list " + path + " is incomplete", e);
        }
    }

    /** Returns the bytes of a JSON Lines list, or throws if it is incomplete. The caller closes the stream. */
    public InputStream openList(String path) throws InterruptedException {
        HttpResponse<InputStream> response = openListResponse(path);
        if (!response.headers().allValues("Untaint-Incomplete").contains("true")) {
            return response.body();
        }
        String reasons = String.join("; ", response.headers().allValues("Untaint-Incomplete-Reasons"));
        try (InputStream _ = response.body()) {
            throw new ApiException(response.statusCode(), "the list " + path + " is incomplete: " + reasons);
        } catch (IOException e) {
            throw new ApiException("the list " + path + " is incomplete: " + reasons, e);
        }
    }

    /** As {@link #openList}, but also returns a list whose header {@code Untaint-Incomplete} is true. */
    public HttpResponse<InputStream> openListResponse(String path) throws InterruptedException {
        return send("GET", path, null, LIST_TIMEOUT, Map::of, () -> {});
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    /** The coordinator refuses an attempt with 412 if it has accepted a change since the sequence was read. */
    private JsonNode sendChange(String method, String path, @Nullable Object body) throws InterruptedException {
        long sequence = getAuditSequence();
        long firstSequence = sequence;
        AtomicBoolean mayHaveRun = new AtomicBoolean();
        Instant deadline = Instant.now().plus(retryTimeout);
        while (true) {
            Map<String, String> headers = createSequenceHeader(sequence);
            try {
                return readJson(
                        path, send(method, path, body, CALL_TIMEOUT, () -> headers, () -> mayHaveRun.set(true)));
            } catch (ApiException e) {
                // An attempt without a response may have used up the time, and must get the check below.
                requireRepeatable(e, mayHaveRun.get() ? deadline.plus(retryTimeout) : deadline);
                sequence = getAuditSequence();
                if (mayHaveRun.get() && mayHaveChangedATargetTwice(firstSequence)) {
                    throw new ApiException(
                            HttpURLConnection.HTTP_PRECON_FAILED,
                            method + " " + path + " got no response and may have taken effect. It is not repeated,"
                                    + " since that could revert a later change: see the audit log after entry "
                                    + firstSequence);
                }
            }
        }
    }

    /** Throws {@code error} unless it is a 412 before {@code deadline}. */
    private static void requireRepeatable(ApiException error, Instant deadline) {
        if (error.getStatus() != HttpURLConnection.HTTP_PRECON_FAILED
                || Instant.now().isAfter(deadline)) {
            throw error;
        }
    }

    private static Map<String, String> createSequenceHeader(long sequence) {
        return Map.of("Untaint-Audit-Sequence", Long.toString(sequence));
    }

    private long getAuditSequence() throws InterruptedException {
        return get("/v1/audit-sequence").path("sequence").asLong();
    }

    /** The first of two changes of one target may be an unanswered attempt of this client. */
    private boolean mayHaveChangedATargetTwice(long afterSequence) throws InterruptedException {
        Set<String> targets = new HashSet<>();
        String cursor = null;
        do {
            JsonNode page = get("/v1/audit?limit=1000" + (cursor == null ? "" : "&cursor=" + cursor));
            for (JsonNode entry : page.path("items")) {
                long sequence = entry.path("sequence").asLong();
                if (sequence <= afterSequence) {
                    return sequence == 0 && afterSequence > 0; // That entry stands for dropped ones.
                } else if (entry.path("outcome").asString().equals("accepted")
                        && !Set.of("export", "state.import")
                                .contains(entry.path("action").asString())
                        && !targets.add(entry.path("target").asString())) {
                    return true;
                }
            }
            cursor = page.hasNonNull("next_cursor") ? page.path("next_cursor").asString() : null;
        } while (cursor != null);
        return false;
    }

    private JsonNode call(String method, String path, @Nullable Object body, Duration timeout)
            throws InterruptedException {
        return readJson(path, send(method, path, body, timeout, Map::of, () -> {}));
    }

    private static JsonNode readJson(String path, HttpResponse<InputStream> response) {
        try (InputStream body = response.body()) {
            return Json.MAPPER.readTree(body.readAllBytes());
        } catch (IOException e) {
            throw new ApiException("the response to " + path + " is incomplete", e);
        }
    }

    private HttpResponse<InputStream> send(
            String method, String path, @Nullable Object body, Duration timeout, HeaderSource headers, Runnable onRetry)
            throws InterruptedException {
        Instant deadline = Instant.now().plus(retryTimeout);
        String callId = UUID.randomUUID().toString();
        for (int attemptCount = 1; ; attemptCount++) {
            Map<String, String> callHeaders = new HashMap<>(headers.createHeaders());
            callHeaders.put("Untaint-Call-Id", callId);
            int index = urlIndex.get();
            try {
                return sendOnce(method, urls.get(index).resolve(path), body, timeout, callHeaders, onRetry);
            } catch (ApiException e) {
                boolean pending = e.getStatus() == ApiException.NO_RESPONSE;
                boolean retriable = pending || e.getStatus() == HttpURLConnection.HTTP_UNAVAILABLE;
                boolean expired = Instant.now().isAfter(deadline) && (!pending || attemptCount >= urls.size());
                if (e.getStatus() == HttpURLConnection.HTTP_ACCEPTED) {
                    deadline = Instant.now().plus(retryTimeout); // The server is computing the result.
                } else if (!retriable || expired) {
                    throw e;
                }
            }
            onRetry.run();
            urlIndex.compareAndSet(index, (index + 1) % urls.size());
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private HttpResponse<InputStream> sendOnce(
            String method,
            URI url,
            @Nullable Object body,
            Duration timeout,
            Map<String, String> headers,
            Runnable onRetry)
            throws InterruptedException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(url).timeout(timeout).header("Authorization", "Bearer " + token);
        headers.forEach(request::header);
        if (body == null) {
            request.method(method, BodyPublishers.noBody());
        } else if (body instanceof LinesBody(byte[] bytes)) {
            request.header("Content-Type", "application/jsonl").method(method, BodyPublishers.ofByteArray(bytes));
        } else if (body instanceof GzipBody(byte[] bytes)) {
            request.header("Content-Encoding", "gzip").method(method, BodyPublishers.ofByteArray(bytes));
        } else {
            request.header("Content-Type", "application/json")
                    .method(method, BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
        }
        try {
            HttpResponse<InputStream> response = ProbedCalls.sendRequest(http, request.build(), PROBE_TIMEOUT);
            if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                return response;
            }
            if (response.headers().firstValue("Untaint-Retried").isPresent()) {
                onRetry.run();
            }
            try (InputStream error = response.body()) {
                throw new ApiException(response.statusCode(), new String(error.readAllBytes(), UTF_8));
            }
        } catch (IOException e) {
            throw new ApiException("no response from " + url, e);
        }
    }
}
