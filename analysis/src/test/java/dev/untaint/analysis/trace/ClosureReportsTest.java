package dev.untaint.analysis.trace;

import static dev.untaint.analysis.trace.TestCluster.ATTACKER;
import static dev.untaint.analysis.trace.TestCluster.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.untaint.analysis.report.change.ClosurePreview;
import dev.untaint.analysis.report.exposed.ExposedQueries;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.spill.MemoryBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The exposed queries and the preview of a closure. */
class ClosureReportsTest {
    private final TestCluster cluster = new TestCluster(1, 1);
    private final List<QueryRead> reads = new ArrayList<>();
    private final List<String> exposedPrincipals = Collections.synchronizedList(new ArrayList<>());

    /** Each query has its own principal, which names it. */
    private void runQuery(String principal, Consumer<StepBuilder> body) {
        RequestInfo request = cluster.createRequest(principal);
        StepBuilder step = cluster.startStep(request, 0, "key");
        body.accept(step);
        QueryRead read = new QueryRead(
                request.id(), principal, cluster.closures.size(), "key", cluster.getPosition(0), step.ops);
        reads.add(read);
    }

    private boolean findExposed(TestRun run, long lostCount) {
        cluster.append(0, new StreamRecord.QueryBatch(QueryReads.encode(reads), lostCount));
        return findExposed(run.createScan(0));
    }

    @Test
    void queryThatReadsTwiceInOneBatchIsReportedOnce() {
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("rate", 1));
        runQuery("get", step -> step.get("rate"));
        reads.add(reads.getLast());

        assertThat(findExposed(createLimitedScan(Long.MAX_VALUE))).isTrue();
        assertThat(exposedPrincipals).containsExactly("get");
    }

    private boolean findExposed(ClosureScan scan) {
        return ExposedQueries.find(
                scan, _ -> {}, results -> results.forEach(read -> exposedPrincipals.add(read.principal())));
    }

    private ClosureScan createLimitedScan(long maxBytes) {
        cluster.append(0, new StreamRecord.QueryBatch(QueryReads.encode(reads), 0));
        reads.clear();
        return TestRun.traceAttacker(cluster).createScan(0, new ReportMemory(new MemoryBudget(maxBytes)));
    }

    @Test
    void versionsThatExceedTheBudgetTogetherAreEvictedAndFoldedAgain() {
        List<String> fields =
                IntStream.range(0, 4_000).mapToObj(index -> "field" + index).toList();
        fields.forEach(field -> cluster.runRequest(ATTACKER, 0, "key", step -> step.set(field, 1)));
        fields.forEach(field -> runQuery("first " + field, step -> step.get(field)));
        fields.forEach(field -> runQuery("second " + field, step -> step.get(field)));

        assertThat(findExposed(createLimitedScan(1 << 20))).isTrue();

        assertThat(exposedPrincipals).hasSize(2 * fields.size()).doesNotHaveDuplicates();
    }

    @Test
    void counterWhoseValuesExceedTheBudgetIsRefusedOnlyIfAQueryNeedsThem() {
        cluster.runRequest(ATTACKER, 0, "key", step -> step.add("count", 1));
        IntStream.range(0, 10_000).forEach(_ -> cluster.runRequest(USER, 0, "key", step -> step.add("count", 1)));
        runQuery("get", step -> step.get("count"));
        assertThat(findExposed(createLimitedScan(200_000))).isTrue();
        assertThat(exposedPrincipals).containsExactly("get");

        runQuery("at_least", step -> step.atLeast("count", 10_001));
        ClosureScan scan = createLimitedScan(200_000);

        assertThatThrownBy(() -> findExposed(scan))
                .isInstanceOf(MemoryBudgetException.class)
                .hasMessageContaining("give the log nodes more heap");
    }

    @Test
    void reportsSkipTheReadsOfAnUntaintedFieldUntilItsNextWrite() {
        int readCount = 50_000;
        cluster.runRequest(USER, 0, "key", step -> step.set("version", 1));
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("version", 1));
        IntStream.range(0, readCount).forEach(_ -> cluster.runRequest(USER, 0, "key", step -> step.get("version")));
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("version", 2));
        cluster.runRequest(USER, 0, "key", step -> step.get("version"));
        runQuery("get", step -> step.get("version"));
        ClosureScan scan = createLimitedScan(Long.MAX_VALUE);
        AtomicLong accessCount = new AtomicLong();
        ClosureScan countingScan = new ClosureScan(
                new CountingHistory(scan.history(), accessCount),
                scan.topology(),
                scan.closure(),
                scan.earlierClosures(),
                scan.tasks(),
                scan.memory());

        assertThat(TestRun.previewFields(countingScan))
                .extracting(ClosurePreview.Field::currentValue, ClosurePreview.Field::taintedRequests)
                .containsExactly(tuple(new Value.Int(2), 1L));
        assertThat(findExposed(countingScan)).isTrue();

        assertThat(exposedPrincipals).containsExactly("get");
        assertThat(accessCount).hasValueLessThan(readCount);
    }

    @Test
    void previewOfManyTasksHasEachFieldAndEffectOnce() {
        int requestCount = 70_000;
        for (int index = 0; index < requestCount; index++) {
            cluster.runRequest(
                    ATTACKER, 0, "key" + index, step -> step.set("field", 1).emit());
        }
        ClosureScan scan = TestRun.traceAttacker(cluster).createScan(0);

        List<ClosurePreview.Field> fields = TestRun.previewFields(scan);
        List<FeedItem.MemberEffect> effects = TestRun.previewEffects(scan);

        assertThat(fields).hasSize(requestCount);
        assertThat(fields.stream().map(ClosurePreview.Field::key).distinct()).hasSize(requestCount);
        assertThat(effects).hasSize(requestCount);
        assertThat(effects.stream().map(FeedItem.MemberEffect::effectId).distinct())
                .hasSize(requestCount);
    }

    @Test
    void onlyQueriesWithDifferingObservationsAreExposed() {
        cluster.runRequest(USER, 0, "key", step -> step.set("price", 10).set("stock", 3));
        runQuery("before", step -> step.get("price").getAll());
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("price", 1).set("stock", 3));
        runQuery("get", step -> step.get("price"));
        runQuery("unchanged field", step -> step.get("stock").get("other"));
        runQuery("same result", step -> step.atLeast("price", 1));
        runQuery("at_least", step -> step.atLeast("price", 5));
        runQuery("get_all", StepBuilder::getAll);
        cluster.runRequest(USER, 0, "key", step -> step.set("price", 11));
        runQuery("corrected", step -> step.get("price").getAll());
        cluster.runRequest(ATTACKER, 0, "key", step -> step.apply("stock", 1));
        runQuery("lost operation", step -> step.atLeast("stock", -5));
        TestRun run = TestRun.traceAttacker(cluster);
        runQuery("before the commit", step -> step.get("stock"));
        cluster.commit(run);
        runQuery("after the commit", step -> step.get("stock"));
        assertThat(findExposed(run, 0)).isTrue();
        assertThat(exposedPrincipals)
                .containsExactly("get", "at_least", "get_all", "lost operation", "before the commit");
    }

    @Test
    void laterRepairIgnoresValuesThatOnlyAnEarlierOneCorrupted() {
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("first", 1));
        cluster.runRequest("second", 0, "key", step -> step.set("second", 1));
        runQuery("first", step -> step.get("first"));
        cluster.commit(TestRun.traceAttacker(cluster));
        runQuery("second", StepBuilder::getAll);
        TestRun run = TestRun.create(cluster, cluster.selectPrincipal("second"), TestBackground.SEQUENTIAL)
                .runRound();
        assertThat(findExposed(run, 0)).isTrue();
        assertThat(exposedPrincipals).containsExactly("second");
    }

    @Test
    void lostReadsMakeTheResultIncomplete() {
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("price", 1));
        runQuery("get", step -> step.get("price"));
        assertThat(findExposed(TestRun.traceAttacker(cluster), 1)).isFalse();
        assertThat(exposedPrincipals).containsExactly("get");
    }

    @Test
    void previewHasFieldsEffectsAndTaintedCounts() {
        cluster.runRequest(ATTACKER, 0, "key", step -> step.set("rate", 9).set("note", 1));
        cluster.runRequest(ATTACKER, 0, "key", step -> step.get("rate"));
        RequestInfo payout = cluster.runRequest(
                USER, 0, "key", step -> step.get("rate").get("rate").emit());
        cluster.runRequest(USER, 0, "key", StepBuilder::getAll);
        cluster.runRequest(USER, 0, "key", step -> step.set("rate", 2));
        ClosureScan scan = TestRun.traceAttacker(cluster).createScan(0);
        assertThat(TestRun.previewFields(scan))
                .extracting(
                        ClosurePreview.Field::field,
                        ClosurePreview.Field::currentValue,
                        ClosurePreview.Field::compensation,
                        ClosurePreview.Field::taintedRequests)
                .containsExactlyInAnyOrder(
                        tuple("rate", new Value.Int(2), null, 2L),
                        tuple(
                                "note",
                                new Value.Int(1),
                                new FeedItem.Compensation("key", "note", 1, Value.ABSENT, List.of()),
                                1L));
        assertThat(TestRun.previewEffects(scan))
                .map(FeedItem.MemberEffect::requestId)
                .containsExactly(payout.id());
    }
}
