package dev.untaint.benchmarks.host;

import dev.untaint.benchmarks.load.AgentAccess;
import dev.untaint.benchmarks.verification.SliceResult;
import dev.untaint.benchmarks.verification.SliceTask;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.model.codec.Codecs;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Calls the {@link LogHostServer} on the machine of each log node. All listen on the same port. Thread-safe. */
public final class RemoteLogHosts implements LogHost, AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);

    /** A machine may verify several slices, one after another. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofHours(1);

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .build();
    private final String token;
    private final int port;

    public RemoteLogHosts(ClusterFile cluster, int port) {
        token = AgentAccess.deriveToken(cluster.readAdminToken());
        this.port = port;
    }

    @Override
    public long evictFiles(LogNodeConfig node) throws IOException, InterruptedException {
        return call(node, LogHostServer.EVICT_PATH, HttpRequest.BodyPublishers.noBody(), Long.class);
    }

    @Override
    public ProcessUsage readUsage(LogNodeConfig node) throws IOException, InterruptedException {
        return call(node, LogHostServer.USAGE_PATH, HttpRequest.BodyPublishers.noBody(), ProcessUsage.class);
    }

    @Override
    public SliceResult verifySlice(LogNodeConfig replica, SliceTask task) throws IOException, InterruptedException {
        return call(
                replica,
                LogHostServer.VERIFY_PATH,
                HttpRequest.BodyPublishers.ofInputStream(task::openEncoding),
                SliceResult.class);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private <T> T call(LogNodeConfig node, String path, HttpRequest.BodyPublisher body, Class<T> responseType)
            throws IOException, InterruptedException {
        URI uri = URI.create("http://" + node.host() + ":" + port + path + node.name());
        HttpRequest request = HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + token)
                .timeout(RESPONSE_TIMEOUT)
                .POST(body)
                .build();
        HttpResponse<byte[]> response;
        try {
            response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException e) {
            throw new IOException("the call to " + uri + " failed: " + e, e);
        }
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw new IOException(uri + " returned status " + response.statusCode() + ": "
                    + new String(response.body(), StandardCharsets.UTF_8));
        }
        return Codecs.get(responseType).decode(response.body());
    }
}
