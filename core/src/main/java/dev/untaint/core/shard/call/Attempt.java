package dev.untaint.core.shard.call;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.CallOwner;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import org.jspecify.annotations.Nullable;

/** What one attempt of a resumable call needs beyond its {@link Call}. Owner thread only. */
final class Attempt {
    final CallOwner owner;
    /** See {@link CallMessage.ResumableInvoke#attemptTimestamp}. */
    long timestamp;
    /** The marker of a child request shows that an earlier attempt has recorded a step. */
    boolean repeated;
    /** The call's key among those that {@link Resumption} has active, once it is that one. */
    @Nullable Object activeKey;

    boolean loaded;
    /** What earlier attempts have recorded, until this one has taken it over. */
    CallJournal.@Nullable Entry entry;
    /** The request of a client's attempt, while the call has that of an earlier one. */
    @Nullable RequestInfo ownRequest;
    /** The first run of a client's command that a cutover has aborted, or {@link Ids#NONE}. */
    long abortedRunId;
    /** The call ends without its handler. */
    boolean stopped;

    long lastStepMillis;

    Attempt(CallOwner owner) {
        this.owner = owner;
    }
}
