package dev.untaint.control.coordinator;

import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the committed repairs mean for the next run: their pins, their reverts, and which may be its target. */
record EarlierRepairs(Map<Long, Repair> repairs, Collection<Pin> servicePins, PolicyState policies) {
    /** Returns why {@code create} cannot have its target, or null. */
    @Nullable CommandResult findTargetError(MetadataCommand.Create create) {
        if (!create.kind().hasTarget()) {
            return null;
        }
        Repair target = repairs.get(create.targetRepairId());
        String name = "repair " + create.targetRepairId();
        if (target == null) {
            return new CommandResult.NotFound(name + " does not exist");
        }
        if (target.findCommit() == null) {
            return new CommandResult.Conflict(name + " has not committed");
        } else if (create.kind() != RepairKind.REAPPLY && policies.findResubmission(target.id()) != null) {
            return new CommandResult.Conflict(
                    name + " was resubmitted by an earlier release: its honest requests have run again under new ids,"
                            + " so restoring them would run them twice");
        } else if (create.kind() == RepairKind.REVERT && target.kind().hasTarget()) {
            return new CommandResult.Conflict(
                    name + " has marked no requests; to remove what it restored, plan a repair that selects them");
        }
        return null;
    }

    /** Returns the pins that are in force in the run of {@code repair}, or of a containment if that is null. */
    List<Pin> listPins(@Nullable Repair repair) {
        Stream<Pin> addedPins =
                Stream.concat(streamCommitted(), Stream.ofNullable(repair)).flatMap(pinning -> pinning.pins().stream());
        return Stream.concat(servicePins.stream(), addedPins).distinct().toList();
    }

    /** {@code repair} is null for a containment. */
    EngineSetup createEngineSetup(@Nullable Repair repair) {
        return createEngineSetup(repair, List.of(), 0);
    }

    /** A repair whose target is among {@code lostEpochs} computes all of those again. */
    EngineSetup createEngineSetup(@Nullable Repair repair, List<Integer> lostEpochs, long lossMillis) {
        List<Long> revertedIds = Stream.concat(streamCommitted(), Stream.ofNullable(repair))
                .filter(reverting -> reverting.kind() == RepairKind.REVERT)
                .map(Repair::targetRepairId)
                .toList();
        if (repair == null) {
            return new EngineSetup(RepairKind.REMOVE, 0, revertedIds);
        }
        Repair target = repairs.get(repair.targetRepairId());
        Repair.Committed commit = target == null ? null : target.findCommit();
        List<Long> resubmittedIds = streamCommitted()
                .map(Repair::id)
                .filter(id -> policies.findResubmission(id) != null)
                .toList();
        int targetEpoch = commit == null ? 0 : commit.epoch();
        return new EngineSetup(
                repair.kind(),
                targetEpoch,
                revertedIds,
                resubmittedIds,
                lostEpochs.contains(targetEpoch) ? lostEpochs : List.of(),
                lossMillis);
    }

    private Stream<Repair> streamCommitted() {
        return repairs.values().stream().filter(repair -> repair.findCommit() != null);
    }
}
