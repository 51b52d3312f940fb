package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.group.RetainedWorklists;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Random repairs take away, and restore, the write without which the add of a reconciler's child does not apply. */
class MissingBookingTest {
    private static final ServiceKey LEDGER = new ServiceKey("s0", "k0");
    private static final long RETENTION_MILLIS = 10_000;
    private static final String BOOKED_FIELD = "b";
    private static final List<String> WRITERS = List.of("text writer", "number writer", "number writer");

    static IntStream listSeeds() {
        return IntStream.range(0, 16);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void bookingHasAnOpenRowExactlyWhileItIsMissing(int seed) {
        var scenario = new Scenario();
        reconcileForgedTransfer(scenario);

        var random = new SplittableRandom(seed);
        List<Long> repairIds = new ArrayList<>();
        for (int index = 0; index <= seed % 4; index++) {
            if (repairIds.isEmpty() || random.nextBoolean()) {
                RepairKind kind = random.nextBoolean() ? RepairKind.REMOVE : RepairKind.REPLAY;
                repairIds.add(scenario.runRepair(kind, WRITERS.get(random.nextInt(WRITERS.size()))));
            } else {
                RepairKind kind = random.nextBoolean() ? RepairKind.REVERT : RepairKind.RESUBMIT;
                scenario.runRepair(kind, repairIds.remove(random.nextInt(repairIds.size())));
            }
        }

        scenario.assertPromisesHold();
    }

    @ParameterizedTest
    @EnumSource(names = {"REMOVE", "REPLAY"})
    void rowStaysOpenAfterItsRequestHasExpired(RepairKind kind) {
        var scenario = new Scenario(RETENTION_MILLIS);
        reconcileForgedTransfer(scenario);
        scenario.runRepair(kind, WRITERS.getLast());
        DurableState state = scenario.getCluster().getDurableState();
        int group =
                state.getTopology().findOwner(LEDGER.service(), LEDGER.key()).group();
        long endOffset = state.getHistory(group).getEndOffset();

        scenario.runFor(RETENTION_MILLIS);
        scenario.runCommand(USER, LEDGER, set(1));
        scenario.waitUntil(
                "the booking has expired", () -> state.getHistory(group).getStartOffset() >= endOffset);

        assertThat(state.getRetainedWorklists(group).entries())
                .filteredOn(entry -> entry.decodeRecord() instanceof StreamRecord.ReconcilerChildFailed)
                .extracting(RetainedWorklists.Entry::epoch)
                .containsExactly(2);
        scenario.assertPromisesHold();
    }

    private static void reconcileForgedTransfer(Scenario scenario) {
        scenario.runCommand(
                WRITERS.getFirst(), LEDGER, new Instruction.Put(BOOKED_FIELD, new Value.Bytes(new byte[1])));
        scenario.runCommand(WRITERS.getLast(), LEDGER, new Instruction.Put(BOOKED_FIELD, new Value.Int(0)));
        scenario.runCommand(FORGER, B, set(99));
        scenario.runCommand(USER, B, GET, new Instruction.PlusRegister(new Instruction.Emit(EffectType.TRANSFER, 0)));
        scenario.runFor(1_000);
        scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.runFor(1_000);
    }
}
