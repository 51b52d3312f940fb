package dev.untaint.analysis.trace.closure;

import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.repair.Finding;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The child requests that a time range marks, and whose senders may be kept. Such a child can be the timer of an honest
 * request from before the range, which only an operator can tell. One thread uses it at a time.
 */
public final class MarkedChildren {
    private static final int BYTES_PER_CHILD = 64;

    private record Entry(long senderId, String subject) {}

    /** Decides whether a repair newly removes a child although it keeps its sender. */
    public interface LossTest {
        boolean test(long childId, long senderId);
    }

    private final Long2ObjectOpenHashMap<Entry> entries = new Long2ObjectOpenHashMap<>();

    public void addChild(RequestInfo child, String service, String handler) {
        entries.put(child.id(), new Entry(child.parentId(), (service + "/" + handler).intern()));
    }

    /** Counts, by service and handler, the children that {@code isLost} accepts. */
    public List<Finding> listFindings(LossTest isLost) {
        Map<String, Long> counts = new HashMap<>();
        entries.long2ObjectEntrySet().fastForEach(entry -> {
            if (isLost.test(entry.getLongKey(), entry.getValue().senderId)) {
                counts.merge(entry.getValue().subject, 1L, Long::sum);
            }
        });
        return Finding.sumCounts(counts.entrySet().stream()
                .map(count -> new Finding(Finding.Kind.MARKED_CHILDREN, count.getKey(), count.getValue())));
    }

    public long getAllocatedBytes() {
        return (long) entries.size() * BYTES_PER_CHILD;
    }
}
