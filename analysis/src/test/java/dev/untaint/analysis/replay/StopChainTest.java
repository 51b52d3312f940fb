package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each link stores an entry, and then reads its predecessor's, so it stops only in the pass after that one. */
class StopChainTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 30);
    private static final StepResult DONE = new StepResult.Return(new byte[0]);

    private static final class Chain {
        final SplittableRandom random;
        final LiveCluster cluster;
        final CheckedRepairs repairs;
        final List<Long> linkIds = new ArrayList<>();

        /** By link: the service of its entry. */
        final List<String> services = new ArrayList<>();

        /** By link: the service in which it stores a copy of its entry, if any. */
        final Map<Integer, String> copyServices = new HashMap<>();

        Chain(int seed, int groupCount) {
            random = new SplittableRandom(seed);
            cluster = new LiveCluster(random.split(), groupCount);
            cluster.code.handlers.put(
                    "query",
                    _ -> step ->
                            new StepResult.Return(new byte[] {(byte) ReplayEngineTestBase.getNumber(step, "entry")}));
            cluster.code.handlers.put("fixed", invocation -> createLink(Integer.parseInt(invocation.key())));
            cluster.code.handlers.put("command", invocation -> createRefill(Integer.parseInt(invocation.key())));
            cluster.code.handlers.put("store", _ -> step -> {
                step.put("entry", new Value.Int(1));
                return DONE;
            });
            repairs = new CheckedRepairs(cluster);
        }

        private TestCode.Steps createLink(int index) {
            int[] stepCount = {0};
            return step -> switch (stepCount[0]++) {
                case 0 -> {
                    step.put("entry", new Value.Int(1));
                    yield index == 0 ? DONE : callEntry(index - 1, "query");
                }
                case 1 -> copyServices.containsKey(index) ? callCopy(index, "store") : DONE;
                default -> DONE;
            };
        }

        /** It stores the entry {@code index} again if the copy of the one before is absent, which ends the chain. */
        private TestCode.Steps createRefill(int index) {
            int[] stepCount = {0};
            return step -> switch (stepCount[0]++) {
                case 0 -> callCopy(index - 1, "query");
                case 1 -> step.getCallOutputs().getFirst().body()[0] == 0 ? callEntry(index, "store") : DONE;
                default -> DONE;
            };
        }

        private StepResult callCopy(int index, String handler) {
            return ReplayEngineTestBase.call(Objects.requireNonNull(copyServices.get(index)), "copy" + index, handler);
        }

        private StepResult callEntry(int index, String handler) {
            return ReplayEngineTestBase.call(services.get(index), Integer.toString(index), handler);
        }

        /** A link is in a random service with {@code switchPercent}. */
        void addLinks(int count, int switchPercent, int refillPercent) {
            for (int added = 0; added < count; added++) {
                // Each request id names the shard of s0, so a callee elsewhere asks another group for its caller.
                addLink(
                        random.nextInt(100) < switchPercent ? drawService() : "s0",
                        random.nextInt(100) < refillPercent ? drawService() : null);
            }
        }

        void addLink(String service, @Nullable String copyService) {
            int index = services.size();
            services.add(service);
            if (index > 0 && copyService != null) {
                copyServices.put(index, copyService);
            }
            linkIds.add(cluster.startRequest(index == 0 ? "mallory" : "ada", createTarget(service, index, "fixed")));
            cluster.drain();
            if (copyServices.containsKey(index - 1)) {
                cluster.startRequest("ada", createTarget(copyServices.get(index - 1), index, "command"));
                cluster.drain();
                // The next link must follow it despite the skew of the shards' clocks.
                cluster.nowMillis += 1_000;
            }
        }

        private String drawService() {
            return "s" + random.nextInt(3);
        }

        private static CallTarget createTarget(String service, int index, String handler) {
            return ReplayEngineTestBase.createTarget(service, Integer.toString(index), handler);
        }

        TestRepair createReplay() {
            return repairs.createRepair(
                    random.split(),
                    RepairKind.REPLAY,
                    0,
                    new Selector("mallory", 0, cluster.nowMillis++, null, null),
                    EngineLimits.create(1 << 24));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void chainWithinOneGroupNeedsFewDecisions(int groupCount) {
        Chain chain = new Chain(1, groupCount);
        chain.addLinks(500, 0, 0);
        TestRepair repair = chain.createReplay();

        repair.commit();

        assertThat(chain.linkIds)
                .extracting(id -> Objects.requireNonNull(repair.findRemoval(id)).pass())
                .isEqualTo(IntStream.range(0, 500).boxed().toList());
        assertThat(repair.getDecisionCount()).isLessThan(20);
    }

    @Test
    @ExpectedFailure(message = "the decisions of the coordinator")
    void chainAcrossGroupsNeedsFewDecisions() {
        Chain chain = new Chain(1, 3);
        chain.addLinks(60, 100, 0);
        TestRepair repair = chain.createReplay();

        repair.commit();

        assertThat(repair.getDecisionCount())
                .as("the decisions of the coordinator")
                .isLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9})
    void localPassesAreTakenBackIfAnotherGroupEndsTheChain(int linkCount) {
        Chain chain = new Chain(1, 2);
        chain.addLinks(linkCount, 0, 0);
        chain.addLink("s0", "s1");
        chain.addLinks(5, 0, 0);
        TestRepair repair = chain.createReplay();

        chain.repairs.commit(repair);

        assertThat(chain.linkIds).filteredOn(repair::isMember).hasSize(linkCount + 2);
        chain.repairs.assertNoViolation();
    }

    @Test
    void passesAreThoseOfTheOracleWhereverTheChainLeavesItsGroup() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Chain chain = new Chain(seed, 2 + seed % 2);
            int switchPercent = chain.random.nextInt(2) * 10;
            int refillPercent = chain.random.nextInt(20);
            chain.addLinks(15, switchPercent, refillPercent);
            TestRepair repair = chain.createReplay();
            if (seed % 5 == 0) {
                repair.faults = new EngineFaults(chain.random.split(), chain.cluster.histories.size());
            }
            for (int count = chain.random.nextInt(3); count > 0; count--) {
                chain.cluster.nowMillis += 3_000;
                repair.runRound(chain.cluster.getKnownOrder());
                chain.addLinks(5, switchPercent, refillPercent);
            }

            chain.repairs.commit(repair);

            chain.repairs.assertNoViolation();
        }
    }
}
