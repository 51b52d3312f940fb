package dev.untaint.benchmarks.workload;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.examples.tamberlo.Requests;
import dev.untaint.model.topology.Topology;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Estimates each shard's share of the live traffic and of the history, by running a sample of requests in memory. */
public final class ShardLoads {
    private static final int SAMPLES_PER_SHARD = 20;

    /** A call of a command also appends its steps to the log. */
    private static final int COMMAND_CALL_COST = 2;

    /** Rough sizes in the stored history, with the indexes. Only their ratios matter. */
    private static final int STEP_BYTES = 70;

    private static final int OPERATION_BYTES = 30;
    private static final int QUERY_STEP_BYTES = 8;

    private final Topology topology;
    private final SerialInterpreter interpreter;
    private final LongFunction<UserRequest> setup;
    private final int listingsPerSeller;
    private final BitSet openShops = new BitSet();
    private final double[] calls;
    private final double[] historyBytes;

    /** The shard ids of {@code topology} must count from 0. */
    public ShardLoads(Profile profile, Topology topology) {
        this.topology = topology;
        var workload = new Workload(profile);
        interpreter = new SerialInterpreter(profile.cluster().services());
        setup = workload.createSource(Phase.SETUP);
        listingsPerSeller = profile.population().listingsPerSeller();
        calls = new double[topology.getShards().size()];
        historyBytes = new double[calls.length];
        for (int index = 0; index < Marketplace.SETTING_COUNT; index++) {
            interpreter.run(interpreter.createRootCall(setup.apply(index)));
        }
        double queryShare = profile.traffic().queryShare();
        addSample(workload.createSource(Phase.HISTORY), 1 - queryShare);
        addSample(workload.createQuerySource(), queryShare);
    }

    /** Returns the calls that the shard receives or makes per user request, in units of a query's call. */
    public double getCalls(int shardId) {
        return calls[shardId];
    }

    /** Returns the bytes that the shard adds to the history, per user request. */
    public double getHistoryBytes(int shardId) {
        return historyBytes[shardId];
    }

    private void addSample(LongFunction<UserRequest> source, double share) {
        int sampleCount = SAMPLES_PER_SHARD * calls.length;
        for (int index = 0; index < sampleCount; index++) {
            UserRequest request = source.apply(index);
            openShop(request);
            var roots = new ArrayDeque<>(List.of(interpreter.createRootCall(request)));
            while (!roots.isEmpty()) {
                SerialInterpreter.Trace trace = interpreter.run(roots.remove());
                roots.addAll(trace.children);
                addTrace(trace, request.kind().isCommand(), share / sampleCount);
            }
        }
    }

    private void addTrace(SerialInterpreter.Trace trace, boolean isCommand, double weight) {
        double callWeight = weight * (isCommand ? COMMAND_CALL_COST : 1);
        Stream.concat(trace.calls.stream(), trace.callers.stream())
                .forEach(call -> calls[getShardId(call.service(), call.key())] += callWeight);
        for (SerialInterpreter.ServiceStep recorded : trace.steps) {
            int operationCount = recorded.step().ops().size();
            int queryBytes = operationCount == 0 ? 0 : QUERY_STEP_BYTES;
            historyBytes[getShardId(recorded.service(), recorded.step().key())] +=
                    weight * (isCommand ? STEP_BYTES + OPERATION_BYTES * operationCount : queryBytes);
        }
    }

    /** Opens only the shop that {@code request} uses, since all of them would not fit in memory. */
    private void openShop(UserRequest request) {
        String key = switch (request.body()) {
            case Requests.View view -> view.id();
            case Requests.Checkout checkout -> checkout.listing();
            case Requests.NumberChange change -> change.id();
            default -> request.user();
        };
        if (key.startsWith("s") || key.startsWith("l")) {
            int seller = Integer.parseInt(key.substring(1)) / (key.startsWith("l") ? listingsPerSeller : 1);
            if (!openShops.get(seller)) {
                openShops.set(seller);
                interpreter.run(interpreter.createRootCall(setup.apply(Marketplace.SETTING_COUNT + (long) seller)));
            }
        }
    }

    private int getShardId(String service, String key) {
        return Objects.requireNonNull(topology.findOwner(service, key)).id();
    }
}
