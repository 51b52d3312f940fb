package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ProgramGenerator;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log group loses the revisions of done repairs, and the coordinator has them computed again. */
class LostReplayTest {
    private static final String SECOND_FORGER = "second";
    private static final Instruction ADD_REGISTER = new Instruction.PlusRegister(add(0));
    private static final List<ServiceKey> KEYS = IntStream.range(0, 6)
            .mapToObj(index -> new ServiceKey("s" + index % 2, "k" + index))
            .toList();

    /** The repairs before and after the backup. */
    enum Incident {
        REPLAY,
        RESUBMIT,
        REVERT,
        SECOND_REPLAY,
        TWO_REPLAYS,
        REMOVAL_AND_RESUBMIT,
        REMOVAL_AFTER_REPLAY
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void callerAndCalleeGetTheCorrectedValues(int group) {
        var scenario = new Scenario();
        var rate = new ServiceKey(A.service(), "rate");
        scenario.runCommand(USER, rate, set(80));
        scenario.runCommand(FORGER, rate, set(999));
        scenario.runCommand(
                USER,
                A,
                call(Program.createQuery(rate, GET)),
                ADD_REGISTER,
                call(Program.createCommand(B, ADD_REGISTER)));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), group);
        scenario.runRepair(RepairKind.REPLAY, FORGER);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(Stream.of(rate, A, B).map(scenario::readField)).containsOnly(new Value.Int(80));
        assertThat(listStatuses(scenario))
                .extracting(status -> status.repair().kind())
                .containsExactlyInAnyOrder(RepairKind.REPLAY, RepairKind.REAPPLY);
        assertThat(countWarnings(scenario)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callerKeepsTheCorrectedReplyOfALostCallee(boolean isCommand) {
        var scenario = new Scenario();
        GroupBackup backup = forgeRate(scenario);
        Program callee = isCommand ? Program.createCommand(B, add(0), GET) : Program.createQuery(B, GET);
        scenario.runCommand(SECOND_FORGER, A, add(1_000));
        scenario.runCommand(USER, A, GET, call(callee), new Instruction.PlusRegister(set(0)));
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        Object corrected = scenario.readField(A);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.getCluster().getDurableState().getDoneEpoch()).isEqualTo(2);
        assertThat(scenario.readField(A)).as("after the reapplication").isEqualTo(corrected);
        scenario.runRepair(RepairKind.RESUBMIT, repairId);
        assertThat(scenario.readField(A)).as("after a resubmit").isEqualTo(corrected);
        scenario.runRepair(RepairKind.REPLAY, SECOND_FORGER);
        assertThat(scenario.readField(A))
                .as("after a replay that cannot run it")
                .isEqualTo(Value.ABSENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resubmitRestoresNoRequestThatALostCalleeHasTainted(boolean isResubmittable) {
        var scenario = new Scenario();
        GroupBackup backup = forgeRate(scenario);
        var intact = new ServiceKey(A.service(), "intact");
        var rate = new ServiceKey(A.service(), "rate");
        scenario.runCommand(USER, rate, set(80));
        scenario.runCommand(FORGER, rate, set(999));
        scenario.runCommand(USER, intact, call(Program.createQuery(rate, GET)), ADD_REGISTER);
        Program sale = Program.createCommand(A, call(Program.createQuery(B, GET)), ADD_REGISTER);
        scenario.waitForOutcome(scenario.getSimulation().submit(USER, isResubmittable ? sale : sale.withoutReplay()));
        long repairId = scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.restoreAndAcceptLoss(backup);

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);
        assertThat(scenario.readField(intact)).isEqualTo(new Value.Int(80));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void planIsComputedAnewAfterALoss(boolean changesCoordinator) {
        var scenario = new Scenario();
        GroupBackup backup = forgeRate(scenario);
        scenario.runCommand(USER, A, call(Program.createQuery(B, GET)), ADD_REGISTER);
        Administrator administrator = scenario.getSimulation().getAdministrator();
        administrator.createRepair(
                RepairKind.REPLAY, now -> new Selector(FORGER, 0, now, null, null), 0, List.of(), false, _ -> {});
        scenario.runFor(3_000);
        long repairId = listStatuses(scenario).getFirst().repair().id();

        backup.restore();
        scenario.runFor(20_000);
        if (changesCoordinator) {
            scenario.getCluster().getMetadataLog().electLeader();
        }
        backup.acceptLoss();
        scenario.runFor(15_000);

        assertThat(listStatuses(scenario).getFirst().repair().state()).isInstanceOf(Repair.Unapplied.class);
        administrator.submitAfter(0, administrator.createApply(repairId, Long.MAX_VALUE));
        scenario.waitForDone();
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(80));
    }

    /** Returns a backup of the group of {@code B}, which has a forged rate. */
    private static GroupBackup forgeRate(Scenario scenario) {
        scenario.runCommand(USER, B, set(80));
        scenario.runCommand(FORGER, B, set(999));
        return GroupBackup.create(scenario.getCluster(), 1);
    }

    @Test
    void statusWarnsUntilAResubmitReplacesTheCancelledReapplication() {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, B, add(100));
        scenario.runCommand(USER, B, GET, ADD_REGISTER, add(1));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        Scenario.Hold tasks = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.TaskResult);
        scenario.restoreAndAcceptLoss(backup);
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Cancel(repairId + 1, "test"));
        scenario.runFor(1_000);
        tasks.discard();
        scenario.runFor(10_000);
        assertThat(countWarnings(scenario)).isOne();

        scenario.runRepair(RepairKind.RESUBMIT, repairId);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
        assertThat(countWarnings(scenario)).isZero();
    }

    /** The reconciler sends a child to the group of {@code A}, where it outlasts a loss of the other group. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reconcilerOfALostRemovalBooksOnceOrFails(int group) {
        var scenario = new Scenario();
        ServiceKey key = group == 0 ? A : B;
        scenario.runCommand(FORGER, key, new Instruction.Emit(EffectType.TRANSFER, 0, "7"));
        scenario.runCommand(SECOND_FORGER, key, add(100));
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), group);
        scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.runRepair(RepairKind.REMOVE, SECOND_FORGER);
        scenario.runFor(2_000);
        Object booked = readAllFields(scenario).getFirst();

        scenario.restoreAndAcceptLoss(backup);

        assertThat(readAllFields(scenario).getFirst()).isEqualTo(booked);
        assertThat(scenario.readField(key)).isEqualTo(group == 0 ? new Value.Int(-7) : Value.ABSENT);
        assertThat(scenario.listDurableRecords(key, StreamRecord.EffectsPaired.class))
                .flatMap(StreamRecord.EffectsPaired::pairings)
                .filteredOn(pairing -> pairing.reconciliation() != null
                        && pairing.reconciliation().error().contains("orphans"))
                .hasSize(group);
    }

    /** The reconciler on {@code B} sends a child to the other group, whose step outlasts the loss. */
    @Test
    void reapplicationNeedsAConfirmationIfAReconcilerMayBookTwice() {
        var scenario = new Scenario();
        var emit = new Instruction.Emit(EffectType.TRANSFER, 0, "7");
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(USER, B, GET, new Instruction.Choose(List.of(List.of(), List.of(emit))));
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.runFor(2_000);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.getSimulation().getAdministrator().getConfirmations(repairId + 1))
                .containsExactly(Confirmation.ALLOW_HISTORY_GAPS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void effectsWaitForTheReapplicationOrARelease(boolean isReleased) {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, B, set(1));
        var forged = new Instruction.Emit(EffectType.PAYOUT, 10_000, "forged");
        scenario.runCommand(USER, B, GET, new Instruction.Choose(List.of(List.of(), List.of(forged, set(1)))));
        scenario.runCommand(USER, B, new Instruction.Emit(EffectType.PAYOUT, 10_000, "honest"));
        // This timer is overdue at the resumption, and pays in the other group.
        Instruction payment = call(Program.createCommand(A, new Instruction.Emit(EffectType.PAYOUT, 0, "remote")));
        Program timer = Program.createCommand(B, GET, new Instruction.Choose(List.of(List.of(), List.of(payment))));
        scenario.runCommand(USER, B, new Instruction.Send(timer, 10_000));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        Scenario.Hold tasks = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.TaskResult);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.listDeliveredPayloads()).isEmpty();
        Administrator administrator = scenario.getSimulation().getAdministrator();
        // The release that each restore needs.
        administrator.submitAfter(0, new MetadataCommand.ReleaseEffects(Long.MAX_VALUE, false, true));
        scenario.runFor(1_000);
        assertThat(scenario.listDeliveredPayloads()).isEmpty();
        if (isReleased) {
            administrator.submitAfter(0, new MetadataCommand.Cancel(repairId + 1, "test"));
            administrator.submitAfter(0, new MetadataCommand.ReleaseEffects(Long.MAX_VALUE, false));
            scenario.runFor(1_000);
        }
        tasks.discard();
        scenario.runFor(40_000);
        assertThat(scenario.listDeliveredPayloads())
                .containsExactlyInAnyOrderElementsOf(
                        isReleased ? List.of("forged", "remote", "honest") : List.of("honest"));
    }

    @Test
    void groupResumesOnlyOnceEveryShardHoldsItsEffects() {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(USER, B, GET, ADD_REGISTER);
        Instruction payment = call(Program.createCommand(A, new Instruction.Emit(EffectType.PAYOUT, 0, "remote")));
        scenario.runCommand(USER, B, new Instruction.Send(Program.createCommand(B, payment), 10_000));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        backup.restore();
        scenario.runFor(20_000);
        Scenario.Hold directives = scenario.holdMessages(
                envelope -> envelope.receiver() == scenario.getShard(A).getNodeId()
                        && envelope.message() instanceof StreamMessage.ShardDirective);

        backup.acceptLoss();
        scenario.runFor(10_000);

        assertThat(scenario.listDeliveredPayloads()).isEmpty();
        directives.discard();
        scenario.runFor(30_000);
        assertThat(scenario.listDeliveredPayloads()).containsExactly("remote");
    }

    @Test
    void reapplicationReachesAnAttackThatHasPassedTheRetention() {
        var scenario = new Scenario(40_000);
        scenario.runCommand(FORGER, B, add(100));
        scenario.runCommand(USER, B, GET, ADD_REGISTER, add(1));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runFor(25_000);
        scenario.runRepair(RepairKind.REPLAY, FORGER);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(1));
    }

    /** The lost replay has held that work, and an operator may have released it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reapplicationNeedsAConfirmationIfItAddsAChildOrAnEmit(boolean addsChild) {
        var scenario = new Scenario();
        Instruction added = addsChild
                ? new Instruction.Send(Program.createCommand(A, add(80)), 10_000)
                : new Instruction.Emit(EffectType.PAYOUT, 0, "80");
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(USER, B, GET, new Instruction.Choose(List.of(List.of(added), List.of())));
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.releaseHeldWork();
        scenario.runFor(12_000);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.getSimulation().getAdministrator().getConfirmations(repairId + 1))
                .contains(Confirmation.ALLOW_HISTORY_GAPS);
        assertThat(scenario.readField(A)).isEqualTo(addsChild ? new Value.Int(80) : Value.ABSENT);
    }

    @Test
    void reapplicationIsNotAppliedTogetherWithARelease() {
        var scenario = new Scenario();
        var emit = new Instruction.Emit(EffectType.PAYOUT, 0, "80");
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(USER, B, GET, new Instruction.Choose(List.of(List.of(emit), List.of())));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        long repairId = scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.releaseHeldWork();
        Administrator administrator = scenario.getSimulation().getAdministrator();
        administrator.setReleaseProbability(1);

        scenario.restoreAndAcceptLoss(backup);

        assertThat(scenario.listDeliveredPayloads()).containsExactly("80");
        List<Confirmation> confirmations = List.of(Confirmation.ALLOW_HISTORY_GAPS);
        administrator.submitAfter(
                0, new MetadataCommand.Apply(repairId + 1, Long.MAX_VALUE, Long.MAX_VALUE, confirmations, false));
        scenario.waitUntil(
                "the reapplication is done",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == 2);
        scenario.runFor(5_000);
        assertThat(scenario.listDeliveredPayloads()).containsExactly("80");
    }

    @Test
    @ExpectedFailure(message = "the payments")
    void reapplicationDoesNotHoldAReleasedEmitAgain() {
        var scenario = new Scenario();
        var emit = new Instruction.Emit(EffectType.PAYOUT, 0, "80");
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(USER, B, GET, new Instruction.Choose(List.of(List.of(emit), List.of())));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.releaseHeldWork();

        scenario.restoreAndAcceptLoss(backup);
        scenario.releaseHeldWork();

        assertThat(scenario.listDeliveredPayloads()).as("the payments").containsExactly("80");
    }

    @Test
    void heldEmitWhoseReleaseIsLostIsUnknownAfterARemoval() {
        var scenario = new Scenario();
        var emit = new Instruction.Emit(EffectType.PAYOUT, 0, "80");
        scenario.runCommand(FORGER, B, set(1));
        scenario.runCommand(SECOND_FORGER, B, GET, new Instruction.Choose(List.of(List.of(emit), List.of())));
        scenario.runRepair(RepairKind.REPLAY, FORGER);
        scenario.runFor(2_000);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.releaseHeldWork();
        assertThat(scenario.listDeliveredPayloads()).containsExactly("80");
        scenario.restoreAndAcceptLoss(backup);

        long removalId = scenario.runRepair(RepairKind.REMOVE, SECOND_FORGER);

        assertThat(scenario.listDurableRecords(B, StreamRecord.EffectsPaired.class).stream()
                        .filter(record -> record.epoch() == 2)
                        .flatMap(record -> record.pairings().stream())
                        .filter(EffectPairing::isListed)
                        .map(EffectPairing::status))
                .as("the statuses after the removal")
                .containsExactly(EffectStatus.UNKNOWN);
        scenario.runRepair(RepairKind.REVERT, removalId);
        scenario.releaseHeldWork();
        assertThat(scenario.listDeliveredPayloads())
                .as("the payments after a revert")
                .containsExactly("80");
    }

    @Test
    void replayCorrectsBothCallsOfAChildThatRanAgain() {
        Scenario scenario = repeatChildAfterLoss();

        assertThat(replayForgery(scenario)).isInstanceOf(Repair.Done.class);
        assertThat(scenario.readField(A)).isIn(Value.ABSENT, new Value.Int(0));
    }

    @Test
    void removalUndoesBothCallsOfAChildThatRanAgain() {
        Scenario scenario = repeatChildAfterLoss();

        scenario.runRepair(RepairKind.REMOVE, FORGER);

        assertThat(scenario.readField(A)).isEqualTo(Value.ABSENT);
    }

    /** The child's group loses its run, so the other group has its call twice. */
    private static Scenario repeatChildAfterLoss() {
        var scenario = new Scenario();
        scenario.runCommand(FORGER, A, new Instruction.Add("rate", 1_000));
        Instruction credit = call(Program.createCommand(A, new Instruction.Get("rate"), ADD_REGISTER));
        scenario.runCommand(USER, B, new Instruction.Send(Program.createCommand(B, credit), 2_000));
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runFor(10_000);
        scenario.restoreAndAcceptLoss(backup);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(2_000));
        return scenario;
    }

    private static Repair.State replayForgery(Scenario scenario) {
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        RepairKind.REPLAY,
                        now -> new Selector(FORGER, 0, now, null, null),
                        0,
                        List.of(),
                        true,
                        _ -> {});
        scenario.runFor(20_000);
        return listStatuses(scenario).getFirst().repair().state();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("lostReplay.seedCount", 2 * Incident.values().length));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomProgramsGetTheValuesOfARunWithoutTheLoss(int seed) {
        assertThat(runIncident(seed, true)).isEqualTo(runIncident(seed, false));
    }

    /** Returns all fields after the incident, and after a further replay. */
    private static List<Object> runIncident(int seed, boolean losesRepairs) {
        var scenario = new Scenario();
        runPrograms(scenario, seed);
        Incident incident = Incident.values()[seed / 2 % Incident.values().length];
        long firstId = switch (incident) {
            case RESUBMIT, REVERT -> scenario.runRepair(RepairKind.REMOVE, FORGER);
            case SECOND_REPLAY, REMOVAL_AFTER_REPLAY -> scenario.runRepair(RepairKind.REPLAY, FORGER);
            case REPLAY, TWO_REPLAYS, REMOVAL_AND_RESUBMIT -> 0;
        };
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), seed % 2);
        switch (incident) {
            case REPLAY -> scenario.runRepair(RepairKind.REPLAY, FORGER);
            case RESUBMIT -> scenario.runRepair(RepairKind.RESUBMIT, firstId);
            case REVERT -> scenario.runRepair(RepairKind.REVERT, firstId);
            case SECOND_REPLAY -> scenario.runRepair(RepairKind.REPLAY, SECOND_FORGER);
            case REMOVAL_AFTER_REPLAY -> scenario.runRepair(RepairKind.REMOVE, SECOND_FORGER);
            case TWO_REPLAYS -> {
                scenario.runRepair(RepairKind.REPLAY, FORGER);
                scenario.runRepair(RepairKind.REPLAY, SECOND_FORGER);
            }
            case REMOVAL_AND_RESUBMIT ->
                scenario.runRepair(RepairKind.RESUBMIT, scenario.runRepair(RepairKind.REMOVE, FORGER));
        }
        if (losesRepairs) {
            scenario.restoreAndAcceptLoss(backup);
            assertThat(listStatuses(scenario))
                    .extracting(status -> status.repair().state())
                    .hasOnlyElementsOfType(Repair.Done.class);
        } else {
            scenario.runFor(40_000);
        }
        List<Object> values = readAllFields(scenario);
        scenario.runRepair(RepairKind.REPLAY, "user-0");
        values.addAll(readAllFields(scenario));
        return values;
    }

    private static void runPrograms(Scenario scenario, int seed) {
        var events = new EventQueue(seed, null);
        var generator = new ProgramGenerator(events, KEYS, true);
        List<String> principals = List.of(FORGER, SECOND_FORGER, "user-0", USER, USER, USER, USER, USER);
        Stream.generate(() -> generator.drawProgram(false))
                .filter(LostReplayTest::isComparable)
                .limit(40)
                .forEach(program -> {
                    scenario.getSimulation().submit(events.drawElement(principals), program);
                    scenario.runFor(events.getRandom().nextLong(100));
                });
        scenario.runFor(5_000);
    }

    /** Excludes long delays, and reconcilers, which run again at another time. */
    private static boolean isComparable(Program program) {
        return isComparable(program.instructions());
    }

    private static boolean isComparable(List<Instruction> instructions) {
        return instructions.stream().allMatch(instruction -> switch (instruction) {
            case Instruction.Compute _ -> false;
            case Instruction.Sleep sleep -> sleep.millis() < 100;
            case Instruction.Send send -> send.delayMillis() < 100 && isComparable(send.child());
            case Instruction.Call call -> call.callees().stream().allMatch(LostReplayTest::isComparable);
            case Instruction.Choose choice -> choice.options().stream().allMatch(LostReplayTest::isComparable);
            case Instruction.PlusRegister(Instruction inner) -> isComparable(List.of(inner));
            case Instruction.Emit emit -> emit.type() != EffectType.TRANSFER;
            default -> true;
        });
    }

    private static List<Object> readAllFields(Scenario scenario) {
        List<Object> values = new ArrayList<>();
        for (ServiceKey key : KEYS) {
            ClientRequest query = scenario.startQuery(key, new Instruction.GetAll());
            scenario.waitForOutcome(query);
            values.add(Scenario.getLastResult(query));
        }
        return values;
    }

    private static List<RepairStatus> listStatuses(Scenario scenario) {
        scenario.runFor(1_000);
        return scenario.getCluster()
                .getMetadataLog()
                .findLeader()
                .getStateMachine()
                .listStatuses();
    }

    private static long countWarnings(Scenario scenario) {
        return listStatuses(scenario).stream()
                .mapToLong(status -> status.counts().countFindings(Finding.Kind.LOST_REPLAYS))
                .sum();
    }
}
