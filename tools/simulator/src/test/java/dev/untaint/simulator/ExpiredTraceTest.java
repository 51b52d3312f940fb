package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.Selector;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A repair by trace ids meets the pending effect of a request that is past the retention. */
class ExpiredTraceTest {
    private static final long RETENTION_MILLIS = 20_000;

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);
    private final TraceId traceId = createExpiredRequest();
    private long maxToMillis = Long.MAX_VALUE;
    private boolean hasExplicitFrom;

    @Test
    void selectorWithoutAPrincipalCancelsTheEffect() {
        assertThat(repairAndCountDeliveries(null, List.of(traceId))).isZero();
    }

    @Test
    void selectorWithAnotherPrincipalKeepsTheEffect() {
        assertThat(repairAndCountDeliveries(USER, List.of(traceId))).isOne();
    }

    @Test
    void selectorWithAnotherTraceIdKeepsTheEffect() {
        assertThat(repairAndCountDeliveries(FORGER, List.of(new TraceId(-1, 0))))
                .isOne();
    }

    @Test
    void includedTraceOfAnotherPrincipalCancelsTheEffect() {
        assertThat(repairAndCountDeliveries(USER, null, traceId)).isZero();
    }

    @Test
    void anotherIncludedTraceKeepsTheEffect() {
        assertThat(repairAndCountDeliveries(USER, null, new TraceId(-1, 0))).isOne();
    }

    @Test
    void includedTraceCancelsTheEffectInASelectorWithTraceIds() {
        assertThat(repairAndCountDeliveries(USER, List.of(new TraceId(-1, 0)), traceId))
                .as("the executed effects")
                .isZero();
    }

    @Test
    void selectorWithManyTraceIdsCancelsTheEffect() {
        Stream<TraceId> otherIds = IntStream.range(0, 5_000).mapToObj(index -> new TraceId(-1, index));
        List<TraceId> traceIds =
                Stream.concat(Stream.of(traceId), otherIds).sorted().toList();

        assertThat(repairAndCountDeliveries(FORGER, traceIds))
                .as("the executed effects")
                .isZero();
    }

    @Test
    void includedTraceCancelsTheEffectInASelectorThatEndsEarlier() {
        maxToMillis = 1;

        assertThat(repairAndCountDeliveries(USER, null, traceId))
                .as("the executed effects")
                .isZero();
    }

    @Test
    void includedTraceCancelsTheEffectInASelectorWithFrom() {
        hasExplicitFrom = true;

        assertThat(repairAndCountDeliveries(USER, null, traceId)).isZero();
    }

    @Test
    void fromKeepsThePrincipalsEffectDespiteAnotherIncludedTrace() {
        hasExplicitFrom = true;

        assertThat(repairAndCountDeliveries(FORGER, null, new TraceId(-1, 0))).isOne();
    }

    @Test
    void earlierToKeepsThePrincipalsEffectDespiteAnotherIncludedTrace() {
        maxToMillis = 1;

        assertThat(repairAndCountDeliveries(FORGER, null, new TraceId(-1, 0))).isOne();
    }

    private TraceId createExpiredRequest() {
        scenario.runCommand(FORGER, A, EffectScenario.emitPayout("receipt", 2 * RETENTION_MILLIS));
        scenario.runFor(RETENTION_MILLIS + 10_000);
        return scenario.getCluster().getDurableState().getRecords().stream()
                .flatMap(durable -> durable.record() instanceof StreamRecord.Step step
                        ? Stream.of(step.request().traceId())
                        : Stream.empty())
                .findFirst()
                .orElseThrow();
    }

    private int repairAndCountDeliveries(@Nullable String principal, List<TraceId> traceIds) {
        return repairAndCountDeliveries(principal, traceIds, null);
    }

    private int repairAndCountDeliveries(
            @Nullable String principal, @Nullable List<TraceId> traceIds, @Nullable TraceId includedId) {
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        nowMillis -> {
                            long fromMillis = nowMillis - RETENTION_MILLIS + 1_000;
                            Inclusion include = includedId == null
                                    ? null
                                    : new Inclusion(new long[0], List.of(includedId), nowMillis);
                            return new Selector(
                                    principal,
                                    hasExplicitFrom ? fromMillis + 1_000 : fromMillis,
                                    Math.min(nowMillis, maxToMillis),
                                    null,
                                    traceIds,
                                    null,
                                    include,
                                    fromMillis);
                        },
                        true,
                        _ -> {});
        scenario.waitForDone();
        scenario.runFor(RETENTION_MILLIS);
        return scenario.getSimulation().getSink().getDeliveries().size();
    }
}
