package dev.untaint.analysis.trace;

import static dev.untaint.analysis.trace.TestCluster.ATTACKER;
import static dev.untaint.analysis.trace.TestCluster.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.trace.closure.TraceOutput;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Small histories with exactly one right closure, and the behaviour of feeds and refusals. */
class TracerTest {
    private final TestCluster cluster = new TestCluster(1, 2);

    private RequestInfo runAttack(Consumer<StepBuilder> body) {
        return cluster.runRequest(ATTACKER, 0, "key", body);
    }

    private RequestInfo runUser(Consumer<StepBuilder> body) {
        return cluster.runRequest(USER, 0, "key", body);
    }

    private TestRun traceLimited(Selector selector, long coveredFromMillis, long maxMembers, long maxBytes) {
        return TestRun.createLimited(
                        cluster,
                        selector,
                        TestBackground.SEQUENTIAL,
                        coveredFromMillis,
                        maxMembers,
                        new MemoryBudget(maxBytes))
                .runRound();
    }

    @Test
    void onlyDifferingObservationsJoin() {
        runUser(step -> step.set("balance", 10).set("name", 1));
        RequestInfo attack = runAttack(step -> step.add("balance", 100).set("name", 1));
        runUser(step ->
                step.atLeast("balance", 5).add("balance", -5).get("name").get("other"));
        RequestInfo spender = runUser(step -> step.atLeast("balance", 50).add("balance", -50));
        runUser(step -> step.add("balance", 1));
        TestRun run = TestRun.traceAttacker(cluster);
        assertThat(run.getMemberIds()).containsExactly(attack.id(), spender.id());
        assertThat(run.getMembers(0).causes()).containsExactly(MemberBatch.MARKED, attack.id());
        assertThat(run.getFeed(0).getCompensations())
                .containsExactly(new FeedItem.Compensation("key", "balance", 5, new Value.Int(6), List.of()));
        assertThat(run.getOutput().firstOffset()).isEqualTo(1);
    }

    @Test
    void stepThatReadsItsOwnWriteSurvives() {
        RequestInfo attack = runAttack(step -> step.set("rate", 9));
        runUser(step -> step.set("rate", 2).get("rate").getAll());
        TestRun run = TestRun.traceAttacker(cluster);
        assertThat(run.getMemberIds()).containsExactly(attack.id());
        assertThat(run.getOutput().shardsWithWork()).isEmpty();
    }

    @Test
    void addThatWouldNotApplyJoins() {
        runUser(step -> step.set("large", Long.MAX_VALUE).put("text", new Value.Bytes(new byte[1])));
        runAttack(step -> step.set("large", 0).set("text", 0));
        runUser(step -> step.add("large", -1));
        RequestInfo overflow = runUser(step -> step.add("large", 2));
        RequestInfo wrongType = runUser(step -> step.add("text", 1));
        assertThat(TestRun.traceAttacker(cluster).getMemberIds()).hasSize(3).endsWith(overflow.id(), wrongType.id());
    }

    @Test
    void writesThatCancelOutInTimeOrderTaintNoLaterReader() {
        RequestInfo attack = runAttack(step -> step.add("stock", 5).set("order", 1));
        RequestInfo refund = cluster.createRequest(USER);
        cluster.runStep(refund, 0, "key", step -> step.get("order"));
        cluster.runStep(refund, 0, "key", step -> step.add("stock", -5));
        runUser(step -> step.add("stock", 1));
        runUser(step -> step.get("stock"));
        assertThat(TestRun.traceAttacker(cluster).getMemberIds()).containsExactly(attack.id(), refund.id());
    }

    @Test
    void undeliveredChildIsMarkedWithoutItsSender() {
        List<RequestInfo> children = new ArrayList<>();
        runAttack(step -> children.add(step.set("field", 1).send()));
        long childId = children.getFirst().id();
        for (Selector selector : List.of(
                new Selector(ATTACKER, Ids.getTimeMillis(childId), Long.MAX_VALUE, null, null),
                new Selector(null, 0, Long.MAX_VALUE, new long[] {childId, cluster.createId()}, null))) {
            TestRun run =
                    TestRun.create(cluster, selector, TestBackground.SEQUENTIAL).runRound();
            assertThat(run.getMemberIds()).containsExactly(childId);
            List<Finding> findings = selector.requestIds() == null
                    ? List.of(new Finding(Finding.Kind.MARKED_CHILDREN, "service0/handler", 1))
                    : List.of();
            assertThat(run.getOutput().counts()).isEqualTo(new TraceCounts(1, 1, 0, 0, null, findings));
        }
    }

    @Test
    void feedCoalescesChangesAndWithdrawsCleanField() {
        runAttack(step -> step.add("counter", 7));
        TestRun run = TestRun.traceAttacker(cluster);
        run.feedsEnabled = false;
        for (int round = 0; round < 100; round++) {
            runUser(step -> step.add("counter", 1));
            assertThat(run.runRound().getOutput().unsentFeeds()).containsExactly(0);
        }
        run.feedsEnabled = true;
        assertThat(run.settle().findCleanValue(0, "key", "counter")).isEqualTo(new Value.Int(100));
        assertThat(run.getFeed(0).itemCount).isEqualTo(2);
        runUser(step -> step.set("counter", 3));
        assertThat(run.runRound().getFeed(0).getCompensations()).isEmpty();
    }

    @Test
    void eachOperationAfterThatOfAMemberIsReadOnce() {
        int operationCount = 5_000;
        runAttack(step -> step.apply("list", 1));
        IntStream.range(0, operationCount).forEach(index -> runUser(step -> step.apply("list", index)));

        TestRun run = TestRun.traceAttacker(cluster);

        assertThat(run.getFeed(0).operationCount).isEqualTo(operationCount);
        assertThat(run.accessCount).hasValueLessThan(operationCount + 100);
    }

    @Test
    void longListOfOperationsIsSentOnceAndInParts() {
        runAttack(step -> step.apply("list", 1));
        TestRun run = TestRun.traceAttacker(cluster);
        for (int round = 0; round < 10; round++) {
            IntStream.range(0, 3_000).forEach(index -> runUser(step -> step.apply("list", index)));
            run.runRound();
        }
        assertThat(run.getFeed(0).operationCount).isEqualTo(30_000);
        assertThat(run.getFeed(0).itemCount).isGreaterThan(20);
        cluster.commit(run);
        OracleCheck.assertVerified(cluster);
    }

    @Test
    void lateMembersOfAHotFieldResendOnlyItsLastOperations() {
        runAttack(step -> step.apply("list", 1).set("fee", 99));
        RequestInfo earlyReader = cluster.createRequest(USER);
        for (int index = 0; index < 60_000; index++) {
            long argument = index;
            cluster.runStep(
                    index == 20_000 ? earlyReader : cluster.createRequest(USER),
                    0,
                    "key",
                    step -> step.apply("list", argument));
        }
        TestRun run = TestRun.traceAttacker(cluster);
        for (int round = 0; round < 10; round++) {
            RequestInfo buyer = runUser(step -> step.apply("list", 2));
            runUser(step -> step.apply("list", 3));
            run.runRound();
            int operationCount = run.getFeed(0).operationCount;
            int evaluationCount = run.evaluationCount;
            cluster.runStep(buyer, 0, "key", step -> step.get("fee"));
            run.runRound();
            assertThat(run.getFeed(0).operationCount - operationCount).isLessThan(10_000);
            assertThat(run.evaluationCount - evaluationCount).isLessThanOrEqualTo(round == 0 ? 20 : 0);
        }
        cluster.runStep(earlyReader, 0, "key", step -> step.get("fee"));
        cluster.commit(run.runRound());
        OracleCheck.assertVerified(cluster);
    }

    @Test
    void feedHasTheOrderOfSetsThatEachOperationHad() {
        runAttack(step -> step.set("field", 1));
        runUser(step -> step.apply("field", 1).apply("field", 2));

        assertThat(TestRun.traceAttacker(cluster)
                        .getFeed(0)
                        .getCompensations()
                        .getFirst()
                        .operations())
                .extracting("usesStoredOrder")
                .containsExactly(false, true);
    }

    @Test
    void listsEachFieldThatRepeatsAnOperationOnLegacyJson() {
        Value legacy = new Value.Bytes("{\"seats\":[]}".getBytes(StandardCharsets.UTF_8));
        Value canonical = new Value.Bytes("{\"seats\":[]} ".getBytes(StandardCharsets.UTF_8));
        Value zero = new Value.Int(0);
        runUser(step -> step.apply("earlier", zero, (_, _) -> legacy));
        runAttack(step -> {
            Stream.of("result", "argument", "canonical", "earlier").forEach(field -> step.set(field, 1));
            step.apply("removed", zero, (_, _) -> legacy);
        });
        runUser(step -> step.apply("result", zero, (_, _) -> legacy)
                .apply("result", zero, (_, _) -> legacy)
                .apply("argument", legacy, (_, _) -> zero)
                .apply("canonical", zero, (_, _) -> canonical)
                .apply("untainted", zero, (_, _) -> legacy));

        TraceCounts counts = TestRun.traceAttacker(cluster).getOutput().counts();

        assertThat(counts.findings())
                .containsExactly(
                        new Finding(Finding.Kind.LEGACY_OPERATIONS, "service0/argument", 1),
                        new Finding(Finding.Kind.LEGACY_OPERATIONS, "service0/result", 1));
        assertThat(Confirmation.listRequired(counts)).containsExactly(Confirmation.ALLOW_LEGACY_OPERATIONS);
    }

    @Test
    void newOperationOnTextInBracesIsNoLegacyJson() {
        Value text = new Value.Bytes("{text}".getBytes(StandardCharsets.UTF_8));

        assertThat(Op.Apply.createNew("field", text, "append", text, text, List.of())
                        .hasLegacyJson())
                .isFalse();
    }

    @Test
    void addsAfterASurvivingOperationAreKept() {
        runUser(step -> step.set("field", 1));
        RequestInfo attack = runAttack(step -> step.add("field", 1));
        runUser(step -> step.add("field", 2).apply("field", 0).add("field", 10));
        IntStream.range(0, 500).forEach(_ -> runUser(step -> step.add("field", 1)));
        TestRun run = TestRun.traceAttacker(cluster);
        assertThat(run.getMemberIds()).containsExactly(attack.id());
        assertThat(run.findCleanValue(0, "key", "field")).isEqualTo(new Value.Int(514));
    }

    @Test
    void onlyReadersOfADifferentResultOfAnOperationJoin() {
        runUser(step -> step.set("equal", 1).set("different", 1));
        RequestInfo attack = runAttack(step -> step.set("equal", 6).set("different", 2));
        // More operations than one request has.
        IntStream.range(0, 10_000).forEach(_ -> runUser(step -> step.apply("equal", 1)));
        runUser(step -> step.get("equal"));
        runUser(step -> step.apply("equal", 2).get("equal"));
        runUser(step -> step.apply("different", 0).atLeast("different", 1));
        RequestInfo reader = runUser(step -> step.get("different"));
        runUser(step -> step.set("different", 0));
        runUser(StepBuilder::getAll);
        TestRun run = TestRun.traceAttacker(cluster);
        assertThat(run.getMemberIds()).containsExactly(attack.id(), reader.id());
        assertThat(run.evaluationCount).isLessThan(20);
    }

    @Test
    void addsStayBehindAnOperationThatAnEarlierRepairKept() {
        runUser(step -> step.set("field", 1));
        RequestInfo first = runAttack(step -> step.add("field", 1));
        RequestInfo second = runUser(step -> step.add("field", 0));
        RequestInfo third = runUser(step -> step.add("field", 0));
        runUser(step -> step.apply("field", 0));
        runUser(step -> step.add("field", 1));
        List.of(first, second, third).forEach(this::repairOnly);
        OracleCheck.assertVerified(cluster);
    }

    @Test
    void addThatTwoRepairsKeptStaysBehindAnOperation() {
        runUser(step -> step.set("field", 1));
        RequestInfo first = runAttack(step -> step.add("field", 1));
        RequestInfo second = runUser(step -> step.add("field", 0));
        runUser(step -> step.apply("field", 0));
        repairOnly(first);
        runUser(step -> step.add("field", 1));
        RequestInfo third = runUser(step -> step.add("field", 5));
        repairOnly(second);
        assertThat(repairOnly(third).findCleanValue(0, "key", "field")).isEqualTo(new Value.Int(4));
        OracleCheck.assertVerified(cluster);
    }

    private TestRun repairOnly(RequestInfo request) {
        var selector = new Selector(null, 0, Long.MAX_VALUE, new long[] {request.id()}, null);
        TestRun run =
                TestRun.create(cluster, selector, TestBackground.SEQUENTIAL).runRound();
        assertThat(run.getMemberIds()).containsExactly(request.id());
        cluster.commit(run);
        cluster.compensateKeys(Integer.MAX_VALUE);
        return run;
    }

    @Test
    void restartedFeedOmitsResolvedEffects() {
        LongArrayList effectIds = new LongArrayList();
        RequestInfo attack = runAttack(step -> effectIds.addAll(LongArrayList.of(step.emit(), step.emit())));
        TestRun run = TestRun.traceAttacker(cluster);
        cluster.commit(run);
        cluster.append(
                0,
                new StreamRecord.EffectResolved(
                        1, effectIds.getLong(0), attack.id(), "email", new byte[0], EffectStatus.CANCELLED));
        run.groups.getFirst().repairEndOffset = cluster.histories.getFirst().getEndOffset();
        run.restartFeed(0);
        assertThat(run.settle().getFeed(0).effects).isEqualTo(Map.of(effectIds.getLong(1), attack.id()));
    }

    @Test
    void compensationFollowsKeyToAnotherShard() {
        Topology topology =
                new Topology(1, List.of(new ShardInfo(0, "ledger", 0, 0), new ShardInfo(1, "ledger", 1, 0)));
        TestCluster moved = new TestCluster(topology);
        moved.runRequest(ATTACKER, 0, "key", step -> step.add("balance", 7));
        TestRun run = TestRun.traceAttacker(moved);
        moved.getFields(1, "key").putAll(moved.getFields(0, "key"));
        moved.runRequest(USER, 1, "key", step -> step.add("balance", 1));
        assertThat(run.runRound().getFeed(0).getCompensations()).isEmpty();
        assertThat(run.findCleanValue(1, "key", "balance")).isEqualTo(new Value.Int(1));
    }

    @Test
    void selectorBeforeRetentionIsRefusedWithTheCoveredTime() {
        RequestInfo old = runAttack(step -> step.set("field", 1));
        long coveredMillis = Instant.parse("2026-02-03T04:05:06Z").toEpochMilli();
        cluster.timeMillis = coveredMillis;
        RequestInfo recent = runAttack(step -> step.set("field", 2));
        assertThat(traceLimited(cluster.selectPrincipal(ATTACKER), coveredMillis, 10, Long.MAX_VALUE)
                        .getOutput()
                        .refusal())
                .contains("retention", "2026-02-03T04:05:06Z");
        Selector oldSelector = new Selector(null, 0, Long.MAX_VALUE, new long[] {old.id()}, null);
        assertThat(traceLimited(oldSelector, coveredMillis, 10, Long.MAX_VALUE)
                        .getOutput()
                        .provisionalRefusal())
                .contains("the selector names", "retention", "2026-02-03T04:05:06Z");
        for (Selector selector : List.of(
                new Selector(ATTACKER, coveredMillis, Long.MAX_VALUE, null, null),
                new Selector(null, 0, Long.MAX_VALUE, new long[] {recent.id()}, null))) {
            TestRun run = traceLimited(selector, coveredMillis, 10, Long.MAX_VALUE);
            assertThat(run.getOutput().refusal() + run.getOutput().provisionalRefusal())
                    .isEmpty();
            assertThat(run.getMemberIds()).containsExactly(recent.id());
        }
    }

    @Test
    void memberBeforeRetentionIsRefusedById() {
        RequestInfo old = cluster.createRequest(USER);
        long coveredMillis = ++cluster.timeMillis;
        runAttack(step -> step.set("field", 1));
        cluster.runStep(old, 0, "key", step -> step.get("field"));
        Selector selector = new Selector(ATTACKER, coveredMillis, Long.MAX_VALUE, null, null);
        assertThat(traceLimited(selector, coveredMillis, 10, Long.MAX_VALUE)
                        .getOutput()
                        .provisionalRefusal())
                .contains(
                        Ids.formatRequestId(old.id()),
                        Instant.ofEpochMilli(coveredMillis).toString());
    }

    @Test
    void closurePastItsLimitsIsRefused() {
        IntStream.range(0, 100)
                .forEach(index -> runAttack(step -> step.put("field" + index, new Value.Bytes(new byte[1]))));
        Selector selector = cluster.selectPrincipal(ATTACKER);
        assertThat(traceLimited(selector, 0, 100, Long.MAX_VALUE).getOutput().idle())
                .isTrue();
        assertThat(traceLimited(selector, 0, 99, Long.MAX_VALUE).getOutput().refusal())
                .contains("maximum closure size of 99");
        TraceOutput output = traceLimited(selector, 0, 100, 8_000).getOutput();
        assertThat(output.refusal()).contains("memory budget");
        assertThat(output.idle()).isFalse();
    }

    @Test
    void tracersAndPreviewsShareOneMemoryBudget() {
        IntStream.range(0, 100)
                .forEach(index -> cluster.runRequest(ATTACKER, 0, "key" + index, step -> step.set("field", 1)));
        TestRun unlimited = TestRun.traceAttacker(cluster);
        MemoryBudget budget =
                new MemoryBudget(unlimited.groups.getFirst().tracer.getAllocatedBytes() * 3 / 2);
        Supplier<TraceOutput> trace = () -> TestRun.createLimited(
                        cluster, cluster.selectPrincipal(ATTACKER), TestBackground.SEQUENTIAL, 0, 100, budget)
                .runRound()
                .getOutput();

        try (ReportMemory memory = new ReportMemory(budget)) {
            assertThat(TestRun.previewFields(unlimited.createScan(0, memory))).hasSize(100);
            assertThat(trace.get().refusal()).contains("memory budget", "other plans");
        }
        assertThat(trace.get().idle()).isTrue();
        assertThatThrownBy(() -> TestRun.previewFields(unlimited.createScan(0, new ReportMemory(budget))))
                .isInstanceOf(MemoryBudgetException.class)
                .hasMessageContaining("other plans");
    }

    @Test
    void largeValuesExceedTheMemoryBudgetByLittle() {
        Value large = new Value.Bytes(new byte[64 << 10]);
        IntStream.range(0, 1_000).forEach(index -> {
            runUser(step -> step.put("document" + index, large));
            runAttack(step -> step.set("document" + index, 1));
        });
        TestRun run = traceLimited(cluster.selectPrincipal(ATTACKER), 0, Long.MAX_VALUE, 1 << 20);
        assertThat(run.getOutput().refusal()).contains("memory budget");
        assertThat(run.groups.getFirst().tracer.getAllocatedBytes()).isLessThan(16 << 20);
    }

    @Test
    void largeEffectsExceedTheMemoryBudgetByLittleAndAllReachTheFeed() {
        byte[] payload = new byte[64 << 10];
        Map<Long, Long> expectedEffects = new HashMap<>();
        for (int index = 0; index < 500; index++) {
            LongArrayList effectIds = new LongArrayList();
            RequestInfo attack = runAttack(step -> effectIds.addAll(LongArrayList.of(step.emit(payload), step.emit())));
            effectIds.longStream().forEach(effectId -> expectedEffects.put(effectId, attack.id()));
        }

        TestRun limited = traceLimited(cluster.selectPrincipal(ATTACKER), 0, Long.MAX_VALUE, 4 << 20);
        assertThat(limited.getOutput().refusal()).contains("memory budget");
        assertThat(limited.groups.getFirst().tracer.getAllocatedBytes()).isLessThan(12 << 20);

        TestRun unlimited = TestRun.traceAttacker(cluster);
        assertThat(unlimited.getOutput().counts().effects()).isEqualTo(expectedEffects.size());
        assertThat(unlimited.getFeed(0).effects).isEqualTo(expectedEffects);
    }

    @Test
    void timelineBeyondTheMemoryBudgetIsEvicted() {
        int addCount = 200_000;
        runAttack(step -> step.set("total", 5));
        IntStream.range(0, addCount).forEach(_ -> runUser(step -> step.add("total", 1)));
        TestRun run = traceLimited(cluster.selectPrincipal(ATTACKER), 0, Long.MAX_VALUE, addCount * 16L);
        assertThat(run.getOutput().refusal()).isEmpty();
        assertThat(run.getFeed(0).getCompensations())
                .extracting(FeedItem.Compensation::base)
                .containsExactly(new Value.Int(addCount));
    }

    @Test
    void valuesLargerThanAChunkAreRestored() {
        Value large = new Value.Bytes(new byte[300_000]);
        runUser(step -> step.put("first", large).put("second", large));
        runAttack(step -> step.set("first", 1).set("second", 1).set("third", 1));
        assertThat(TestRun.traceAttacker(cluster).getFeed(0).getCompensations())
                .extracting(FeedItem.Compensation::base)
                .containsExactly(large, large, Value.ABSENT);
    }
}
