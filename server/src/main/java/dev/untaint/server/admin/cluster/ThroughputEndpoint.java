package dev.untaint.server.admin.cluster;

import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.Counters;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reports the cluster's live throughput, from the difference between two samples of each shard's counters. */
public final class ThroughputEndpoint {
    private static final String PATH = "/v1/throughput";
    private static final Duration SHARD_TIMEOUT = Duration.ofMillis(300);

    /** A rate is over at least this long. Callers that poll faster share one. */
    private static final Duration MIN_INTERVAL = Duration.ofMillis(250);

    /** An older sample would hide the present. */
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(10);

    /** {@code counters} is null if the shard is silent. */
    private record ShardSample(
            int shardId, String service, @Nullable Counters counters) {}

    private record GroupSample(List<ShardSample> shards) {}

    private record ServiceRate(String service, double requestsPerSecond, double callsPerSecond) {
        ServiceRate add(ServiceRate other) {
            return new ServiceRate(
                    service, requestsPerSecond + other.requestsPerSecond, callsPerSecond + other.callsPerSecond);
        }
    }

    private record Throughput(
            String time,
            double requestsPerSecond,
            double callsPerSecond,
            long silentShards,
            List<ServiceRate> services) {}

    private final AdminServices services;
    private Map<Integer, ShardSample> lastSamples = Map.of();
    private long lastSampleNanos;
    private @Nullable Throughput lastThroughput;

    public ThroughputEndpoint(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.get(
                PATH,
                services.routing()
                        .byGroup(
                                LeaderClient.SHORT_TIMEOUT,
                                this::sampleGroup,
                                context -> Json.respond(context, measureThroughput())),
                QueryCheck.accept("group"));
    }

    /** Only the leader asks, since it has a connection to each shard already. */
    private void sampleGroup(Context context) {
        List<ShardSample> samples = new ArrayList<>();
        services.local()
                .readGroup(_ -> services.replicas().getInspections())
                .inspectGroup(false, SHARD_TIMEOUT)
                .forEach((shard, response) -> samples.add(new ShardSample(
                        shard.id(),
                        shard.service(),
                        response.map(InspectionMessage.Inspected::counters).orElse(null))));
        Json.respond(context, new GroupSample(samples));
    }

    private synchronized Throughput measureThroughput() throws InterruptedException {
        long ageNanos = System.nanoTime() - lastSampleNanos;
        if (lastThroughput != null && ageNanos < MIN_INTERVAL.toNanos()) {
            return lastThroughput;
        }
        if (lastThroughput == null || ageNanos > MAX_INTERVAL.toNanos()) {
            lastSamples = sampleCluster();
            Thread.sleep(MIN_INTERVAL);
        }
        Map<Integer, ShardSample> samples = sampleCluster();
        lastThroughput = computeThroughput(samples);
        lastSamples = samples;
        lastSampleNanos = System.nanoTime();
        return lastThroughput;
    }

    private Map<Integer, ShardSample> sampleCluster() throws InterruptedException {
        return services.groups().getFromAll(PATH, GroupSample.class, LeaderClient.SHORT_TIMEOUT).stream()
                .flatMap(group -> group.shards.stream())
                .collect(Collectors.toMap(ShardSample::shardId, sample -> sample, (first, _) -> first));
    }

    private Throughput computeThroughput(Map<Integer, ShardSample> samples) {
        Map<String, ServiceRate> rates = new TreeMap<>();
        samples.values().forEach(sample -> rates.merge(sample.service, computeRate(sample), ServiceRate::add));
        ServiceRate total = rates.values().stream().reduce(new ServiceRate("", 0, 0), ServiceRate::add);
        return new Throughput(
                Json.formatTime(services.local().getClusterTimeMillis()),
                total.requestsPerSecond,
                total.callsPerSecond,
                samples.values().stream()
                        .filter(sample -> sample.counters == null)
                        .count(),
                List.copyOf(rates.values()));
    }

    /** A shard that was silent or has restarted counts as idle. */
    private ServiceRate computeRate(ShardSample sample) {
        Counters after = sample.counters;
        Counters before = lastSamples.getOrDefault(sample.shardId, sample).counters;
        if (before == null
                || after == null
                || after.monotonicMillis() <= before.monotonicMillis()
                || after.calls() < before.calls()
                || after.requests() < before.requests()) {
            return new ServiceRate(sample.service, 0, 0);
        }
        double seconds = (after.monotonicMillis() - before.monotonicMillis()) / 1_000.0;
        return new ServiceRate(
                sample.service,
                Math.rint((after.requests() - before.requests()) / seconds),
                Math.rint((after.calls() - before.calls()) / seconds));
    }
}
