package dev.untaint.benchmarks.workload;

import dev.untaint.benchmarks.profile.InvalidProfileException;
import dev.untaint.benchmarks.profile.Profile;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.DiscreteProbabilityCollectionSampler;

/** The share of each kind of request. Immutable. */
final class RequestMix {
    private final Map<RequestKind, Double> shares = new EnumMap<>(RequestKind.class);

    RequestMix(Profile.Traffic traffic, double queryShare) {
        addWeights("traffic.query_weights", traffic.queryWeights(), false, queryShare);
        addWeights("traffic.command_weights", traffic.commandWeights(), true, 1 - queryShare);
    }

    /** Returns the expected value of {@code function} over the requests. */
    double computeMean(ToDoubleFunction<RequestKind> function) {
        return shares.entrySet().stream()
                .mapToDouble(entry -> entry.getValue() * function.applyAsDouble(entry.getKey()))
                .sum();
    }

    DiscreteProbabilityCollectionSampler<RequestKind> createSampler(UniformRandomProvider random) {
        return new DiscreteProbabilityCollectionSampler<>(random, shares);
    }

    private void addWeights(String parameter, Map<String, Double> weights, boolean commands, double totalShare) {
        double total = weights.values().stream().mapToDouble(weight -> weight).sum();
        if (!(total > 0) || weights.values().stream().anyMatch(weight -> weight < 0)) {
            throw new InvalidProfileException(
                    parameter + " must be non-negative with a positive sum, but is " + weights);
        }
        weights.forEach((name, weight) -> {
            RequestKind kind = Arrays.stream(RequestKind.values())
                    .filter(candidate -> candidate.getHandlerName().equals(name) && candidate.isCommand() == commands)
                    .findFirst()
                    .orElseThrow(() -> new InvalidProfileException(parameter + " names the unknown handler " + name));
            shares.put(kind, totalShare * weight / total);
        });
    }
}
