package dev.untaint.oracle.replay;

import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The children that are pending or held, unless they have started, and the cutovers that decide when one is due. */
final class Outbox {
    /** A child that a step has sent, or that a repair holds. */
    record Entry(Value.Bytes input, boolean isHeld) {}

    private final Map<Long, Entry> entries = new HashMap<>();
    private final Map<Long, Long> releasedIds = new HashMap<>();
    private final List<Long> cutoverTimestamps = new ArrayList<>();

    /** By new child: the cutover of the first repair that has run it. */
    private final Map<Long, Long> firstCutoverTimestamps = new HashMap<>();

    void addSend(Action.Send send) {
        entries.put(send.childId(), new Entry(send.input(), false));
    }

    /** Makes the child {@code heldId} pending as the request {@code requestId}. Returns false if it is not held. */
    boolean releaseChild(long heldId, long requestId) {
        Entry entry = entries.get(heldId);
        if (entry == null || !entry.isHeld) {
            return false;
        }
        entries.remove(heldId);
        entries.put(requestId, new Entry(entry.input, false));
        if (heldId != requestId) {
            releasedIds.put(heldId, requestId);
        }
        return true;
    }

    /** Returns the id under which {@code childId} was last released, or else {@code childId}. */
    long getReleasedId(long childId) {
        return releasedIds.getOrDefault(childId, childId);
    }

    /** Returns null unless the child waits with the same input. */
    @Nullable Entry findEntry(long requestId, Value.Bytes input) {
        Entry entry = entries.get(requestId);
        return entry != null && entry.input.equals(input) ? entry : null;
    }

    void addCutover(long timestamp) {
        cutoverTimestamps.add(timestamp);
    }

    /** Returns the cutover of the first repair that runs the new child {@code requestId}. */
    long getFirstCutoverTimestamp(long requestId) {
        return firstCutoverTimestamps.getOrDefault(requestId, cutoverTimestamps.getLast());
    }

    /** Returns when a new child is due. */
    Order computeDueOrder(Order send, long delayMillis) {
        return createOrder(send, RequestIds.addMillis(send.timestamp(), delayMillis));
    }

    /** The epoch of the result counts the cutovers that do not follow {@code timestamp}. */
    Order createOrder(Order predecessor, long timestamp) {
        int epoch = predecessor.epoch();
        while (epoch < cutoverTimestamps.size() && cutoverTimestamps.get(epoch) <= timestamp) {
            epoch++;
        }
        return new Order(epoch, timestamp);
    }

    /** Drops each child that the corrected history {@code pass} does not keep. */
    void replaceEntries(Pass pass) {
        pass.newChildren.forEach(
                child -> firstCutoverTimestamps.putIfAbsent(child.request().id(), cutoverTimestamps.getLast()));
        entries.clear();
        pass.pendingChildren.forEach(child -> entries.put(child.request().id(), new Entry(child.input(), false)));
        pass.heldChildren.forEach(child -> entries.put(child.request().id(), new Entry(child.input(), true)));
    }
}
