package dev.untaint.benchmarks.micro;

import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Service;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.examples.tamberlo.Tamberlo;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;

/**
 * Appends the history of a profile's incident without a cluster: Tamberlo's handlers run its requests, one after
 * another, on a state in memory. Not thread-safe.
 */
final class TamberloHistory {
    private static final int REQUESTS_PER_APPEND = 64;
    private static final int COMMANDS_PER_MILLI = 9;
    private static final int IDS_PER_COMMAND = 4;

    private final Workload workload;
    private final Topology topology;
    private final StepBuffer steps;
    private final Map<String, Service> services = new HashMap<>();
    private final Map<String, Map<String, Value>> fieldsByKey = new HashMap<>();
    private final ArrayDeque<Runnable> childRequests = new ArrayDeque<>();
    private long idCount;

    TamberloHistory(Profile profile, Topology topology, StepBuffer steps) {
        this.workload = new Workload(profile);
        this.topology = topology;
        this.steps = steps;
        new Tamberlo()
                .services(Map.of(
                        "service_count", Integer.toString(profile.cluster().services())))
                .forEach(service -> services.put(service.name(), service));
    }

    /** Returns the packaged profile {@code name}, with its population and attack, scaled to {@code commandCount}. */
    static Profile scaleProfile(String name, long commandCount) {
        Profile profile = ProfileReader.readPackaged(name, Map.of());
        double scale = (double) commandCount / profile.history().commands();
        Map<String, String> overrides = new HashMap<>(Map.of("history.commands", Long.toString(commandCount)));
        Map.of(
                        "population.sellers", profile.population().sellers(),
                        "population.buyers", profile.population().buyers(),
                        "attack.payout_rates", profile.attack().payoutRates(),
                        "attack.loyalty_balances", profile.attack().loyaltyBalances())
                .forEach((parameter, count) -> overrides.put(parameter, Long.toString(Math.round(count * scale))));
        return ProfileReader.readPackaged(name, overrides);
    }

    static Topology createTopology(Profile.Cluster cluster, int groupCount) {
        List<ShardInfo> shards = new ArrayList<>();
        cluster.resolveShardCounts().forEach((service, shardCount) -> {
            for (int index = 0; index < shardCount; index++) {
                shards.add(new ShardInfo(shards.size(), service, index, shards.size() % groupCount));
            }
        });
        return new Topology(groupCount, shards);
    }

    void appendIncident() {
        for (Phase phase : List.of(Phase.SETUP, Phase.HISTORY)) {
            LongFunction<UserRequest> source = workload.createSource(phase);
            for (long index = 0; index < workload.countRequests(phase); index++) {
                UserRequest request = source.apply(index);
                runRequest(
                        new RequestInfo(createId(), Ids.NONE, request.user(), TraceId.NONE),
                        Gateway.NAME,
                        request.kind().getHandlerName(),
                        request.user(),
                        request.body());
                while (!childRequests.isEmpty()) {
                    childRequests.removeFirst().run();
                }
                if (index % REQUESTS_PER_APPEND == 0) {
                    steps.flush(Ids.getTimeMillis(createId()));
                }
            }
        }
        steps.flush(Ids.getTimeMillis(createId()));
    }

    long createId() {
        int idsPerMilli = COMMANDS_PER_MILLI * IDS_PER_COMMAND;
        long index = idCount++;
        return Ids.create(Ids.START_MILLIS + 1_000 + index / idsPerMilli, 0, false, (int) (index % idsPerMilli));
    }

    void addChildRequest(RequestInfo request, String service, String handler, String key, Object input) {
        childRequests.add(() -> runRequest(request, service, handler, key, input));
    }

    Map<String, Value> getFields(String service, String key) {
        return fieldsByKey.computeIfAbsent(service + "/" + key, _ -> new Object2ObjectArrayMap<>());
    }

    void addStep(String service, StreamRecord.Step step) {
        steps.add(
                Objects.requireNonNull(topology.findOwner(service, step.key())).id(), step);
    }

    HandlerDefinition<?, ?> getHandler(String service, String name) {
        return Objects.requireNonNull(
                Objects.requireNonNull(services.get(service)).handlers().get(name));
    }

    private void runRequest(RequestInfo request, String service, String handler, String key, Object input) {
        try {
            new RecordingContext(this, request, "", getHandler(service, handler), key).runHandler(input);
        } catch (HandlerFailedException _) {
            // A listing is sold out. As in a cluster, the steps so far stay in the history.
        }
    }
}
