package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.step.CallOutput;
import dev.untaint.protocol.message.CallMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one attempt of a resumable call needs beyond its {@link Call}. Owner thread only. */
final class Attempt {
    /** One of {@link #storedOwners}: the one with a record, or else the first. */
    CallOwner owner;

    /** The owners that an earlier attempt may have recorded. A client has one per spelling of its idempotency key. */
    final List<? extends CallOwner> storedOwners;
    /** See {@link CallMessage.ResumableInvoke#attemptTimestamp}. */
    long timestamp;
    /** The marker of a child request shows that an earlier attempt has recorded a step. */
    boolean repeated;
    /** The call's keys among those that {@link Resumption} has active, once it is that one. */
    List<Object> activeKeys = List.of();

    boolean loaded;
    /** What earlier attempts have recorded, until this one has taken it over. */
    CallJournal.@Nullable Entry entry;
    /** The request of a client's attempt, while the call has that of an earlier one. */
    @Nullable RequestInfo ownRequest;
    /** The first run of a client's command that a cutover has aborted, or {@link Ids#NONE}. */
    long abortedRunId;
    /** The command that this attempt only ends, for {@link CommandAborts}, or {@link Ids#NONE}. */
    long abortTargetId;

    /** The call ends without its handler. */
    boolean stopped;

    /** The input with its sets in the first attempt's order, if this attempt has another. */
    byte @Nullable [] firstInput;

    long lastStepMillis;

    /** The cluster has repeated this attempt of a client's command. The client has not. */
    boolean resent;

    /** The next or running step gets the failure of an outage that no journal has, so another attempt may not. */
    boolean hasUnrecordedOutage;

    /** The last recorded step waits for an event of the host, which a resumed call would not get. */
    boolean awaitsEvent;

    /** The call's next sleep lasts until no handover defers its exchange. */
    boolean exchangeDeferred;

    /**
     * The number of records that earlier attempts have left, or -1. They may have made the calls up to the next one.
     */
    int resumedRecordCount = -1;

    /** A record lacks what another attempt would need. */
    boolean hasIncompleteRecord;

    /** This attempt has recorded a step, which no earlier one had. */
    boolean hasRecordedStep;

    /** A step has got {@link Outcome#UNAVAILABLE} as a reply. */
    private boolean hasUnavailableReply;

    Attempt(CallOwner owner) {
        this(List.of(owner));
    }

    Attempt(List<? extends CallOwner> storedOwners) {
        this.storedOwners = storedOwners;
        owner = storedOwners.getFirst();
    }

    /** Takes the replies that a step gets, in its first run or a later one. */
    void observeReplies(List<CallOutput> replies) {
        for (CallOutput reply : replies) {
            hasUnavailableReply |= reply.outcome() == Outcome.UNAVAILABLE;
        }
    }

    /** Returns whether each further attempt would get a recorded outage, and no other reply that could change. */
    boolean repeatsRecordedOutage() {
        return hasUnavailableReply && !hasUnrecordedOutage;
    }
}
