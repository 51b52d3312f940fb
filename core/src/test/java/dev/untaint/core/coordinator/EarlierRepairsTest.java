package dev.untaint.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.repair.EngineSetup;
import dev.untaint.core.repair.Pin;
import dev.untaint.core.repair.RepairKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.repair.TraceCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EarlierRepairsTest {
    private static final Repair.State UNAPPLIED = new Repair.Unapplied("");

    private final EarlierRepairs earlier = new EarlierRepairs(
            List.of(
                    createRepair(1, RepairKind.REMOVE, 0, new Repair.Committed(1, Stamp.ZERO, TraceCounts.ZERO, false)),
                    createRepair(2, RepairKind.REPLAY, 0, UNAPPLIED),
                    createRepair(3, RepairKind.REPLAY, 0, createCommit(2)),
                    createRepair(4, RepairKind.REMOVE, 0, createCommit(3)),
                    createRepair(5, RepairKind.REVERT, 3, createCommit(4))),
            List.of());

    @Test
    void selectorsStandUntilTheirRepairIsReverted() {
        EngineSetup resubmission = earlier.createEngineSetup(createRepair(6, RepairKind.RESUBMIT, 4, UNAPPLIED));
        EngineSetup revert = earlier.createEngineSetup(createRepair(6, RepairKind.REVERT, 4, UNAPPLIED));

        assertThat(resubmission.standingSelectors())
                .extracting(Selector::principal)
                .containsExactly("p1", "p4");
        assertThat(revert.standingSelectors()).extracting(Selector::principal).containsExactly("p1");
        assertThat(revert.targetEpoch()).isEqualTo(3);
    }

    @Test
    void pinsOfCommittedRepairsArePermanent() {
        assertThat(earlier.listPins(createRepair(6, RepairKind.REMOVE, 0, UNAPPLIED)))
                .extracting(Pin::field)
                .containsExactlyInAnyOrder("f1", "f3", "f4", "f5", "f6");
    }

    @Test
    void targetMustBeACommittedRepairOfThisRelease() {
        assertThat(findError(RepairKind.REVERT, 4)).isNull();
        assertThat(findError(RepairKind.RESUBMIT, 5)).isNull();
        assertThat(findError(RepairKind.REVERT, 9)).isInstanceOf(CommandResult.NotFound.class);
        assertThat(findError(RepairKind.RESUBMIT, 1)).asString().contains("earlier release");
        assertThat(findError(RepairKind.RESUBMIT, 2)).asString().contains("has not committed");
        assertThat(findError(RepairKind.REVERT, 5)).asString().contains("has marked no requests");
    }

    private @Nullable CommandResult findError(RepairKind kind, long targetId) {
        return earlier.findTargetError(
                new MetadataCommand.Create(Selector.NONE, "", false, "", 0, 0, kind, targetId, List.of()));
    }

    private static Repair.State createCommit(int epoch) {
        return new Repair.Committed(epoch, Stamp.ZERO, TraceCounts.ZERO);
    }

    private static Repair createRepair(long id, RepairKind kind, long targetId, Repair.State state) {
        return new Repair(
                id,
                new Selector("p" + id, 0, 1, null, null),
                "",
                "",
                0,
                0,
                null,
                state,
                kind,
                targetId,
                List.of(new Pin("s", "f" + id)));
    }
}
