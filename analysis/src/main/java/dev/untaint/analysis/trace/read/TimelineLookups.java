package dev.untaint.analysis.trace.read;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.TimelineCache;
import dev.untaint.analysis.trace.closure.Workers;
import java.util.List;

/**
 * Looks up the timelines of many tasks' fields together. Each thread takes a range of terms, which the
 * history stores consecutively, so a part of a file is read once and by one thread.
 */
public final class TimelineLookups {
    /** The reads of fewer fields hardly overlap. */
    private static final int MIN_FIELD_COUNT = 3;

    private static final int MIN_TASK_FIELDS = 32;
    private static final int RANGES_PER_THREAD = 4;
    private static final int WORK_PER_FIELD = 8;

    public final TimelineCache cache;

    private final Workers workers;
    private final long capacityBytes;

    public TimelineLookups(History history, Workers workers, long capacityBytes) {
        this.workers = workers;
        this.capacityBytes = capacityBytes;
        cache = history.createReader().createTimelineCache(capacityBytes);
    }

    /** Loads the fields of {@code sources} into the cache, and clears them. No reader may run meanwhile. */
    public void loadFields(List<TimelinePrefetch> sources) {
        long fieldCount = 0;
        for (TimelinePrefetch source : sources) {
            fieldCount += source.getFieldCount();
        }
        if (fieldCount >= MIN_FIELD_COUNT) {
            if (cache.getAllocatedBytes() > capacityBytes / 4 * 3) {
                cache.clear();
            }
            TimelinePrefetch all = new TimelinePrefetch();
            sources.forEach(all::moveFrom);
            int rangeCount = Math.clamp(fieldCount / MIN_TASK_FIELDS, 1, RANGES_PER_THREAD * workers.getParallelism());
            List<Runnable> tasks = all.createTasks(rangeCount, cache::loadTimelines);
            workers.runTasks(
                    tasks.size(),
                    WORK_PER_FIELD * fieldCount,
                    index -> tasks.get(index).run());
        }
        sources.forEach(TimelinePrefetch::clear);
    }
}
