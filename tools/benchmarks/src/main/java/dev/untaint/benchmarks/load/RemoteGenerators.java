package dev.untaint.benchmarks.load;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.client.AdminClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** Splits each phase among several {@link GeneratorServer}s, and merges their samples on this process's clock. */
public final class RemoteGenerators implements LoadSource {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final int CLOCK_SAMPLE_COUNT = 5;

    private final Profile profile;
    private final List<AdminClient> clients;

    public RemoteGenerators(Profile profile, List<URI> urls, String adminToken) {
        this.profile = profile;
        clients = urls.stream()
                .map(url -> new AdminClient(List.of(url), AgentAccess.deriveToken(adminToken), RETRY_TIMEOUT))
                .toList();
    }

    @Override
    public LoadRun startOpenLoop(Phase phase, double totalRate, long seed) {
        return start(phase, 0, totalRate, seed, () -> false);
    }

    /** The generators learn of a pause with each {@link LoadRun#getProgress}. */
    @Override
    public LoadRun startClosedLoop(Phase phase, int concurrency, BooleanSupplier isPaused) {
        return start(phase, Math.ceilDiv(concurrency, clients.size()), 0, 0, isPaused);
    }

    @Override
    public void close() {
        clients.forEach(AdminClient::close);
    }

    private LoadRun start(Phase phase, int concurrency, double totalRate, long seed, BooleanSupplier isPaused) {
        callAll((client, slice) -> client.postUnsequenced(
                GeneratorServer.START_PATH,
                new GeneratorServer.Start(profile, slice, phase, concurrency, totalRate, seed)));
        return new LoadRun() {
            @Override
            public Progress getProgress() {
                return callAll((client, _) ->
                                client.postUnsequenced(GeneratorServer.PROGRESS_PATH, isPaused.getAsBoolean()))
                        .stream()
                        .map(json -> JsonMapper.shared().treeToValue(json, Progress.class))
                        .reduce(Progress.EMPTY, Progress::plus);
            }

            @Override
            public SampleLog stop() {
                var samples = new SampleLog();
                callAll((client, _) -> fetchSamples(client)).forEach(samples::merge);
                return samples;
            }
        };
    }

    private static SampleLog fetchSamples(AdminClient client) throws IOException, InterruptedException {
        // The error of the offset is the shortest one-way delay.
        long offsetNanos = Long.MAX_VALUE;
        for (int count = 0; count < CLOCK_SAMPLE_COUNT; count++) {
            long sentNanos = System.nanoTime();
            offsetNanos =
                    Math.min(offsetNanos, client.get(GeneratorServer.CLOCK_PATH).longValue() - sentNanos);
        }
        try (InputStream in = client.openList(GeneratorServer.SAMPLES_PATH)) {
            return SampleLog.readFrom(in, -offsetNanos);
        }
    }

    private <T> List<T> callAll(Call<T> call) {
        return IntStream.range(0, clients.size())
                .boxed()
                .gather(Gatherers.mapConcurrent(clients.size(), index -> {
                    try {
                        return call.run(clients.get(index), new Slice(index, clients.size()));
                    } catch (IOException | InterruptedException e) {
                        throw new IllegalStateException("the call to load generator " + index + " failed: " + e, e);
                    }
                }))
                .toList();
    }

    @FunctionalInterface
    private interface Call<T> {
        T run(AdminClient client, Slice slice) throws IOException, InterruptedException;
    }
}
