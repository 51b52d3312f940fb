package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Selector;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Runs repairs and resubmissions after the forger has written the value that {@link #READ_RATE} reads. */
abstract class ResubmissionTestBase {
    static final ServiceKey CONFIG = new ServiceKey("s0", "config");
    static final Instruction READ_RATE = call(Program.createQuery(CONFIG, GET));
    static final Instruction CHARGE = new Instruction.Emit(EffectType.PAYOUT, 0);
    static final String COMPLETED = "OK";

    final Scenario scenario = new Scenario();
    private int repairCount;

    @BeforeEach
    void forgeRate() {
        scenario.runCommand(FORGER, CONFIG, set(99));
    }

    long runTainted(ServiceKey key, Instruction... instructions) {
        Instruction[] program =
                Stream.concat(Stream.of(READ_RATE), Stream.of(instructions)).toArray(Instruction[]::new);
        return scenario.runCommand(USER, key, program).getResponse().requestId();
    }

    void runRepair(LongFunction<Selector> createSelector) {
        scenario.runFor(10);
        scenario.getSimulation().getAdministrator().createRepair(createSelector, true, _ -> {});
        repairCount++;
        scenario.waitUntil("the repair is done", () -> getDurableState().getDoneEpoch() == repairCount);
    }

    void resubmitRepair(long repairId) {
        Administrator administrator = scenario.getSimulation().getAdministrator();
        administrator.submitAfter(0, new MetadataCommand.Resubmit(repairId, 500, false, true));
        waitForResubmissions();
    }

    void waitForResubmissions() {
        Administrator administrator = scenario.getSimulation().getAdministrator();
        scenario.waitUntil(
                "the resubmission is done",
                () -> !administrator.hasPendingCommands()
                        && getDurableState().getResubmissions().stream().allMatch(entry -> entry.result() != null));
    }

    void repairAndResubmit(String principal) {
        runRepair(now -> new Selector(principal, 0, now, null, null));
        resubmitRepair(repairCount);
    }

    /** Returns the name of the outcome, or of the last skip reason. */
    String getResult(long originalId) {
        String name = "none";
        for (DurableRecord durable : getDurableState().getRecords()) {
            if (durable.record() instanceof StreamRecord.Resubmitted record
                    && record.result() instanceof ResubmissionResult.Ran ran
                    && ran.originalId() == originalId) {
                name = ran.outcome().name();
            } else if (durable.record() instanceof StreamRecord.Resubmitted record
                    && record.result() instanceof ResubmissionResult.Skipped skipped
                    && skipped.originalId() == originalId) {
                name = skipped.reason().name();
            }
        }
        return name;
    }

    void assertValue(ServiceKey key, long expected) {
        assertThat(scenario.readField(key)).isEqualTo(new Value.Int(expected));
    }

    DurableState getDurableState() {
        return scenario.getCluster().getDurableState();
    }
}
