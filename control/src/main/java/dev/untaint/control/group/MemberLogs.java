package dev.untaint.control.group;

import dev.untaint.model.repair.MemberBatch;
import dev.untaint.protocol.message.ControlMessage.BatchCount;
import dev.untaint.protocol.message.ControlMessage.MemberSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The member batches of a trace, in one sequence for each tracer that found them. It runs on the owner thread.
 *
 * <p>Batches are delivered in causal order: those of one call together, and after all that this call could have seen.
 * So whichever leaders fail, every member that a surviving tracer has is justified by others that it has.
 */
final class MemberLogs {
    /** {@code dependencies} is null unless the batch is the last of its call. */
    record Entry(MemberBatch batch, @Nullable List<BatchCount> dependencies) {}

    private static final class Log {
        final List<Entry> entries = new ArrayList<>();
        int deliveredCount;
    }

    private final Map<MemberSource, Log> logs =
            new TreeMap<>(Comparator.comparingInt(MemberSource::group).thenComparing(MemberSource::firstRunId));
    private final Consumer<MemberBatch> onDelivery;

    MemberLogs(Consumer<MemberBatch> onDelivery) {
        this.onDelivery = onDelivery;
    }

    List<BatchCount> listDeliveredCounts() {
        List<BatchCount> counts = new ArrayList<>(logs.size());
        for (Map.Entry<MemberSource, Log> entry : logs.entrySet()) {
            if (entry.getValue().deliveredCount > 0) {
                counts.add(new BatchCount(entry.getKey(), entry.getValue().deliveredCount));
            }
        }
        return counts;
    }

    /** Includes the entries that wait for their delivery. */
    int getEntryCount(MemberSource source) {
        return getLog(source).entries.size();
    }

    Entry getEntry(MemberSource source, int index) {
        return getLog(source).entries.get(index);
    }

    /** Adds the output of one call of the local tracer, which needs no delivery. */
    void addFound(MemberSource source, List<MemberBatch> batches) {
        Log log = getLog(source);
        for (int index = 0; index < batches.size(); index++) {
            log.entries.add(new Entry(batches.get(index), index == batches.size() - 1 ? listDeliveredCounts() : null));
        }
        log.deliveredCount = log.entries.size();
    }

    /** Ignores any entry but the next. */
    void addReceived(MemberSource source, int index, Entry entry) {
        if (index != getEntryCount(source)) {
            return;
        }
        getLog(source).entries.add(entry);
        for (boolean hasDelivered = deliverNextCall(getLog(source)); hasDelivered; ) {
            hasDelivered = false;
            for (Log log : logs.values()) {
                hasDelivered |= deliverNextCall(log);
            }
        }
    }

    /** The batches for which they wait may be lost with a leader. */
    void discardUndelivered() {
        logs.values()
                .forEach(log -> log.entries
                        .subList(log.deliveredCount, log.entries.size())
                        .clear());
    }

    private boolean deliverNextCall(Log log) {
        for (int lastIndex = log.deliveredCount; lastIndex < log.entries.size(); lastIndex++) {
            List<BatchCount> dependencies = log.entries.get(lastIndex).dependencies;
            if (dependencies != null) {
                boolean isReady = areDelivered(dependencies);
                while (isReady && log.deliveredCount <= lastIndex) {
                    onDelivery.accept(log.entries.get(log.deliveredCount++).batch);
                }
                return isReady;
            }
        }
        return false;
    }

    private boolean areDelivered(List<BatchCount> dependencies) {
        for (BatchCount dependency : dependencies) {
            Log log = logs.get(dependency.source());
            if (log == null || log.deliveredCount < dependency.count()) {
                return false;
            }
        }
        return true;
    }

    private Log getLog(MemberSource source) {
        return logs.computeIfAbsent(source, _ -> new Log());
    }
}
