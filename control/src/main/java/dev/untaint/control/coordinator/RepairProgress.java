package dev.untaint.control.coordinator;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * When one open repair last made progress, as one replica of the metadata group has seen it. It is not durable.
 *
 * <p>A new leader repeats the work of its predecessor's tracer. So once a leader has changed repeatedly,
 * only durable results count as progress, until all leaders have lasted for {@link RepairStatus#BLOCKED_MILLIS}.
 */
final class RepairProgress {
    private static final int REPEATED_CHANGE_COUNT = 2;

    private record Leadership(long term, long changeCount) {}

    private final Repair.State state;
    /** By the name of the group. */
    private final Map<String, Leadership> leaderships = new TreeMap<>();

    /** By group: the work in its first report of the commit. */
    private final Map<Integer, Long> firstReportedWork = new TreeMap<>();

    private long leaderChangeMillis;
    private long progressMillis;
    private long activity;
    private long sweptFields;

    RepairProgress(Repair.State state, long nowMillis) {
        this.state = state;
        progressMillis = nowMillis;
    }

    /** Each state of a repair gets a new instance. */
    Repair.State getState() {
        return state;
    }

    void recordLeader(String groupName, long term, long nowMillis) {
        Leadership last = leaderships.putIfAbsent(groupName, new Leadership(term, 0));
        if (last != null && term > last.term) {
            leaderships.put(groupName, new Leadership(term, last.changeCount + 1));
            leaderChangeMillis = nowMillis;
        }
    }

    void recordCoordinatorChange(long nowMillis) {
        leaderships.merge(
                Coordinator.METADATA_GROUP_NAME,
                new Leadership(0, 1),
                (last, _) -> new Leadership(0, last.changeCount + 1));
        leaderChangeMillis = nowMillis;
    }

    /** {@code nextActivity} changes with any work, and {@code nextSweptFields} grows with durable work. */
    void recordWork(long nextActivity, long nextSweptFields, long nowMillis) {
        if (nextSweptFields > sweptFields
                || (nextActivity != activity && listUnstableGroups(nowMillis).isEmpty())) {
            progressMillis = nowMillis;
        }
        activity = nextActivity;
        sweptFields = Math.max(sweptFields, nextSweptFields);
    }

    /** Returns the work of {@code group} since its first report of the commit, which is no progress by itself. */
    long subtractFirstReport(int group, long work) {
        return work - firstReportedWork.computeIfAbsent(group, _ -> work);
    }

    boolean isBlocked(long nowMillis) {
        return nowMillis - progressMillis >= RepairStatus.BLOCKED_MILLIS;
    }

    /** Describes the groups whose leader has changed repeatedly, unless all leaders have lasted since. */
    List<String> listUnstableGroups(long nowMillis) {
        return leaderships.entrySet().stream()
                .filter(entry -> entry.getValue().changeCount >= REPEATED_CHANGE_COUNT
                        && nowMillis - leaderChangeMillis < RepairStatus.BLOCKED_MILLIS)
                .map(entry -> entry.getKey() + " (leader changes)")
                .toList();
    }
}
