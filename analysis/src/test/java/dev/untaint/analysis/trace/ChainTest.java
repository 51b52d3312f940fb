package dev.untaint.analysis.trace;

import static dev.untaint.analysis.trace.TestCluster.ATTACKER;
import static dev.untaint.analysis.trace.TestCluster.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.spill.MemoryBudget;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In each chain, a request reads a field in one group, and writes one in the next. */
class ChainTest {
    private static final int GROUP_COUNT = 3;
    private static final int LINK_COUNT = 600;

    private final TestCluster cluster = new TestCluster(GROUP_COUNT, GROUP_COUNT);

    @ParameterizedTest
    @ValueSource(ints = {1, LINK_COUNT + 1})
    void longChainTakesFewExchanges(int keyCount) {
        runChain(keyCount);
        TestRun run = createRun(Long.MAX_VALUE);

        assertThat(countExchanges(run)).isLessThan(10);
        assertThat(run.getMemberIds()).hasSize(LINK_COUNT + 1);
        cluster.commit(run);
        OracleCheck.assertVerified(cluster);
    }

    @Test
    void smallBudgetOnlyCostsExchanges() {
        runChain(1);
        TestRun run = createRun(600_000);

        assertThat(countExchanges(run)).isGreaterThan(LINK_COUNT / GROUP_COUNT / 2);
        assertThat(run.getMemberIds()).hasSize(LINK_COUNT + 1);
    }

    @Test
    void readerOfARestoredValueStays() {
        cluster.runRequest(USER, 1, "flag", step -> step.set("f", 0));
        runChain(1);
        runMember(1, "flag", step -> step.set("f", 7));
        runMember(1, "flag", step -> step.set("f", 0));

        assertReaderStays(step -> step.get("f"));
    }

    @Test
    void readerOfAValueThatSurvivingAddsAlsoYieldStays() {
        runChain(1);
        runMember(1, "flag", step -> step.add("f", 1));
        cluster.runRequest(USER, 1, "flag", step -> step.add("f", 2));
        runMember(1, "flag", step -> step.set("f", 2));

        assertReaderStays(step -> step.get("f"));
    }

    @Test
    void readerOfItsOwnWriteStays() {
        runChain(1);
        runMember(1, "flag", step -> step.set("f", 7));

        assertReaderStays(step -> {
            step.get("f");
            var staleGet = step.ops.removeLast();
            step.set("f", 8).ops.add(staleGet);
        });
    }

    @Test
    void readerOfAnotherFieldOfTheSameStepStays() {
        cluster.runRequest(USER, 1, "flag", step -> step.set("f", 0));
        runChain(1);
        runMember(1, "flag", step -> step.set("f", 0).set("other", 1));

        assertReaderStays(step -> step.get("f"));
    }

    @Test
    void markedReaderKeepsItsCauseInAllGroups() {
        runChain(1);
        RequestInfo marked = cluster.runRequest(ATTACKER, 0, "link-0", step -> step.get("f"));
        TestRun run = createRun(Long.MAX_VALUE).runRound();

        for (int group = 0; group < GROUP_COUNT; group++) {
            MemberBatch members = run.getMembers(group);
            assertThat(members.getCause(members.indexOf(marked.id()))).isEqualTo(MemberBatch.MARKED);
        }
    }

    @Test
    void randomChainsMatchTheOracle() {
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            TestCluster randomCluster = new TestCluster(GROUP_COUNT, GROUP_COUNT);
            int valueCount = 2 << random.nextInt(8);
            for (int repairCount = 2; repairCount > 0; repairCount--) {
                runRandomLinks(randomCluster, random, valueCount, 100);
                TestRun run = TestRun.create(
                        randomCluster, randomCluster.selectPrincipal(ATTACKER), TestBackground.SEQUENTIAL);
                for (int call = random.nextInt(60); call > 0; call--) {
                    run.advanceRandomly(random);
                    runRandomLinks(randomCluster, random, valueCount, 1);
                }
                randomCluster.commit(run.runRound());
                runRandomLinks(randomCluster, random, valueCount, 5);
                randomCluster.compensateKeys(Integer.MAX_VALUE);
            }
            OracleCheck.assertVerified(randomCluster);
        }
    }

    private static void runRandomLinks(TestCluster target, Random random, int valueCount, int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            RequestInfo request = target.createRequest(random.nextInt(40) == 0 ? ATTACKER : USER);
            for (int stepCount = 2 + random.nextInt(3); stepCount > 0; stepCount--) {
                target.runStep(request, random.nextInt(GROUP_COUNT), "key", step -> {
                    do {
                        String field = "f" + random.nextInt(6);
                        int choice = random.nextInt(100);
                        if (choice == 0) {
                            step.add(field, random.nextInt(valueCount));
                        } else if (choice < 65) {
                            step.set(field, random.nextInt(valueCount));
                        } else {
                            step.get(field);
                        }
                    } while (random.nextInt(4) == 0);
                });
            }
        }
    }

    private void runChain(int keyCount) {
        cluster.runRequest(ATTACKER, 0, "link-0", step -> step.set("f", 0));
        for (int link = 1; link <= LINK_COUNT; link++) {
            RequestInfo request = cluster.createRequest(USER);
            long value = link;
            cluster.runStep(request, (link - 1) % GROUP_COUNT, "link-" + (link - 1) % keyCount, step -> step.get("f"));
            cluster.runStep(request, link % GROUP_COUNT, "link-" + link % keyCount, step -> step.set("f", value));
        }
    }

    /** Runs a request that reads the last link of a chain on one key. */
    private void runMember(int shardId, String key, Consumer<StepBuilder> body) {
        RequestInfo request = cluster.runRequest(USER, LINK_COUNT % GROUP_COUNT, "link-0", step -> step.get("f"));
        cluster.runStep(request, shardId, key, body);
    }

    private void assertReaderStays(Consumer<StepBuilder> body) {
        RequestInfo reader = cluster.runRequest(USER, 1, "flag", body);
        TestRun run = createRun(Long.MAX_VALUE);

        assertThat(countExchanges(run)).isLessThan(10);
        assertThat(run.getMemberIds()).hasSizeGreaterThan(LINK_COUNT + 1).doesNotContain(reader.id());
    }

    private TestRun createRun(long budgetBytes) {
        return TestRun.createLimited(
                cluster,
                cluster.selectPrincipal(ATTACKER),
                TestBackground.SEQUENTIAL,
                0,
                Long.MAX_VALUE,
                new MemoryBudget(budgetBytes, new TestDisk(Long.MAX_VALUE)::createFile));
    }

    private static int countExchanges(TestRun run) {
        run.groups.forEach(group -> group.endOffset = group.history.getEndOffset());
        int count = 0;
        do {
            run.groups.forEach(TestRun.Group::advanceWithInbox);
            count++;
        } while (!run.groups.stream().allMatch(TestRun.Group::isSettled));
        return count;
    }
}
