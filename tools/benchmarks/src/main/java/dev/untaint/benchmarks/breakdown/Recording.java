package dev.untaint.benchmarks.breakdown;

import dev.untaint.control.group.RepairTimeline;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that was measured of one repair. Times count from its submission.
 *
 * @param doneMillis when a poll returned {@code done}; null if none did
 * @param endMillis when the sweep had ended too, or the repair was given up
 * @param timelines by the name of each log node that has led during the repair
 * @param hosts the host of each log node, and that of each shard's owner before the repair, by their names
 * @param failures what could not be measured, and why
 */
record Recording(
        @Nullable Long doneMillis,
        long endMillis,
        Map<String, List<RepairTimeline.Phase>> timelines,
        Map<String, String> hosts,
        List<String> logNodes,
        Map<String, Samples> samples,
        Map<String, DiskSpeed> disks,
        Map<String, Long> roundTripMicros,
        List<String> failures) {
    /** The live traffic alone. */
    static final Window BASELINE = new Window(-2_000, 0);

    @Nullable Samples findSamples(String nodeOrShard) {
        String host = hosts.get(nodeOrShard);
        return host == null ? null : samples.get(host);
    }
}
