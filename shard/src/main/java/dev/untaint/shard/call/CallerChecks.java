package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Outcome;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a finished command finished during a containment. A clearance lists the running calls of each shard, and so
 * misses a call that is in transit and whose callers have ended. Such a call could taint a cleared request.
 *
 * <p>So a command's call that has arrived takes its first step only after a check has found its <b>anchor</b> running:
 * its caller if it is resumable, and else its root. If that was after the first listing of the anchor's shard, the
 * clearance knows the anchor. Otherwise the second listing of this shard has the call. Owner thread only. Nothing here
 * is durable.
 */
public final class CallerChecks {
    /** The calls that wait for one response of {@code shardId}. */
    private record Check(int shardId, List<Call> calls) {}

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;

    /** This shard's running calls that are the anchor of another. */
    private final Set<CallId> anchors = new HashSet<>();

    private final Map<Integer, List<Call>> unsentCallsByShard = new LinkedHashMap<>();
    private final Map<Long, Check> checksById = new LinkedHashMap<>();

    CallerChecks(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    /** Call it before {@code caller} sends a call. */
    void addCaller(Call caller) {
        if (!caller.isAnchor && !caller.query && !caller.hasEnded() && (caller.isRoot() || caller.attempt != null)) {
            caller.isAnchor = true;
            anchors.add(new CallId(caller.request.id(), caller.path));
        }
    }

    void onCallEnded(Call call) {
        if (call.isAnchor) {
            anchors.remove(new CallId(call.request.id(), call.path));
        }
    }

    boolean needsCheck(Call call) {
        return call.stepCount == 0
                && !call.isRoot()
                && !call.query
                && !call.hasCheckedAnchor
                && !parts.policy.getPolicy().containments().isEmpty();
    }

    /** Admits {@code call} again or aborts it, unless its deadline passes first. */
    void startCheck(Call call) {
        int shardId = call.attempt != null && call.attempt.owner instanceof CallOwner.Caller caller
                ? caller.shardId()
                : Ids.getShardId(call.request.id());
        boolean isFirst = unsentCallsByShard.isEmpty();
        unsentCallsByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(call);
        if (isFirst) {
            session.execute(this::sendNewChecks);
        }
    }

    private void sendNewChecks() {
        unsentCallsByShard.forEach((shardId, calls) -> {
            long checkId = context.createMessageId();
            var check = new Check(shardId, calls);
            checksById.put(checkId, check);
            sendCheck(checkId, check);
        });
        unsentCallsByShard.clear();
    }

    /** A check or its response can be lost. */
    public void repeatChecks() {
        checksById.values().removeIf(check -> check.calls.stream().allMatch(Call::hasEnded));
        checksById.forEach(this::sendCheck);
    }

    private void sendCheck(long checkId, Check check) {
        if (context.topology.findShard(check.shardId) != null) {
            List<CallId> ids = check.calls.stream().map(CallerChecks::getAnchor).toList();
            session.send(check.shardId, new CallMessage.CheckCallers(checkId, ids));
        }
    }

    private static CallId getAnchor(Call call) {
        long requestId = call.request.id();
        return call.attempt == null ? new CallId(requestId, "") : new CallId(requestId, call.path).getCaller();
    }

    /** A shard without a lease does not respond, since a listing may have skipped it. */
    public void onCheck(int senderId, CallMessage.CheckCallers check) {
        if (session.isServing(context.getMonotonicMillis())) {
            List<CallId> endedIds =
                    check.ids().stream().filter(id -> !anchors.contains(id)).toList();
            session.send(senderId, new CallMessage.CallersChecked(check.checkId(), endedIds));
        }
    }

    public void onChecked(int senderId, CallMessage.CallersChecked response) {
        Check check = checksById.get(response.checkId());
        if (check == null || check.shardId != senderId) {
            return;
        }
        checksById.remove(response.checkId());
        Set<CallId> endedIds = new HashSet<>(response.endedIds());
        for (Call call : check.calls) {
            if (endedIds.contains(getAnchor(call))) {
                parts.runner.abort(call, Outcome.UNAVAILABLE, "the call has arrived after the end of its caller");
            } else {
                call.hasCheckedAnchor = true;
                parts.admission.retryStep(call);
            }
        }
    }
}
