package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FIELD;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.workload.Deployment;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The honest value on {@code A} is 5. A sale there passes a number to a stateless query on {@code B}, and adds the
 * reply. The query returns 1 and 5 plus its revision, and 2 as it is.
 */
class ReplayVersionTest {
    private static final Instruction CALL_PRICING = call(Program.createQuery(B));
    private static final Instruction ADD_REPLY = new Instruction.PlusRegister(add(0));

    private final Scenario scenario = new Scenario();
    private final Deployment deployment = scenario.getSimulation().getDeployment();

    @BeforeEach
    void setHonestValue() {
        scenario.runCommand(USER, A, set(5));
    }

    @Test
    void statelessCalleeRunsWithItsOwnVersion() {
        deployVersion(10, 0);
        runSaleOnForgedInput();
        deployVersion(20, 0, 1);

        assertReplayGives(5 + 15);
    }

    @Test
    void statelessCalleeRightAfterADeploymentHasTheNewVersion() {
        deployment.deployVersion(scenario.getCluster(), createVersion(10, 0));
        scenario.waitUntilServing(A);
        runSaleOnForgedInput();

        assertReplayGives(5 + 15);
    }

    @Test
    void newCallRunsWithTheVersionOfAnIdleShard() {
        deployVersion(10, 0);
        runSaleWithoutCall();
        deployVersion(20, 0, 1);

        assertReplayGives(5 + 11);
    }

    @Test
    void handlerThatAVersionLacksIsThatOfItsSuccessor() {
        runSaleWithoutCall();
        deployVersion(0, 0);
        deployVersion(20, 0, 1);

        assertReplayGives(5 + 1);
    }

    @Test
    void lookupThatPassesAMissingVersionNeedsAConfirmation() {
        runSaleWithoutCall();
        deployVersion(0, 0);
        deployVersion(20, 0);

        assertReplayGives(5 + 21, Confirmation.ALLOW_OTHER_CODE);
    }

    @Test
    void missingVersionNeedsAConfirmationAlthoughAnotherReproducesTheCall() {
        runSaleOnForgedInput();
        deployVersion(10);

        assertReplayGives(5 + 15, Confirmation.ALLOW_OTHER_CODE);
    }

    @Test
    void childThatAnotherVersionHasResumedNeedsAConfirmation() {
        scenario.runCommand(FORGER, A, set(0));
        Program child = Program.createCommand(
                A, new Instruction.Sleep(3_000), new Instruction.AtLeast(FIELD, 1, true), add(100));
        scenario.runCommand(USER, A, new Instruction.Send(child, 0));
        scenario.runFor(500);
        deployment.deployVersion(
                scenario.getCluster(), new Deployment.Version(0, Map.of("command", 1, "query", 0), List.of(0)));
        scenario.runFor(15_000);

        assertReplayGives(5 + 100, Confirmation.ALLOW_OTHER_CODE);
    }

    @Test
    void planIsComputedAgainAfterADeployment() {
        runSaleWithoutCall();
        deployVersion(10, 0);
        var administrator = scenario.getSimulation().getAdministrator();
        administrator.createRepair(
                RepairKind.REPLAY, now -> new Selector(FORGER, 0, now, null, null), 0, List.of(), false, _ -> {});
        scenario.runFor(3_000);
        deployVersion(20);

        administrator.submitAfter(0, new MetadataCommand.Apply(1, Long.MAX_VALUE, Long.MAX_VALUE, List.of(), false));
        scenario.waitForDone();
        assertResult(1, 5 + 21, Confirmation.ALLOW_OTHER_CODE);
    }

    @Test
    void newCallToARemovedHandlerStopsItsRequestUntilAResubmit() {
        scenario.runCommand(FORGER, A, set(0));
        scenario.runCommand(USER, A, new Instruction.AtLeast(FIELD, 1, true), add(100), CALL_PRICING, ADD_REPLY);
        deployVersion(null);

        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        deployVersion(0, 0, 1);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(5));
        assertResult(scenario.runRepair(RepairKind.RESUBMIT, repairId), 5 + 100 + 1);
    }

    /** The version of the call's time may have changed or removed the handler, and no record can show that. */
    @Test
    void newCallDoesNotRunWithAHandlerFromBeforeItsMissingVersion() {
        deployVersion(10, 0);
        scenario.runCommand(FORGER, A, set(0));
        scenario.runCommand(USER, A, new Instruction.AtLeast(FIELD, 1, true), add(100), CALL_PRICING, ADD_REPLY);
        deployVersion(null, 0);

        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        deployVersion(0, 0, 1, 2);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(5));
        assertResult(scenario.runRepair(RepairKind.RESUBMIT, repairId), 5 + 100 + 11);
    }

    /** The call adds 1 on {@code B}, and its caller adds the reply, or 7 for a failure. */
    @ParameterizedTest
    @CsvSource({"false, false, 6, 1", "true, false, 12, ", "true, true, 12, "})
    void serviceRefusesANewCallOnlyIfItWasRetiredThen(
            boolean wasRetired, boolean isReinstated, long expectedValue, @Nullable Long expectedCredit) {
        setRetired(wasRetired);
        scenario.runCommand(FORGER, A, set(0));
        var credit = new Instruction.Call(List.of(Program.createCommand(B, add(1))), true);
        scenario.runCommand(USER, A, new Instruction.AtLeast(FIELD, 1, true), credit, ADD_REPLY);
        setRetired(!isReinstated);

        scenario.runRepair(RepairKind.REPLAY, FORGER);
        setRetired(false);
        assertThat(scenario.readField(B))
                .isEqualTo(expectedCredit == null ? Value.ABSENT : new Value.Int(expectedCredit));
        assertResult(1, expectedValue);
    }

    @Test
    void retiredServiceRefusesANewSend() {
        setRetired(true);
        scenario.runCommand(FORGER, A, set(0));
        var credit = new Instruction.Send(Program.createCommand(B, add(1)), 0);
        scenario.runCommand(USER, A, new Instruction.AtLeast(FIELD, 1, true), add(-1), credit);
        setRetired(false);

        assertReplayGives(5);
        assertThat(scenario.readField(B)).isEqualTo(Value.ABSENT);
    }

    @Test
    void callThatWasRefusedIsRefusedAgain() {
        setRetired(true);
        scenario.runCommand(FORGER, A, set(2));
        var credit = new Instruction.Call(List.of(Program.createCommand(B, add(1))), true);
        scenario.runCommand(USER, A, GET, credit, ADD_REPLY);
        setRetired(false);

        assertReplayGives(5 + 7);
    }

    /** Submits the change with an audit entry, as the admin API does. */
    private void setRetired(boolean isRetired) {
        var change = new MetadataCommand.ChangeLayout(new LayoutChange.SetRetired(B.service(), isRetired));
        var action = new AuditEntry.Action(0, "root", "change_layout", B.service(), "");
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(5_000, new MetadataCommand.Audited(action, MetadataCommand.CODEC.encode(change)));
        scenario.runFor(1_000);
    }

    @Test
    void repeatedCommandOfARemovedHandlerIsNotReportedAsNeverRun() {
        assertThat(runKeyedCommand("first")).isEqualTo(Outcome.OK);
        deployment.deployVersion(scenario.getCluster(), new Deployment.Version(0, Map.of("query", 0), List.of()));
        scenario.waitUntilServing(A);

        assertThat(runKeyedCommand("first")).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(runKeyedCommand("second")).isEqualTo(Outcome.INVALID_REQUEST);
    }

    private Outcome runKeyedCommand(String idempotencyKey) {
        return scenario.waitForOutcome(scenario.getSimulation()
                .getClients()
                .submit(
                        scenario.getShard(A).getNewestInstance(),
                        USER,
                        Program.createCommand(A, add(1)),
                        idempotencyKey));
    }

    private void runSaleOnForgedInput() {
        scenario.runCommand(FORGER, A, set(2));
        scenario.runCommand(USER, A, GET, CALL_PRICING, ADD_REPLY);
    }

    private void runSaleWithoutCall() {
        scenario.runCommand(FORGER, A, set(0));
        scenario.runCommand(USER, A, new Instruction.AtLeast(FIELD, 1, true), CALL_PRICING, ADD_REPLY);
    }

    /** A version without a {@code queryRevision} lacks the query handler. */
    private Deployment.Version createVersion(@Nullable Integer queryRevision, Integer... earlierVersions) {
        Map<String, Integer> revisions = new HashMap<>(Map.of("command", 0));
        revisions.compute("query", (_, _) -> queryRevision);
        return new Deployment.Version(
                scenario.getCluster().getDurableState().getEpoch(), revisions, List.of(earlierVersions));
    }

    /** Returns when the calls of new requests need no record for their version any more. */
    private void deployVersion(@Nullable Integer queryRevision, Integer... earlierVersions) {
        deployment.deployVersion(scenario.getCluster(), createVersion(queryRevision, earlierVersions));
        scenario.waitUntilServing(A);
        scenario.waitUntilServing(B);
        scenario.runFor(5_000);
    }

    private void assertReplayGives(long expectedValue, Confirmation... expectedConfirmations) {
        assertResult(scenario.runRepair(RepairKind.REPLAY, FORGER), expectedValue, expectedConfirmations);
    }

    private void assertResult(long repairId, long expectedValue, Confirmation... expectedConfirmations) {
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(expectedValue));
        assertThat(scenario.getSimulation().getAdministrator().getConfirmations(repairId))
                .containsExactly(expectedConfirmations);
        scenario.assertPromisesHold();
    }
}
