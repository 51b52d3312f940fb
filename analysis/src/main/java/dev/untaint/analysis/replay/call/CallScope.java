package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.field.FieldScope;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.analysis.replay.state.CallState;
import dev.untaint.analysis.replay.state.CallStore;
import dev.untaint.analysis.trace.closure.MarkedChildren;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.replay.StopReason;
import dev.untaint.protocol.task.ItemResult;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the calls of one partition share, and what they have produced. One thread uses it at a time. */
public final class CallScope {
    /**
     * An encoded {@link TaskItem}. {@code onResult} must run on the partition's thread.
     *
     * @param mayBeLink it has predicted values, which earlier items of its task can correct
     */
    public record PendingItem(
            int shardId, long timestamp, byte[] content, boolean mayBeLink, Consumer<ItemResult> onResult) {
        /** Creates an item whose position in its task does not matter. */
        public PendingItem(int shardId, byte[] content, Consumer<ItemResult> onResult) {
            this(shardId, 0, content, false, onResult);
        }
    }

    /**
     * A tentative stop.
     *
     * @param isOrphan the call has not found its caller, so it has not lost its later steps
     */
    public record Stop(StepOrder order, StopReason reason, boolean isOrphan) {}

    /** The timestamps at which a new child starts, and at which its sleep beyond the cut ends. */
    record Sleep(long dueTimestamp, long wakeTimestamp) {}

    private record QueuedCall(long timestamp, CallState call) implements Comparable<QueuedCall> {
        @Override
        public int compareTo(QueuedCall other) {
            return Long.compare(timestamp, other.timestamp);
        }
    }

    public final ReplayContext context;
    public final RequestTable requests;
    public final FieldScope fields;
    public final CallStore store;
    public final MarkedChildren markedChildren = new MarkedChildren();
    public final RepeatedReruns repeatedReruns = new RepeatedReruns();
    public final List<EngineMessage> outbox = new ArrayList<>();
    public final List<PendingItem> items = new ArrayList<>();
    public final Map<CallState, Stop> stops = new LinkedHashMap<>();

    /** The calls of new children that sleep beyond the cut, until when. Like stops, they count once their pass ends. */
    public final Map<CallState, Long> sleepers = new LinkedHashMap<>();

    /** The roots of the new children that any pass has held for a sleep that has not ended. */
    final Map<CallState, Sleep> sleepingRoots = new LinkedHashMap<>();

    /** The calls of replacements with a sleep that the present cut has ended in any pass, with that end. */
    final Map<CallState, Long> cutWakeups = new LinkedHashMap<>();

    /** The roots of the new children that are not due yet, with their due timestamps. */
    final Map<CallState, Long> heldRoots = new LinkedHashMap<>();

    /** Of the calls among {@link #items}. */
    public long oldestItemTimestamp = Long.MAX_VALUE;

    /** The earliest due timestamp of a new child that has turned out to have an original, or to be released. */
    public long refutedTimestamp = Long.MAX_VALUE;

    /** The roots that have run as new children while their earlier delivery waits, with their first due timestamps. */
    final Map<CallState, Long> provisionalRoots = new HashMap<>();

    /** The active calls whose caller has not responded. */
    final Set<CallState> unbound = new LinkedHashSet<>();

    private final PriorityQueue<QueuedCall> queue = new PriorityQueue<>();

    public CallScope(ReplayContext context, RequestTable requests, long maxExpandedBytes) {
        this.context = context;
        this.requests = requests;
        fields = new FieldScope(context, requests::isRemoved);
        store = new CallStore(fields, maxExpandedBytes);
    }

    /**
     * Queues an evaluation. Removed calls go first, so that no step sees only a part of a removed request on
     * its key.
     */
    public void schedule(CallState call) {
        boolean isRemoved = requests.isRemoved(call.requestId);
        if (!call.queued || isRemoved) {
            call.queued = true;
            queue.add(new QueuedCall(isRemoved ? Long.MIN_VALUE + call.timestamp : call.timestamp, call));
        }
    }

    public @Nullable CallState pollCall() {
        for (QueuedCall first; (first = queue.poll()) != null; ) {
            if (first.call.queued) {
                first.call.queued = false;
                return first.call;
            }
        }
        return null;
    }

    /** The links of a chain must leave in one task, so a round does not end before such a call. */
    public boolean hasSpeculativeCall() {
        return !queue.isEmpty() && queue.element().call.isSpeculative();
    }

    public int getQueuedCount() {
        return queue.size();
    }

    /** Combines the parts of a message into a hash other than 0, which tells whether it must be sent again. */
    static long hashMessage(long flags, StepOrder order, byte @Nullable [] content) {
        long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(flags + 1) + order.timestamp()) + order.epoch();
        for (long element : order.tiePath()) {
            hash = HashCommon.murmurHash3(hash) + element;
        }
        hash = HashCommon.murmurHash3(hash);
        return (content == null ? hash : ByteSlice.computeHash(hash, content)) | 1;
    }
}
