package dev.untaint.shard.repair;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.protocol.message.StreamMessage;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a repair needs of the shard's calls. */
public interface RepairHost {
    boolean hasCommandSteps();

    /** Checks again the calls that wait for the repair. */
    void retryParkedCalls();

    /** Restarts the timeouts of the calls that wait for {@code keys}. */
    void extendDeadlines(Set<String> keys, long nowMillis);

    void discardQueryAttemptsBefore(int epoch);

    void onActivation();

    /** Runs the reconciler of {@code pairing}, whose record has been appended, before any other call of its key. */
    void addReconciliation(EffectPairing pairing);

    /** No further reconciler of the activated repair becomes due on {@code key}. */
    void onKeyPaired(String key);

    /** Returns the number of the activated repair's reconcilers that have not ended. */
    int getDueReconciliationCount();

    /** Returns whether a split holds the calls and effects of {@code key}. */
    boolean isKeyDraining(String key);

    /** Creates the effect of the one emit of {@code record}, which a new run of an earlier release has listed. */
    void releaseListedEmit(StreamRecord.EmitsDeferred record);

    /** Returns the longest hold of the last activated repair. */
    long getLongestHoldMillis();

    /** Returns whether calls are held, or the released ones are presumably still running. */
    boolean hasHoldBacklog();

    boolean hasHeldCalls();

    void onKeyDrain(StreamMessage.@Nullable KeyDrain drain);

    void onPolicy(Policy policy);

    void onReplayDirective(StreamMessage.ReplayDirective directive);

    StreamMessage.ReplayStatus createReplayStatus();

    /** Returns the status for a message that is about to be sent. */
    StreamMessage.PolicyStatus reportPolicyStatus();

    LiveLoad getLoad(WorkShare share);

    long getRecoveredPageCount();
}
