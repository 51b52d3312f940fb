package dev.untaint.benchmarks.micro;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.SerialInterpreter;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.model.id.Ids;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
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

    private final Workload workload;
    private final Topology topology;
    private final StepBuffer steps;
    private final SerialInterpreter interpreter;

    TamberloHistory(Profile profile, Topology topology, StepBuffer steps) {
        this.workload = new Workload(profile);
        this.topology = topology;
        this.steps = steps;
        interpreter = new SerialInterpreter(profile.cluster().services());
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
                runWithChildren(source.apply(index));
                if (index % REQUESTS_PER_APPEND == 0) {
                    steps.flush(Ids.getTimeMillis(interpreter.createId()));
                }
            }
        }
        steps.flush(Ids.getTimeMillis(interpreter.createId()));
    }

    private void runWithChildren(UserRequest request) {
        ArrayDeque<SerialInterpreter.Call> rootCalls = new ArrayDeque<>(List.of(interpreter.createRootCall(request)));
        while (!rootCalls.isEmpty()) {
            SerialInterpreter.Trace trace = interpreter.run(rootCalls.removeFirst());
            for (SerialInterpreter.ServiceStep recorded : trace.steps) {
                ShardInfo owner =
                        topology.findOwner(recorded.service(), recorded.step().key());
                steps.add(Objects.requireNonNull(owner).id(), recorded.step());
            }
            rootCalls.addAll(trace.children);
        }
    }
}
