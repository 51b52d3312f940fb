package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The new child requests of the earlier replays, and their releases, as far as this group has them. No step record
 * names such a child, so the request index lacks it. Only the engine's thread changes it, between parallel phases.
 */
public final class NewChildIndex {
    private static final int ENTRY_BYTES = 500;

    /**
     * The last revision of the root of a new child.
     *
     * @param origin has the request with its time
     * @param sender the call that binds the root
     * @param input null if it is not sent
     * @param hasRun it is neither held nor removed
     */
    public record Entry(
            RequestInfo request,
            RequestOrigin origin,
            CallAddress root,
            CallAddress sender,
            String handler,
            byte @Nullable [] input,
            boolean hasRun) {
        /** Like an original, a child that has run also matches if only its send is past the retention. */
        public boolean isMatchedBy(Selector selector) {
            return hasRun ? selector.matches(origin) == Match.YES : selector.matches(origin.request());
        }

        /** Returns whether the child replaces an aborted one, whose root is {@link #sender}. */
        public boolean isReplacement() {
            return sender.requestId() != request.parentId();
        }
    }

    private final ReplayContext context;
    private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();

    /** By the id of a released child: the id under which it was held. */
    private final Long2LongOpenHashMap heldIds = new Long2LongOpenHashMap();

    /** By the id of a replacement: the cutover of the first repair that has run it. */
    private final Long2LongOpenHashMap firstCutoverTimestamps = new Long2LongOpenHashMap();

    private long inputBytes;

    public NewChildIndex(ReplayContext context) {
        this.context = context;
    }

    /** Reads the history before the end offset. Returns the released children. */
    public List<RequestInfo> load(RecordReader records) {
        List<RequestInfo> releasedChildren = new ArrayList<>();
        readEntries(
                        records.reader,
                        context.topology,
                        context.job.trace().earlierClosures(),
                        context.endOffset,
                        added -> releasedChildren.add(addRelease(added)))
                .forEach(this::addEntries);
        for (Entry entry : entries.values()) {
            inputBytes += entry.input == null ? 0 : entry.input.length;
        }
        return releasedChildren;
    }

    private void addEntries(int epoch, Map<Long, Entry> added) {
        entries.putAll(added);
        long cutoverTimestamp = context.earlier.getCutoverTimestamp(epoch);
        for (Entry entry : added.values()) {
            if (entry.hasRun && entry.isReplacement()) {
                firstCutoverTimestamps.putIfAbsent(entry.request.id(), cutoverTimestamp);
            }
        }
    }

    /** Returns the new children of {@code closures} by epoch and id, and passes their releases to {@code onRelease}. */
    public static SortedMap<Integer, Map<Long, Entry>> readEntries(
            HistoryReader reader,
            Topology topology,
            List<Closure> closures,
            long endOffset,
            Consumer<StreamRecord.SendAdded> onRelease) {
        SortedMap<Integer, Map<Long, Entry>> entriesByEpoch = new TreeMap<>();
        RevisionLog.visitNewChildren(reader, closures, endOffset, record -> {
            if (record instanceof StreamRecord.SendAdded added) {
                onRelease.accept(added);
            } else if (record instanceof StreamRecord.Revised revised) {
                addRevision(topology, revised, entriesByEpoch.computeIfAbsent(revised.epoch(), _ -> new TreeMap<>()));
            }
        });
        return entriesByEpoch;
    }

    private static void addRevision(Topology topology, StreamRecord.Revised revised, Map<Long, Entry> added) {
        String service = topology.getShard(revised.shardId()).service();
        for (CallRevision call : KeyRevision.decode(revised.revision()).calls()) {
            long id = call.request().id();
            ChildBinding binding = call.binding();
            if (call.isNewChildRoot() && binding != null) {
                added.put(
                        id,
                        new Entry(
                                call.request(),
                                RequestOrigin.ofNewChild(
                                        binding.toSelectable(call.request()),
                                        service,
                                        call.handler(),
                                        binding.getDueMillis()),
                                new CallAddress(service, revised.key(), id, ""),
                                binding.sender(),
                                call.handler(),
                                binding.input(),
                                call.kind() == CallRevision.Kind.RERUN));
            } else if (call.path().isEmpty()) {
                added.remove(id);
            }
        }
    }

    /** Returns the request as which the child is released. */
    public RequestInfo addRelease(StreamRecord.SendAdded added) {
        heldIds.put(added.send().childId(), added.getHeldId());
        return added.sender().createChild(added.send().childId());
    }

    public Collection<Entry> getEntries() {
        return entries.values();
    }

    public @Nullable Entry findEntry(long requestId) {
        return entries.get(requestId);
    }

    /** Returns the id under which the released child {@code requestId} was held, or 0. */
    public long findHeldId(long requestId) {
        return heldIds.get(requestId);
    }

    /** Returns the cutover of the first repair that has run {@code replacementId}, or 0. */
    public long getFirstCutoverTimestamp(long replacementId) {
        return firstCutoverTimestamps.get(replacementId);
    }

    long getAllocatedBytes() {
        return ((long) entries.size() + heldIds.size()) * ENTRY_BYTES + inputBytes;
    }
}
