package dev.untaint.benchmarks.workload;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.examples.tamberlo.CallTree;
import dev.untaint.examples.tamberlo.Requests;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.ObjectSampler;

/**
 * The requests of a run. Immutable.
 *
 * <p>Request {@code index} of a phase depends on the profile and on nothing else, so any number of threads or
 * processes can share a phase by taking disjoint indexes.
 */
public final class Workload {
    /** The principal of the stolen token. */
    public static final String ATTACKER = "operator-7";

    private static final Requests.Envelope EMPTY_ENVELOPE = new Requests.Envelope(false, new CallTree(1, 1, 0));

    private final Profile profile;
    private final RequestMix liveMix;
    private final RequestMix commandMix;
    private final RequestMix queryMix;
    private final CallShapes shapes;
    private final long historyRequestCount;
    private final Map<Long, RequestKind> forgeriesByIndex = new HashMap<>();

    public Workload(Profile profile) {
        this.profile = profile;
        liveMix = new RequestMix(profile.traffic(), profile.traffic().queryShare());
        commandMix = new RequestMix(profile.traffic(), 0);
        queryMix = new RequestMix(profile.traffic(), 1);
        shapes = new CallShapes(profile.traffic(), liveMix);
        // A payout of an empty balance sends no child request, so only settlements count towards the minimum.
        double commandsPerRequest = commandMix.computeMean(kind -> kind == RequestKind.CHECKOUT ? 2 : 1);
        historyRequestCount = (long) Math.ceil(profile.history().commands() / commandsPerRequest);
        scheduleForgeries(profile.attack());
    }

    /** Returns the number of user requests of {@code phase}. The live phases are unbounded. */
    public long countRequests(Phase phase) {
        return switch (phase) {
            case SETUP ->
                Marketplace.SETTING_COUNT + (long) profile.population().sellers();
            case HISTORY -> historyRequestCount;
            case BASELINE, REPAIR -> Long.MAX_VALUE;
        };
    }

    /** Returns the time in which the rate of a live phase rises from 0. The second one finds compiled code. */
    public Duration getRampDuration(Phase phase) {
        Profile.Timing timing = profile.timing();
        return Duration.ofSeconds(
                phase == Phase.BASELINE
                        ? timing.rampSeconds()
                        : Math.min(timing.rampSeconds(), timing.leadInSeconds()));
    }

    public List<String> getSellerIds() {
        return IntStream.range(0, profile.population().sellers())
                .mapToObj(Marketplace::getSellerId)
                .toList();
    }

    /** Returns the function from an index to its request. It belongs to one thread. */
    public LongFunction<UserRequest> createSource(Phase phase) {
        return new Source(phase, phase == Phase.HISTORY ? commandMix : liveMix);
    }

    /** Returns the function from an index to a query of a generated history. It belongs to one thread. */
    public LongFunction<UserRequest> createQuerySource() {
        // No live request has a negative index.
        var source = new Source(Phase.BASELINE, queryMix);
        return index -> source.apply(-1 - index);
    }

    private void scheduleForgeries(Profile.Attack attack) {
        var kinds = new ArrayList<RequestKind>();
        kinds.addAll(Collections.nCopies(attack.payoutRates(), RequestKind.SET_PAYOUT_RATE));
        kinds.addAll(Collections.nCopies(attack.loyaltyBalances(), RequestKind.GRANT_POINTS));
        kinds.addAll(Collections.nCopies(attack.configWrites(), RequestKind.SAVE_CONFIG));
        Collections.shuffle(kinds, new SplittableRandom(profile.seed()));
        double shareStep = (attack.endShare() - attack.startShare()) / kinds.size();
        for (int index = 0; index < kinds.size(); index++) {
            double share = attack.startShare() + index * shareStep;
            forgeriesByIndex.put((long) (share * historyRequestCount), kinds.get(index));
        }
    }

    private final class Source implements LongFunction<UserRequest> {
        private final Phase phase;
        private final UniformRandomProvider random = this::drawLong;
        private final Marketplace marketplace = new Marketplace(profile, random);
        private final ObjectSampler<RequestKind> kinds;
        private SplittableRandom requestRandom = new SplittableRandom(0);

        Source(Phase phase, RequestMix mix) {
            this.phase = phase;
            kinds = mix.createSampler(random);
        }

        @Override
        public UserRequest apply(long index) {
            long serial = index * Phase.values().length + phase.ordinal();
            requestRandom =
                    new SplittableRandom(HashCommon.murmurHash3(profile.seed()) ^ HashCommon.murmurHash3(serial));
            if (phase == Phase.SETUP) {
                return index < Marketplace.SETTING_COUNT
                        ? marketplace.drawInitialSetting(EMPTY_ENVELOPE, (int) index)
                        : marketplace.drawShop(EMPTY_ENVELOPE, (int) index - Marketplace.SETTING_COUNT);
            }
            RequestKind forgery = phase == Phase.HISTORY ? forgeriesByIndex.get(index) : null;
            if (forgery != null) {
                return marketplace.drawForgery(
                        forgery,
                        shapes.drawEnvelope(forgery, random),
                        profile.attack().configField());
            }
            RequestKind kind = kinds.sample();
            return marketplace.drawRequest(kind, shapes.drawEnvelope(kind, random), serial);
        }

        private long drawLong() {
            return requestRandom.nextLong();
        }
    }
}
