package dev.untaint.analysis.trace;

import static dev.untaint.analysis.trace.TestCluster.ATTACKER;
import static dev.untaint.analysis.trace.TestCluster.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.shard.repair.CleanValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The field is a list that exceeds the size of one evaluation's values. Its operation drops a prefix, and adds a byte.
 */
class LargeValueEvaluationTest {
    private static final int LIST_BYTES = 300_000;

    private final TestCluster cluster = new TestCluster(1, 2);
    private final List<Long> expectedIds = new ArrayList<>();
    private int operationCount;

    @Test
    void readersOfADifferentListShareEvaluations() {
        runRequest(USER, step -> step.put("list", new Value.Bytes(new byte[LIST_BYTES])));
        expectedIds.add(runRequest(ATTACKER, step -> step.put("list", new Value.Bytes(new byte[1]))));
        for (int index = 0; index < 200; index++) {
            appendByte(0);
            runRequest(USER, step -> step.atLeast("list", 1));
            expectedIds.add(runRequest(USER, step -> step.get("list")));
        }

        TestRun run = traceAttacker();

        assertThat(run.getMemberIds())
                .containsExactly(expectedIds.stream().mapToLong(Long::longValue).toArray());
        assertThat(run.evaluationCount).isLessThan(50);
    }

    @Test
    void derivedReadsAreEvaluatedOnTheListAndNotOnItsChecksum() {
        runRequest(USER, step -> step.put("list", new Value.Bytes(new byte[LIST_BYTES])));
        long attackId = runRequest(ATTACKER, step -> step.put("list", new Value.Bytes(new byte[2 * LIST_BYTES])));
        for (int index = 0; index < 10; index++) {
            appendByte(0);
            runFailedStep(0);
        }
        // The operation throws on the clean list, which is shorter.
        long readerId = runFailedStep(2 * LIST_BYTES);

        assertThat(traceAttacker().getMemberIds()).containsExactly(attackId, readerId);
    }

    @Test
    void liveDerivedReadsAreEvaluatedOnce() {
        createTruncatedList("key");
        TestRun run = traceAttacker();

        for (int round = 0; round < 50; round++) {
            runFailedStep(0);
            run.runRound();
        }

        assertThat(run.getMemberIds()).hasSize(1);
        assertThat(operationCount).isEqualTo(50);
    }

    @Test
    void derivedReadsOfOneListFitASmallBudget() {
        createTruncatedList("key");
        for (int index = 0; index < 200; index++) {
            runFailedStep(0);
        }

        TestRun run = traceAttacker(new MemoryBudget(30L * LIST_BYTES));

        assertThat(run.groups.getFirst().output.refusal()).isEmpty();
        assertThat(run.getMemberIds()).hasSize(1);
    }

    @Test
    void liveReadersDoNotRepeatEarlierOperations() {
        runRequest(USER, step -> step.put("list", new Value.Bytes(new byte[LIST_BYTES])));
        runRequest(ATTACKER, step -> step.put("list", new Value.Bytes(new byte[1])));
        TestRun run = traceAttacker();

        for (int round = 0; round < 100; round++) {
            appendByte(0);
            runRequest(USER, step -> step.get("list"));
            run.runRound();
        }

        assertThat(run.getMemberIds()).hasSize(101);
        assertThat(operationCount).isLessThan(200);
    }

    /** A repair can keep up with a busy field only if it executes operations no more often than live traffic does. */
    @Test
    void executesEachSurvivingOperationOnce() {
        runRequest(USER, step -> step.put("list", new Value.Bytes(new byte[LIST_BYTES])));
        runRequest(ATTACKER, step -> step.put("list", new Value.Bytes(new byte[1])));
        for (int index = 0; index < 10; index++) {
            appendByte(0);
            runRequest(USER, step -> step.get("list"));
        }

        TestRun run = traceAttacker();

        assertThat(operationCount + run.getFeed(0).operationCount)
                .as("executions by the trace and by staging")
                .isLessThanOrEqualTo(10);
    }

    @Test
    void executesEachOperationOnceInRoundsOfSeveralReaders() {
        runRequest(USER, step -> step.put("list", new Value.Bytes(new byte[LIST_BYTES])));
        runRequest(ATTACKER, step -> step.put("list", new Value.Bytes(new byte[1])));
        TestRun run = traceAttacker();
        for (int round = 0; round < 40; round++) {
            for (int index = 0; index < 4; index++) {
                runRequest(USER, step -> step.get("list"));
                appendByte(0);
            }
            run.runRound();
        }

        // Only an operation that ends a block has no reader in that block.
        assertThat(operationCount + run.getFeed(0).operationCount).isBetween(160, 175);
        assertThat(run.getFeed(0).getCompensations())
                .singleElement()
                .satisfies(compensation -> assertThat(CleanValues.evaluate(new ListService(), compensation)
                                .base())
                        .isEqualTo(new Value.Bytes(new byte[LIST_BYTES + 160])));
    }

    @Test
    void readersSurviveOnceTheListIsEqualAgain() {
        byte[] forged = new byte[LIST_BYTES];
        forged[2] = 1;
        runRequest(USER, step -> step.put("list", new Value.Bytes(new byte[LIST_BYTES])));
        expectedIds.add(runRequest(ATTACKER, step -> step.put("list", new Value.Bytes(forged))));
        for (int index = 0; index < 6; index++) {
            appendByte(1);
            long readerId = runRequest(USER, step -> step.get("list"));
            if (index < 2) {
                expectedIds.add(readerId);
            }
        }

        assertThat(traceAttacker().getMemberIds())
                .containsExactly(expectedIds.stream().mapToLong(Long::longValue).toArray());
    }

    @Test
    void budgetCountsAndEvictsTheEvaluatedValuesOfBlocks() {
        createTruncatedList("key");
        for (int index = 0; index < 40; index++) {
            appendByte(0);
            for (int reader = 0; reader < 31; reader++) {
                runRequest(USER, step -> step.get("list"));
            }
        }
        TestRun run = traceAttacker();
        Tracer tracer = run.groups.getFirst().tracer;
        long previousBytes = tracer.getAllocatedBytes();

        tracer.partitions.evictEvents();

        assertThat(previousBytes - tracer.getAllocatedBytes()).isGreaterThan(20L * LIST_BYTES);
        appendByte(0);
        runRequest(USER, step -> step.get("list"));
        operationCount = 0;
        run.runRound();
        assertThat(operationCount).as("executions after the eviction").isLessThanOrEqualTo(2);
    }

    @Test
    void tracesManyListsWithABudgetOfFiveValuesEach() {
        List<String> keys =
                IntStream.range(0, 20).mapToObj(index -> "key" + index).toList();
        keys.forEach(this::createTruncatedList);
        for (int round = 0; round < 8; round++) {
            for (String key : keys) {
                cluster.runRequest(
                        USER,
                        0,
                        key,
                        step -> step.apply("list", new Value.Int(0), LargeValueEvaluationTest::shiftList));
                cluster.runRequest(USER, 0, key, step -> step.get("list"));
            }
        }

        TestRun run = traceAttacker(new MemoryBudget(5L * LIST_BYTES * keys.size()));

        assertThat(run.groups.getFirst().output.refusal()).isEmpty();
        assertThat(run.getMemberIds()).hasSize(9 * keys.size());
        assertThat(run.getFeed(0).getCompensations())
                .hasSize(keys.size())
                .allSatisfy(compensation -> assertThat(CleanValues.evaluate(new ListService(), compensation)
                                .base())
                        .isEqualTo(new Value.Bytes(new byte[LIST_BYTES + 8])));
    }

    private void createTruncatedList(String key) {
        cluster.runRequest(USER, 0, key, step -> step.put("list", new Value.Bytes(new byte[LIST_BYTES])));
        cluster.runRequest(ATTACKER, 0, key, step -> step.put("list", new Value.Bytes(new byte[1])));
    }

    private void appendByte(int droppedCount) {
        runRequest(USER, step -> step.apply("list", new Value.Int(droppedCount), LargeValueEvaluationTest::shiftList));
    }

    private long runFailedStep(int droppedCount) {
        var update = new Op.DiscardedUpdate(
                "mix", new Value.Int(droppedCount), List.of(new Op.AtLeast("list", 1, false)), null);
        return runRequest(USER, step -> step.ops.add(new Op.DerivedRead("list", 0, List.of(update))));
    }

    private static Value shiftList(Value current, Value droppedCount) {
        byte[] list = ((Value.Bytes) current).value();
        return new Value.Bytes(Arrays.copyOfRange(list, (int) ((Value.Int) droppedCount).value(), list.length + 1));
    }

    private long runRequest(String principal, Consumer<StepBuilder> body) {
        return cluster.runRequest(principal, 0, "key", body).id();
    }

    private TestRun traceAttacker() {
        return traceAttacker(new MemoryBudget(Long.MAX_VALUE));
    }

    private TestRun traceAttacker(MemoryBudget budget) {
        TestRun run = TestRun.createLimited(
                cluster, cluster.selectPrincipal(ATTACKER), TestBackground.SEQUENTIAL, 0, Long.MAX_VALUE, budget);
        run.evaluator = evaluation ->
                CleanValues.evaluateAll(new ListService(), List.of(evaluation)).getFirst();
        return run.runRound();
    }

    private final class ListService implements ServiceCode {
        @Override
        public boolean hasOperation(String name) {
            return true;
        }

        @Override
        public Value applyOperation(String name, Value current, Value argument) {
            operationCount++;
            return shiftList(current, argument);
        }

        @Override
        public HandlerInfo findHandler(String name) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Execution createExecution(Invocation invocation) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void executeEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean hasCompensator(String type) {
            return false;
        }

        @Override
        public void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
            throw new UnsupportedOperationException();
        }
    }
}
