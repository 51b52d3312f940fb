package dev.untaint.core.group;

import dev.untaint.core.history.History;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.message.EndedRequest;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StepDetails;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** Finds the senders of ended requests in the history, and how their root calls ended. It lasts for one term. */
final class SenderLookups {
    /** Further lookups are dropped, and their requesters repeat them. */
    private static final int MAX_RUNNING_LOOKUPS = 256;

    private record LookupKey(int shardId, int requesterId, int requestIdsHash) {}

    /** Visits the steps of one request, and the step that sent it. */
    private static final class Search {
        final long requestId;
        long senderId = Ids.NONE;
        boolean rootCallOpen;
        boolean calleeAbandoned;

        Search(long requestId) {
            this.requestId = requestId;
        }

        boolean visitRecord(StoredRecord stored) {
            if (stored.record() instanceof StreamRecord.Step step) {
                if (step.request().id() != requestId) {
                    senderId = step.request().id();
                } else if (step.request().parentId() != Ids.NONE) {
                    senderId = step.request().parentId();
                } else if (step.callPath().isEmpty()) {
                    rootCallOpen = step.outcome() == null;
                }
                calleeAbandoned |= senderId == Ids.NONE && mayFollowAbandonedCall(step);
            }
            // The calls of a child request wait for their callees without a timeout.
            return senderId == Ids.NONE;
        }
    }

    private final GroupTerm term;
    private final Set<LookupKey> running = new HashSet<>();

    SenderLookups(GroupTerm term) {
        this.term = term;
    }

    void onLookup(int shardId, StreamMessage.SenderLookup lookup) {
        var key = new LookupKey(shardId, lookup.requesterId(), Arrays.hashCode(lookup.requestIds()));
        if (lookup.layoutVersion() != term.state.getLayout().getTopology().getVersion()
                || lookup.position() > term.state.getStream(shardId).endPosition()
                || lookup.requestIds().length > EndedRequest.MAX_BATCH_SIZE
                || running.size() >= MAX_RUNNING_LOOKUPS
                || !running.add(key)) {
            return;
        }
        History history = term.state.getHistory();
        term.submitRead(
                () -> Arrays.stream(lookup.requestIds())
                        .mapToObj(id -> describeRequest(history, id))
                        .toList(),
                requests -> {
                    running.remove(key);
                    term.node.send(
                            shardId,
                            new StreamMessage.SenderResult(lookup.requesterId(), lookup.layoutVersion(), requests));
                },
                error -> {
                    throw error;
                });
    }

    private static EndedRequest describeRequest(History history, long requestId) {
        Search search = new Search(requestId);
        history.find(
                Index.REQUEST,
                Terms.ofRequest(requestId),
                history.findFirstOffset(Ids.getTimeMillis(requestId)),
                history.getEndOffset(),
                search::visitRecord);
        return new EndedRequest(requestId, search.senderId, search.rootCallOpen || search.calleeAbandoned);
    }

    private static boolean mayFollowAbandonedCall(StreamRecord.Step step) {
        StepDetails details = step.details();
        // A step of schema version 4 shows only the failures of its own callees.
        return details.mayHaveOrphans()
                || (details.incomplete() && details.stepIndex() > 0)
                || details.suspensions().stream()
                        .flatMap(suspension -> suspension.replies().stream())
                        .anyMatch(reply -> reply.outcome().isInterruption());
    }
}
