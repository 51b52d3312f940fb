package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static dev.untaint.simulator.Scenario.set;
import static dev.untaint.simulator.workload.Program.createCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.workload.Instruction;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Repairs whose closure has a child request that was sent before the retention. It has steps in both log groups. */
class DelayedChildTest {
    private static final long RETENTION_MILLIS = 20_000;
    private static final long DELAY_MILLIS = 2 * RETENTION_MILLIS;

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);

    @AfterEach
    void checkPromises() {
        scenario.assertPromisesHold();
    }

    @Test
    void childThatStartedWithinTheRetentionIsUndone() {
        runChildAcrossAttack(DELAY_MILLIS, add(1), call(createCommand(B, GET, add(1))));

        scenario.startRepair(RETENTION_MILLIS / 2);
        scenario.waitForDone();

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(10));
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(80));
    }

    @Test
    void childThatStartedWithinTheRetentionCanBeSelectedById() {
        runChildAcrossAttack(DELAY_MILLIS, add(1), call(createCommand(B, add(1))));

        createRepairOfChild(false);
        scenario.waitForDone();

        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(10));
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(500));
    }

    @Test
    void childWithAnExpiredStepIsRefusedById() {
        runChildAcrossAttack(0, add(1), new Instruction.Sleep(DELAY_MILLIS), call(createCommand(B, GET)));

        scenario.startRepair(RETENTION_MILLIS / 2);

        assertChildIsRefused();
    }

    private void createRepairOfChild(boolean isIncluded) {
        long[] ids = {getChildId()};
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        now -> new Selector(null, 0, now, isIncluded ? new long[0] : ids, null)
                                .withInclusion(isIncluded ? new Inclusion(ids, List.of(), now) : null),
                        true,
                        _ -> {});
    }

    private void assertChildIsRefused() {
        scenario.waitUntil(
                "the repair is cancelled",
                () -> getRepairs().stream().anyMatch(repair -> repair.state() instanceof Repair.Cancelled));

        assertThat(getRepairs().getLast().state().toString())
                .contains(Ids.formatRequestId(getChildId()), "past retention");
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(11));
    }

    private void runChildAcrossAttack(long delayMillis, Instruction... instructions) {
        scenario.runCommand(USER, A, set(10));
        scenario.runCommand(USER, B, set(80), new Instruction.Send(createCommand(A, instructions), delayMillis));
        scenario.runFor(DELAY_MILLIS - 2_000);
        scenario.runCommand(FORGER, B, set(500));
        scenario.runFor(4_000);
    }

    private long getChildId() {
        return scenario.listDurableRecords(B, StreamRecord.SendCompleted.class)
                .getFirst()
                .childId();
    }

    private List<Repair> getRepairs() {
        return scenario.getCluster().getDurableState().getRepairs();
    }
}
