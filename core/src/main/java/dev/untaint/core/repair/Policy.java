package dev.untaint.core.repair;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What administrators have ordered of all shards, apart from repairs. The metadata group decides it, and each log group
 * saves it in its own log, so it stays in force without the coordinator.
 *
 * @param version increases with each change
 * @param resubmission the one that is running
 */
public record Policy(
        long version,
        List<Containment> containments,
        @Nullable ResubmissionOrder resubmission) {
    public static final Policy EMPTY = new Policy(0, List.of(), null);

    /** Resubmits the repair of {@code epoch}. The rate is per shard, and 0 pauses. */
    public record ResubmissionOrder(int epoch, int requestsPerSecond) {}

    public @Nullable Containment findContainment(String principal) {
        for (int index = 0; index < containments.size(); index++) {
            if (containments.get(index).principal().equals(principal)) {
                return containments.get(index);
            }
        }
        return null;
    }
}
