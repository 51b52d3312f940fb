package dev.untaint.benchmarks.workload;

import dev.untaint.benchmarks.profile.InvalidProfileException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.examples.tamberlo.CallTree;
import dev.untaint.examples.tamberlo.Requests;
import java.util.Arrays;
import org.apache.commons.rng.UniformRandomProvider;

/**
 * The distribution of call trees. Immutable.
 *
 * <p>A request draws a total number of calls, and makes as many supporting calls as its fixed calls fall short of it.
 * The total's quantile function passes through the profile's median and p99. Between and beyond them it is a power of
 * the exponential distribution's, with the exponent that gives the profile's mean.
 */
final class CallShapes {
    private static final int QUANTILE_COUNT = 2_048;
    private static final int MAX_CALL_COUNT = 1_000;
    private static final double MIN_EXPONENT = 0.5;
    private static final double MAX_EXPONENT = 3;
    private static final int BISECTION_STEP_COUNT = 16;
    private static final double MEAN_TOLERANCE = 0.05;

    private final Profile.Calls calls;
    private final double configReadShare;
    private final int[] quantiles;

    CallShapes(Profile.Traffic traffic, RequestMix mix) {
        calls = traffic.calls();
        configReadShare = traffic.configReadShare();
        double low = MIN_EXPONENT;
        double high = MAX_EXPONENT;
        for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
            double middle = (low + high) / 2;
            if (computeMean(computeQuantiles(middle), mix) > calls.mean()) {
                low = middle;
            } else {
                high = middle;
            }
        }
        quantiles = computeQuantiles(low);
        double mean = computeMean(quantiles, mix);
        if (Math.abs(mean - calls.mean()) > MEAN_TOLERANCE) {
            throw new InvalidProfileException(
                    "traffic.calls.mean %s does not fit the median, p99 and mix; the nearest is %.2f"
                            .formatted(calls.mean(), mean));
        }
    }

    Requests.Envelope drawEnvelope(RequestKind kind, UniformRandomProvider random) {
        boolean checksTerms = random.nextDouble() < configReadShare;
        int total = quantiles[random.nextInt(QUANTILE_COUNT)];
        int supportingCount = Math.max(0, total - countFixedCalls(kind, checksTerms));
        int depth = random.nextDouble() < calls.deepShare()
                ? random.nextInt(calls.usualDepth() + 2, calls.maxDepth() + 1)
                : calls.usualDepth() + random.nextInt(2);
        return new Requests.Envelope(checksTerms, new CallTree(1 + supportingCount, depth, random.nextInt()));
    }

    private int[] computeQuantiles(double exponent) {
        int[] values = new int[QUANTILE_COUNT];
        Arrays.setAll(values, index -> {
            double probability = (index + 0.5) / QUANTILE_COUNT;
            if (probability < 0.5) {
                return (int) Math.round(1 + (calls.median() - 1) * 2 * probability);
            }
            double tailPosition = Math.log(2 * (1 - probability)) / Math.log(2 * 0.01);
            double value = calls.median() + (calls.p99() - calls.median()) * Math.pow(tailPosition, exponent);
            return (int) Math.min(MAX_CALL_COUNT, Math.round(value));
        });
        return values;
    }

    private double computeMean(int[] totals, RequestMix mix) {
        return mix.computeMean(kind -> configReadShare * computeMean(totals, countFixedCalls(kind, true))
                + (1 - configReadShare) * computeMean(totals, countFixedCalls(kind, false)));
    }

    private static double computeMean(int[] totals, int minimum) {
        return Arrays.stream(totals)
                .map(total -> Math.max(total, minimum))
                .average()
                .orElseThrow();
    }

    private static int countFixedCalls(RequestKind kind, boolean checksTerms) {
        return kind.getCallCount() + kind.getChildCallCount() + (checksTerms ? 1 : 0);
    }
}
