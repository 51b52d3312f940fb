package dev.untaint.shard.outbox;

import dev.untaint.model.repair.Policy;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.protocol.message.StreamMessage;

/** What the outboxes need to know of the shard's calls and repairs. */
public interface OutboxHost {
    /** Gets the verdict of the repairs up to {@code epoch}. */
    interface LookupListener {
        void onResult(boolean undone, int epoch);
    }

    /** What the repairs have done to a request. */
    enum Verdict {
        SURVIVING,
        UNDONE,
        /** A child request without a step must not start, although it is no member. Its sender keeps its writes. */
        DROPPED
    }

    /** Gets the verdict of the repairs up to {@code epoch} on a request that may be a child without a step. */
    interface VerdictListener {
        void onResult(Verdict verdict, int epoch);
    }

    /** Determines whether a repair after the epoch of {@code item} has undone or dropped its child request. */
    void lookUpRequest(StreamMessage.LookupItem item, VerdictListener listener);

    /** Returns whether a repair holds commands, and therefore effects. */
    boolean isHoldingCommands();

    /** Returns whether the activated repair has yet to resolve the effect. */
    boolean isMemberEffect(StoredEffect effect);

    /** Returns whether the effect of a new run awaits the decision whether it is executed. */
    boolean isDeferred(long effectId);

    /** The last record has taken the pending effect out of the outbox. */
    void onEffectRemoved(long effectId);

    int getEpoch();

    Policy getPolicy();

    /** Returns whether a split holds the effects of {@code key}. */
    boolean isKeyDraining(String key);

    /** Returns whether a split has copied, or may be copying, the last records of {@code key}. */
    boolean isKeyDrained(String key);

    /** Returns a time before which no child request that is yet to enter the outbox has its id. */
    long getIdFloorMillis();
}
