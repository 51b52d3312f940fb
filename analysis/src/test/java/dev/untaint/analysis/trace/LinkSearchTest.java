package dev.untaint.analysis.trace;

import static dev.untaint.analysis.trace.TestCluster.ATTACKER;
import static dev.untaint.analysis.trace.TestCluster.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.explain.LinkSearch;
import dev.untaint.model.record.RequestInfo;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkSearchTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @BeforeEach
    void writeHonestValues() {
        cluster.runRequest(
                USER, 0, "key", step -> step.set("limit", 100).set("name", 1).set("rate", 2));
    }

    @Test
    void checkWithTheSameResultAndUnchangedValueAreNotBlamed() {
        RequestInfo forgery = forge(
                step -> step.set("limit", 999).set("name", 1).add("sales", 5).set("rate", 90));

        assertThat(findProvenField(
                        forgery,
                        step -> step.add("sales", 1)
                                .atLeast("limit", 10)
                                .get("name")
                                .get("rate")))
                .isEqualTo("rate");
    }

    @Test
    void checkWithAnotherResultIsBlamed() {
        RequestInfo forgery = forge(step -> step.set("name", 1).set("limit", 999));

        assertThat(findProvenField(forgery, step -> step.get("name").atLeast("limit", 500)))
                .isEqualTo("limit");
    }

    @Test
    void fieldThatWasCorrectedOrOverwrittenByTheReaderIsNotBlamed() {
        RequestInfo forgery =
                forge(step -> step.set("limit", 999).set("name", 7).set("rate", 90));
        cluster.runRequest(USER, 0, "key", step -> step.set("limit", 100));

        assertThat(findProvenField(
                        forgery,
                        step -> step.get("limit").set("name", 3).get("name").get("rate")))
                .isEqualTo("rate");
    }

    @Test
    void getAllNamesTheFieldThatDiffers() {
        RequestInfo forgery =
                forge(step -> step.set("limit", 100).set("rate", 90).set("name", 1));

        assertThat(findProvenField(forgery, StepBuilder::getAll)).isEqualTo("rate");
    }

    @Test
    void repeatedForgeryIsBlamedAlthoughItChangedNothing() {
        forge(step -> step.set("rate", 90));
        RequestInfo forgery = forge(step -> step.set("limit", 999).set("rate", 90));

        assertThat(findProvenField(forgery, step -> step.atLeast("limit", 10).get("rate")))
                .isEqualTo("rate");
    }

    @Test
    void addAndEqualReadAfterAnOperationAreNotBlamed() {
        RequestInfo forgery = forge(step -> step.add("limit", 5).add("name", 5).set("rate", 90));
        cluster.runRequest(USER, 0, "key", step -> step.apply("limit", 1).apply("name", 1));

        assertThat(findProvenField(
                        forgery, step -> step.add("limit", 1).get("name").get("rate")))
                .isEqualTo("rate");
        assertThat(TestRun.previewFields(TestRun.traceAttacker(cluster).createScan(0)))
                .filteredOn(field -> field.field().equals("limit"))
                .singleElement()
                .satisfies(field -> assertThat(field.taintedRequests()).isZero());
    }

    private RequestInfo forge(Consumer<StepBuilder> body) {
        return cluster.runRequest(ATTACKER, 0, "key", body);
    }

    private String findProvenField(RequestInfo cause, Consumer<StepBuilder> body) {
        RequestInfo member = cluster.runRequest(USER, 0, "key", body);
        LinkSearch.Link link = new LinkSearch(TestRun.traceAttacker(cluster).createScan(0))
                .findLinks(member.id(), cause.id())
                .getFirst();
        assertThat(link.evidence()).isEqualTo(LinkSearch.Evidence.DIFFERS_BY_CAUSE);
        return link.write().field();
    }
}
