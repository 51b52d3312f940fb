package dev.untaint.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a new repair is to do.
 *
 * @param selector null if the repair has a target
 * @param targetRepairId the repair to resubmit or revert, else null
 * @param pins the fields that keep their original writes for good, each as {@code SERVICE/FIELD}
 */
public record RepairRequest(
        Mode mode, @Nullable Selector selector, @Nullable String targetRepairId, List<String> pins) {
    /** The kind of a repair. */
    public enum Mode {
        REMOVE,
        REPLAY,
        RESUBMIT,
        REVERT
    }

    public RepairRequest {
        boolean hasTarget = mode == Mode.RESUBMIT || mode == Mode.REVERT;
        if (hasTarget != (targetRepairId != null) || hasTarget == (selector != null)) {
            throw new IllegalArgumentException(
                    "mode " + mode + " needs " + (hasTarget ? "only targetRepairId" : "only selector"));
        }
        pins = List.copyOf(pins);
    }

    /** Removes the selected commands, and every request that they have tainted. */
    public static RepairRequest remove(Selector selector) {
        return new RepairRequest(Mode.REMOVE, selector, null, List.of());
    }

    /** Removes the selected commands, and runs the requests that they have tainted again. */
    public static RepairRequest replay(Selector selector) {
        return new RepairRequest(Mode.REPLAY, selector, null, List.of());
    }

    /** Restores the honest requests that an earlier repair has removed, and replays. */
    public static RepairRequest resubmit(String repairId) {
        return new RepairRequest(Mode.RESUBMIT, null, repairId, List.of());
    }

    /** As {@link #resubmit}, and also restores the commands that the earlier repair has marked. */
    public static RepairRequest revert(String repairId) {
        return new RepairRequest(Mode.REVERT, null, repairId, List.of());
    }

    public RepairRequest withPins(List<String> otherPins) {
        return new RepairRequest(mode, selector, targetRepairId, otherPins);
    }
}
