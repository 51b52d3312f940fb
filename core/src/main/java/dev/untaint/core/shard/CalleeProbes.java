package dev.untaint.core.shard;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.CallMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Holds the calls of resubmitted requests until their callees' shards serve. A call runs at most once, so one that is
 * sent to a shard that is down fails its request midway, and no client would send it again. Nothing here is durable.
 */
final class CalleeProbes {
    /** A shard that answered a probe this recently is assumed to serve. */
    private static final long FRESH_MILLIS = 100;

    /** After this long the calls are sent anyway, and fail. */
    private static final long MAX_WAIT_MILLIS = 3_600_000;

    private record Waiter(Call caller, List<CallTarget> targets, long startMillis) {}

    private final Session session;
    private final ShardContext context;
    private final Map<Integer, Long> answerMillis = new HashMap<>();
    private final Set<Integer> probedIds = new TreeSet<>();

    /** Bounded by the calls in progress. */
    private final List<Waiter> waiters = new ArrayList<>();

    CalleeProbes(Session session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    /** Sends the calls of {@code caller}, now or later. */
    void dispatchWhenServing(Call caller, List<CallTarget> targets) {
        Waiter waiter = new Waiter(caller, targets, context.getMonotonicMillis());
        if (!tryDispatch(waiter)) {
            waiters.add(waiter);
        }
    }

    void onProbe(int senderNodeId) {
        if (session.isDispatching(context.getMonotonicMillis())) {
            session.send(senderNodeId, new CallMessage.ProbeReply());
        }
    }

    void onReply(int senderNodeId) {
        answerMillis.put(senderNodeId, context.getMonotonicMillis());
        waiters.removeIf(this::tryDispatch);
    }

    void onDisconnect(int nodeId) {
        answerMillis.remove(nodeId);
    }

    /** Probes again the shards that have not answered. */
    void onTick() {
        probedIds.clear();
        waiters.removeIf(this::tryDispatch);
    }

    private boolean tryDispatch(Waiter waiter) {
        if (waiter.caller.hasEnded()) {
            return true;
        }
        boolean serving = true;
        for (CallTarget target : waiter.targets) {
            ShardInfo owner = context.topology.findOwner(target.service(), target.key());
            if (owner != null
                    && answerMillis.getOrDefault(owner.id(), Long.MIN_VALUE) < waiter.startMillis - FRESH_MILLIS) {
                serving = false;
                if (probedIds.add(owner.id())) {
                    session.send(owner.id(), new CallMessage.Probe());
                }
            }
        }
        boolean ready = serving || context.getMonotonicMillis() - waiter.startMillis > MAX_WAIT_MILLIS;
        if (ready) {
            session.outgoingCalls.dispatch(waiter.caller, waiter.targets);
        }
        return ready;
    }
}
