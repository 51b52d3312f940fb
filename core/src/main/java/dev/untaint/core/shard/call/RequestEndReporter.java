package dev.untaint.core.shard.call;

import dev.untaint.core.message.BoundedIds;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.EndedRequest;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.CallId;
import dev.untaint.core.record.Ids;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Tells a shard that holds effects which requests take no further step here, and which still run. The response goes
 * through this shard's group, which adds their senders. It keeps no state, since the query is repeated. Owner thread
 * only.
 */
public final class RequestEndReporter {
    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;

    RequestEndReporter(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    /** Returns the requests that have a call on this shard. */
    public LongSet collectRunningRequestIds() {
        return LongOpenHashSet.toSet(parts.runner.getCalls().stream().mapToLong(call -> call.request.id()));
    }

    public void onCheck(int requesterId, CallMessage.CheckRequests check) {
        if (!session.isServing(context.getMonotonicMillis())
                || parts.policy.getPolicy().containments().isEmpty()
                || check.layoutVersion() != context.topology.getVersion()
                || check.requestIds().length > EndedRequest.MAX_BATCH_SIZE) {
            return;
        }
        LongSet runningIds = collectRunningRequestIds();
        long[] endedIds;
        try {
            endedIds = Arrays.stream(check.requestIds())
                    .filter(id -> !runningIds.contains(id) && !mayResume(id))
                    .toArray();
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return;
        }
        if (endedIds.length > 0) {
            // An aborted call does not wait for its records.
            long position = session.stream.getLastPosition();
            var lookup = new StreamMessage.SenderLookup(requesterId, check.layoutVersion(), position, endedIds);
            session.stream.awaitDurable(position, () -> context.group.send(lookup));
        }
    }

    void onResult(StreamMessage.SenderResult result) {
        session.send(result.requesterId(), new CallMessage.RequestsEnded(result.layoutVersion(), result.requests()));
    }

    public void onListRunning(int requesterId, CallMessage.ListRunning query) {
        if (!session.isServing(context.getMonotonicMillis())) {
            return;
        }
        OpenRequests openRequests = parts.journal.trackRequests();
        if (!openRequests.isLoaded()) {
            return;
        }
        LongSet ids = collectRunningRequestIds();
        // A requester with another layout may not ask the new owner of a key.
        boolean isSameLayout = query.layoutVersion() == context.topology.getVersion();
        try {
            openRequests.addResumableIds(ids, key -> !isSameLayout || context.ownsKey(key));
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return;
        }
        ids.removeIf((long id) -> id == Ids.NONE || Ids.isQuery(id));
        var response = new CallMessage.RunningRequests(
                query.searchId(),
                LongStream.of(ids.toLongArray())
                        .sorted()
                        .limit(BoundedIds.MAX_COUNT + 1)
                        .toArray());
        session.stream.awaitDurable(session.stream.getLastPosition(), () -> session.send(requesterId, response));
    }

    /** A child request is delivered until it has ended, and a client may repeat an idempotency key. */
    private boolean mayResume(long requestId) {
        if (Ids.getShardId(requestId) == context.info.id() && parts.outbox.isPending(requestId)) {
            return true;
        }
        CallJournal.Entry entry = parts.journal.findCall(new CallId(requestId, ""));
        return entry != null
                && entry.call().request().parentId() == Ids.NONE
                && entry.call().output() == null
                && context.ownsKey(entry.call().key());
    }
}
