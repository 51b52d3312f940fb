package dev.untaint.core.shard.call;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The callee's side of {@link OutgoingLinks}: remembers each call of a child request, and its answer, until the caller
 * has settled it. So the call runs at most once, however often it is sent.
 *
 * <p>A link lasts as long as the process, across its sessions. A crash loses it, which the caller sees from the new
 * link id. A graceful stop closes it, and waits until the caller has every answer and sends no more calls.
 */
public final class IncomingLinks {
    /** A caller that has been silent for this long sends a sync before any call, so a stop need not wait for it. */
    private static final long IDLE_MILLIS = 2_000;

    private static final class CallState {
        @Nullable CallMessage answer;

        /** A sync has listed the call as open since its answer was sent. It may have crossed that answer. */
        boolean listed;
    }

    private static final class Link {
        final long linkId;
        final long sessionId;
        final Long2ObjectOpenHashMap<CallState> calls = new Long2ObjectOpenHashMap<>();
        long sequence;
        long[] openCallIds = new long[0];
        long syncMillis;
        boolean finished;

        Link(long linkId, long sessionId) {
            this.linkId = linkId;
            this.sessionId = sessionId;
        }

        boolean isSettled(long callId) {
            return callId < sequence && Arrays.binarySearch(openCallIds, callId) < 0;
        }
    }

    private final ShardContext context;

    /** By the caller's node id. */
    private final Map<Integer, Link> links = new LinkedHashMap<>();

    private boolean closed;

    public IncomingLinks(ShardContext context) {
        this.context = context;
    }

    /** Returns what sends the answer to the call, or null if the call must be ignored. */
    @Nullable Consumer<CallMessage> acceptCall(int callerNodeId, long linkId, long callId) {
        Link link = links.get(callerNodeId);
        if (link == null || link.linkId != linkId || link.isSettled(callId) || link.calls.containsKey(callId)) {
            return null;
        }
        CallState call = new CallState();
        link.calls.put(callId, call);
        return answer -> {
            call.answer = answer;
            send(callerNodeId, answer);
        };
    }

    public void onSync(int callerNodeId, CallMessage.LinkSync sync) {
        Link link = links.get(callerNodeId);
        if (link == null || link.sessionId != sync.sessionId()) {
            link = new Link(context.createMessageId(), sync.sessionId());
            link.finished = closed;
            links.put(callerNodeId, link);
        }
        if (sync.sequence() <= link.sequence) {
            return;
        }
        link.sequence = sync.sequence();
        link.openCallIds = sync.openCallIds();
        link.syncMillis = context.getMonotonicMillis();
        link.finished |= sync.closedLinkId() == link.linkId && sync.openCallIds().length == 0;
        link.calls.keySet().removeIf(link::isSettled);
        LongArrayList missingCallIds = new LongArrayList();
        for (long callId : sync.openCallIds()) {
            CallState call = link.calls.get(callId);
            if (call == null) {
                missingCallIds.add(callId);
            } else if (call.answer != null) {
                if (call.listed) {
                    send(callerNodeId, call.answer);
                }
                call.listed = !call.listed;
            }
        }
        send(
                callerNodeId,
                new CallMessage.LinkState(
                        sync.sessionId(), sync.sequence(), link.linkId, missingCallIds.toLongArray(), closed));
    }

    public void onDisconnect(int nodeId) {
        Link link = links.get(nodeId);
        if (link != null && closed) {
            link.finished = true;
        }
    }

    /** Tells the callers that the process stops. Call it repeatedly. Returns whether all have settled their calls. */
    public boolean close(long nowMillis) {
        closed = true;
        links.forEach((nodeId, link) -> {
            link.finished |= link.calls.isEmpty() && nowMillis - link.syncMillis > IDLE_MILLIS;
            if (!link.finished) {
                send(nodeId, new CallMessage.LinkClosed(link.linkId));
            }
        });
        return links.values().stream().allMatch(link -> link.finished);
    }

    private void send(int nodeId, CallMessage message) {
        context.environment.network().send(nodeId, message);
    }
}
