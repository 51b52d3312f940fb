package dev.untaint.control.group;

import dev.untaint.protocol.environment.Leases;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The part of a group's replicated state that says which nodes have opened each stream, and how long its lease is. */
public final class StreamOwners {
    private static final int MAX_OPENINGS = 16;

    /** The last writer epoch of one node. */
    public record Opening(int nodeId, long writerEpoch) {}

    /** One stream in a checkpoint. The last opening is the newest. The extension is that of the last append. */
    public record Entry(int shardId, List<Opening> openings, int leaseExtensionMillis) {}

    private final Map<Integer, Entry> entries = new HashMap<>();

    StreamOwners(List<Entry> snapshot) {
        snapshot.forEach(entry -> entries.put(entry.shardId, entry));
    }

    List<Entry> createSnapshot() {
        return List.copyOf(entries.values());
    }

    void addOpening(int shardId, int nodeId, long writerEpoch) {
        List<Opening> openings = new ArrayList<>(getEntry(shardId).openings);
        openings.removeIf(opening -> opening.nodeId == nodeId);
        if (openings.size() == MAX_OPENINGS) {
            openings.removeFirst();
        }
        openings.add(new Opening(nodeId, writerEpoch));
        entries.put(shardId, new Entry(shardId, List.copyOf(openings), 0));
    }

    void setLeaseExtension(int shardId, int extensionMillis) {
        Entry entry = getEntry(shardId);
        if (entry.leaseExtensionMillis != extensionMillis) {
            entries.put(shardId, new Entry(shardId, entry.openings, extensionMillis));
        }
    }

    /** Returns the longest extension if another group, or an earlier release, has granted the lease. */
    int getLeaseExtensionMillis(int shardId) {
        return getEntry(shardId).leaseExtensionMillis;
    }

    /** Returns the home node if this group has never granted the stream. */
    int getOwnerNodeId(int shardId) {
        List<Opening> openings = getEntry(shardId).openings;
        return openings.isEmpty() ? shardId : openings.getLast().nodeId;
    }

    /** Returns 0 if the node has not opened the stream in this group. */
    long getWriterEpoch(int shardId, int nodeId) {
        return getEntry(shardId).openings.stream()
                .filter(opening -> opening.nodeId == nodeId)
                .mapToLong(Opening::writerEpoch)
                .findFirst()
                .orElse(0);
    }

    private Entry getEntry(int shardId) {
        Entry entry = entries.get(shardId);
        return entry != null ? entry : new Entry(shardId, List.of(), Leases.MAX_EXTENSION_MILLIS);
    }
}
