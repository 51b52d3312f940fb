package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.GET;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.set;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random repairs take away, and restore, the write without which the add of a reconciler's child does not apply. */
class MissingBookingTest {
    private static final ServiceKey LEDGER = new ServiceKey("s0", "k0");
    private static final String BOOKED_FIELD = "b";
    private static final List<String> WRITERS = List.of("text writer", "number writer", "number writer");

    static IntStream listSeeds() {
        return IntStream.range(0, 16);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void bookingHasAnOpenRowExactlyWhileItIsMissing(int seed) {
        var scenario = new Scenario();
        scenario.runCommand(
                WRITERS.getFirst(), LEDGER, new Instruction.Put(BOOKED_FIELD, new Value.Bytes(new byte[1])));
        scenario.runCommand(WRITERS.getLast(), LEDGER, new Instruction.Put(BOOKED_FIELD, new Value.Int(0)));
        scenario.runCommand(FORGER, B, set(99));
        scenario.runCommand(USER, B, GET, new Instruction.PlusRegister(new Instruction.Emit(EffectType.TRANSFER, 0)));
        scenario.runFor(1_000);
        scenario.runRepair(RepairKind.REMOVE, FORGER);
        scenario.runFor(1_000);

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
}
