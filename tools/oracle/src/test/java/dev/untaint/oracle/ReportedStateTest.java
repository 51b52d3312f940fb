package dev.untaint.oracle;

import static dev.untaint.oracle.Evidence.SERVICE;
import static dev.untaint.oracle.Evidence.SHARD;
import static dev.untaint.oracle.Evidence.findFailedChecks;
import static dev.untaint.oracle.Evidence.keepMaximum;
import static dev.untaint.oracle.Evidence.set;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Plants errors in the history, the acknowledgements, the reported changes and the final values. */
class ReportedStateTest {
    /** The balance is 10, then 110 (forged), 111, 11 (repaired) and 13. */
    private final Evidence evidence = new Evidence()
            .addStep(9, "k", set("balance", 10))
            .addForgedStep(1, "k", new Op.Add("balance", 100))
            .addStep(2, "k", new Op.Add("balance", 1))
            .addRepair(1)
            .addStep(3, "k", new Op.Add("balance", 2));

    private static void reportChange(Verification verification, String key, long before, long after) {
        verification.checkChange(1, SERVICE, key, "balance", Value.of(before), Value.of(after));
    }

    private Set<Check> verify(Consumer<Verification> report) {
        Verification verification = evidence.replay();
        report.accept(verification);
        return verification.finish().violationCounts().keySet();
    }

    private Set<Check> verifyWithCorrectChange(Consumer<Verification> report) {
        return verify(report.andThen(verification -> reportChange(verification, "k", 111, 11)));
    }

    @Test
    void correctReportIsVerified() {
        assertThat(verifyWithCorrectChange(verification -> {
                    verification.checkAcknowledgement(1, 1, 0);
                    verification.checkAcknowledgement(3, 1, 1);
                    verification.forEachKey((service, key) ->
                            verification.checkFinalValues(service, key, Map.of("balance", Value.of(13))));
                }))
                .isEmpty();
    }

    @Test
    void missingWrongDuplicateOrSpuriousChangeFails() {
        assertThat(verify(_ -> {})).containsExactly(Check.CHANGES);
        assertThat(verify(v -> reportChange(v, "k", 110, 10))).containsExactly(Check.CHANGES);
        assertThat(verifyWithCorrectChange(v -> reportChange(v, "k", 111, 11))).containsExactly(Check.CHANGES);
        assertThat(verifyWithCorrectChange(v -> reportChange(v, "x", 1, 2))).containsExactly(Check.CHANGES);
    }

    @Test
    void skippedOrRepeatedCompensationFailsFinalValues() {
        for (long balance : List.of(113L, -87L)) {
            Map<String, Value> fields = Map.of("balance", Value.of(balance));
            assertThat(verifyWithCorrectChange(v -> v.checkFinalValues(SERVICE, "k", fields)))
                    .containsExactly(Check.FINAL_VALUES);
        }
    }

    @Test
    void lostOrUndoneAcknowledgedCommandFails() {
        assertThat(verifyWithCorrectChange(v -> v.checkAcknowledgement(7, 1, 0)))
                .containsExactly(Check.ACKNOWLEDGEMENT);
        assertThat(verifyWithCorrectChange(v -> v.checkAcknowledgement(2, 2, 0)))
                .containsExactly(Check.ACKNOWLEDGEMENT);
        assertThat(verifyWithCorrectChange(v -> v.checkAcknowledgement(1, 1, 1)))
                .containsExactly(Check.ACKNOWLEDGEMENT);
    }

    @Test
    void memberStepAfterActivationFails() {
        assertThat(evidence.addStep(1, "forger-1", "x", set("a", 1)).findFailedChecks())
                .containsExactly(Check.LATE_STEP);
    }

    @Test
    void observationOfUnrepairedValueFails() {
        assertThat(evidence.addStep(4, "k", new Op.AtLeast("balance", 100, true))
                        .findFailedChecks())
                .containsExactly(Check.HISTORY);
    }

    @Test
    void readOfLostOrOverwrittenVersionFails() {
        for (long version = 0; version <= 3; version++) {
            Set<Check> failed = new Evidence()
                    .addStep(1, "k", set("a", 1))
                    .addStep(2, "k", set("a", 2))
                    .addStep(3, "x", set("a", 3))
                    .addStep(4, "k", new Op.Get("a", version))
                    .findFailedChecks();
            assertThat(failed).isEqualTo(version == 2 ? Set.of() : Set.of(Check.HISTORY));
        }
    }

    @Test
    void wrongOperationResultFails() {
        assertThat(evidence.addStep(4, "k", keepMaximum("balance", 20, 113)).findFailedChecks())
                .containsExactly(Check.HISTORY);
    }

    @Test
    void repeatedOrMissingActivationFails() {
        Oracle repeated = evidence.createOracle();
        repeated.addActivation(SHARD, 100, 1);
        assertThat(findFailedChecks(repeated.replay())).containsExactly(Check.ACTIVATION);

        Oracle missing = evidence.createOracle();
        missing.addStep(createStep(new ShardId(SERVICE, 1), 1, "other"));
        assertThat(findFailedChecks(missing.replay())).containsExactly(Check.ACTIVATION);
    }

    @Test
    void duplicatePositionOrSecondOwnerFails() {
        for (Step step : List.of(createStep(SHARD, 1, "k"), createStep(new ShardId(SERVICE, 1), 1, "k"))) {
            Oracle oracle = new Evidence().addStep(1, "k", set("a", 1)).createOracle();
            oracle.addStep(step);
            assertThat(findFailedChecks(oracle.replay())).containsExactly(Check.HISTORY);
        }
    }

    private static Step createStep(ShardId shard, long position, String key) {
        return new Step(shard, position, key, 8, RequestIds.NONE, "user", "", List.of(set("a", 1)));
    }
}
