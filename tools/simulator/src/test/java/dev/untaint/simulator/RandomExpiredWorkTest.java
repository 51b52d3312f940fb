package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.untaint.analysis.selection.RetentionWindow;
import dev.untaint.analysis.selection.Selection;
import dev.untaint.analysis.selection.SelectorResolver;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.ChildFilter;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.fault.FaultInjector;
import dev.untaint.simulator.invariant.SimulatedReports;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * One selector decides for recorded requests, pending children and pending effects. Random chains of child requests
 * end in each of these, and a random selector without a start meets them under faults. A model that knows the chains
 * decides whose effect must be executed. {@code -Duntaint.expiredWorkSeeds=N} runs more seeds.
 */
class RandomExpiredWorkTest {
    private static final int SEED_COUNT = Integer.getInteger("untaint.expiredWorkSeeds", 60);
    private static final int CHAIN_COUNT = 24;
    private static final long RETENTION_MILLIS = 20_000;
    private static final long RECENT_MILLIS = 35_000;
    private static final long PENDING_MILLIS = 90_000;
    private static final List<Handler> HANDLERS = List.of(
            new Handler("s0", "command"),
            new Handler("s0", "unreplayable"),
            new Handler("s1", "command"),
            new Handler("s1", "unreplayable"));

    /** What the repair finds of a chain. */
    private enum Work {
        /** All of its requests have expired. */
        PENDING_EFFECT,
        /** The last request has not started, and the others have expired. */
        PENDING_CHILD,
        /** Only the last request is retained. */
        RECORDED_CHILD,
        /** All of its requests are retained. */
        RECORDED_CHAIN
    }

    private record Handler(String service, String name) {}

    /** Each request sends the next, and the last emits {@code payload}. */
    private record Chain(String payload, Work work, String principal, List<Handler> handlers, TraceId traceId) {}

    private record Criteria(
            @Nullable String principal,
            @Nullable List<TraceId> traceIds,
            @Nullable String service,
            @Nullable String handlerName,
            @Nullable Handler excluded) {
        boolean stopsChain(Chain chain) {
            int excludedIndex = excluded == null ? -1 : chain.handlers.indexOf(excluded);
            // An undone request loses its children, even excluded ones. An expired request is not undone.
            List<Handler> eligible = excludedIndex < 0
                    ? chain.handlers
                    : chain.handlers.subList(0, chain.work == Work.RECORDED_CHAIN ? excludedIndex : 0);
            return (principal == null || principal.equals(chain.principal))
                    && (traceIds == null || traceIds.contains(chain.traceId))
                    && eligible.stream()
                            .anyMatch(handler -> (service == null || service.equals(handler.service))
                                    && (handlerName == null || handlerName.equals(handler.name)));
        }

        Selection createSelection(long nowMillis) {
            return new Selection(
                    new Selector(principal, 0, nowMillis, null, traceIds),
                    new RootCallFilter(service, handlerName),
                    excluded == null
                            ? null
                            : new Selection.Exclusions(
                                    new long[0], List.of(), List.of(excluded.service + "/" + excluded.name)));
        }
    }

    private record Decision(long seed, Chain chain, Criteria criteria, boolean isStopped) {
        boolean isCorrect() {
            return isStopped == criteria.stopsChain(chain);
        }
    }

    private static final class Run {
        final Scenario scenario = new Scenario(RETENTION_MILLIS);
        final DurableState state = scenario.getCluster().getDurableState();
        final List<Chain> chains = new ArrayList<>();
        final long seed;
        final RandomGenerator random;

        Run(long seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
        }

        Stream<Decision> runRepair(UnaryOperator<Selector> plantBug) {
            List<Work> expiredWork = List.of(Work.PENDING_EFFECT, Work.PENDING_CHILD, Work.RECORDED_CHILD);
            IntStream.range(0, CHAIN_COUNT).forEach(_ -> startRandomChain(drawElement(expiredWork)));
            scenario.runFor(RECENT_MILLIS);
            IntStream.range(0, CHAIN_COUNT / 3).forEach(_ -> startRandomChain(Work.RECORDED_CHAIN));
            // An exclusion that matches no retained command is refused.
            HANDLERS.forEach(handler -> startChain(Work.RECORDED_CHAIN, FORGER, List.of(handler)));
            scenario.runFor(3_000);

            Criteria criteria = drawCriteria();
            scenario.getSimulation()
                    .getAdministrator()
                    .createRepair(nowMillis -> plantBug.apply(resolveSelector(criteria, nowMillis)), true, _ -> {});
            scenario.waitUntil(
                    "the repair is created", () -> !state.getRepairs().isEmpty());
            var faults = new FaultInjector(
                    scenario.getCluster(), scenario.getSimulation().getSink(), 2, _ -> {});
            for (int count = (int) (seed % 3); count > 0; count--) {
                faults.scheduleFault(random.nextLong(60_000));
            }
            scenario.runFor(3_000);
            faults.healAll();
            scenario.waitForDone();
            scenario.runFor(PENDING_MILLIS + 10_000);

            List<String> executed = scenario.listDeliveredPayloads();
            return chains.stream().map(chain -> new Decision(seed, chain, criteria, !executed.contains(chain.payload)));
        }

        void startRandomChain(Work work) {
            int minLength = work == Work.PENDING_CHILD || work == Work.RECORDED_CHILD ? 2 : 1;
            startChain(
                    work,
                    random.nextInt(4) == 0 ? USER : FORGER,
                    Stream.generate(() -> drawElement(HANDLERS))
                            .limit(random.nextInt(minLength, 4))
                            .toList());
        }

        void startChain(Work work, String principal, List<Handler> handlers) {
            String payload = "chain " + chains.size();
            Program program = createProgram(
                    handlers.getLast(),
                    new Instruction.Emit(EffectType.PAYOUT, work == Work.PENDING_CHILD ? 0 : PENDING_MILLIS, payload));
            long delayMillis = switch (work) {
                case PENDING_CHILD -> PENDING_MILLIS;
                case RECORDED_CHILD -> RECENT_MILLIS;
                case PENDING_EFFECT, RECORDED_CHAIN -> 0;
            };
            for (Handler handler : handlers.subList(0, handlers.size() - 1).reversed()) {
                program = createProgram(handler, new Instruction.Send(program, delayMillis));
                delayMillis = 0;
            }
            ClientRequest request = scenario.getSimulation().submit(principal, program);
            assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.OK);
            chains.add(new Chain(payload, work, principal, handlers, request.getTraceId()));
        }

        Program createProgram(Handler handler, Instruction instruction) {
            var key = new ServiceKey(handler.service, "k" + chains.size());
            return new Program(key, false, List.of(instruction), handler.name.equals("command"));
        }

        Criteria drawCriteria() {
            boolean hasTraces = random.nextInt(3) == 0;
            Handler rootCall = drawElement(HANDLERS);
            int filterLevel = random.nextInt(3);
            return new Criteria(
                    hasTraces && random.nextBoolean() ? null : FORGER,
                    hasTraces
                            ? chains.stream()
                                    .map(Chain::traceId)
                                    .filter(_ -> random.nextBoolean())
                                    .sorted()
                                    .toList()
                            : null,
                    filterLevel > 0 ? rootCall.service : null,
                    filterLevel > 1 ? rootCall.name : null,
                    !hasTraces && random.nextBoolean() ? drawElement(HANDLERS) : null);
        }

        Selector resolveSelector(Criteria criteria, long nowMillis) {
            long retainedFromMillis = nowMillis - RETENTION_MILLIS;
            var resolver = new SelectorResolver(
                    new SimulatedReports(state), new RetentionWindow(retainedFromMillis, retainedFromMillis + 3_000));
            return assertDoesNotThrow(() -> resolver.createSelector(criteria.createSelection(nowMillis)));
        }

        <T> T drawElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }

    @Test
    void selectorStopsTheWorkThatTheModelDoes() {
        List<Decision> decisions = runSeeds(SEED_COUNT, selector -> selector);

        assertThat(decisions).filteredOn(decision -> !decision.isCorrect()).isEmpty();
        assertThat(decisions.stream()
                        .map(decision -> List.of(decision.chain.work, decision.isStopped))
                        .distinct())
                .as("each kind of work is both stopped and kept")
                .hasSize(2 * Work.values().length);
    }

    @Test
    void detectsExclusionsThatApplyOnlyToRecordedRequests() {
        assertThat(runSeeds(12, RandomExpiredWorkTest::removeExcludedHandlers))
                .filteredOn(decision -> !decision.isCorrect())
                .extracting(decision -> decision.chain.work)
                .contains(Work.PENDING_EFFECT, Work.PENDING_CHILD)
                .doesNotContain(Work.RECORDED_CHAIN);
    }

    private static List<Decision> runSeeds(int seedCount, UnaryOperator<Selector> plantBug) {
        return LongStream.range(0, seedCount)
                .parallel()
                .boxed()
                .flatMap(seed -> new Run(seed).runRepair(plantBug))
                .toList();
    }

    private static Selector removeExcludedHandlers(Selector selector) {
        ChildFilter filter = selector.childFilter();
        return new Selector(
                selector.principal(),
                selector.fromMillis(),
                selector.toMillis(),
                selector.requestIds(),
                selector.traceIds(),
                selector.excludedIds(),
                selector.include(),
                selector.defaultFromMillis(),
                filter == null ? null : new ChildFilter(filter.rootCall(), filter.excludedTraceIds(), List.of()));
    }
}
