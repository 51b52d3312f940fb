package dev.untaint.benchmarks.breakdown;

import dev.untaint.benchmarks.load.AgentAccess;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls the {@link MachineServer} of each host. All listen on the same port. A call has no timeout, and ends when its
 * thread is interrupted. Thread-safe.
 */
public final class RemoteMachines implements Machines, AutoCloseable {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String token;
    private final int port;

    public RemoteMachines(String adminToken, int port) {
        token = AgentAccess.deriveToken(adminToken);
        this.port = port;
    }

    @Override
    public DiskSpeed measureDisk(String host) throws IOException, InterruptedException {
        return callAgent(host, MachineServer.DISK_PATH, DiskSpeed.class);
    }

    @Override
    public void startSampling(String host) throws IOException, InterruptedException {
        callAgent(host, MachineServer.START_PATH, Boolean.class);
    }

    @Override
    public Samples stopSampling(String host, long fromMicros) throws IOException, InterruptedException {
        long offsetMicros = ClockOffset.measureMicros(() -> callAgent(host, MachineServer.CLOCK_PATH, Long.class));
        return callAgent(host, MachineServer.STOP_PATH + "?" + (fromMicros - offsetMicros), Samples.class)
                .shiftTimes(offsetMicros);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private <T> T callAgent(String host, String path, Class<T> responseType) throws IOException, InterruptedException {
        URI uri = URI.create("http://" + host + ":" + port + path);
        HttpResponse<String> response = http.send(
                HttpRequest.newBuilder(uri)
                        .header("Authorization", "Bearer " + token)
                        .POST(HttpRequest.BodyPublishers.noBody())
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw new IOException(uri + " returned status " + response.statusCode() + ": " + response.body());
        }
        return JsonMapper.shared().readValue(response.body(), responseType);
    }
}
