package dev.untaint.control.group;

import dev.untaint.model.repair.WorkShare;
import dev.untaint.protocol.message.StreamMessage;
import java.util.Collection;

/** Computes a repair or its feeds on background threads. All methods run on the owner thread. Nothing is durable. */
interface RunDriver {
    /** Returns the epoch of the repair. */
    int getEpoch();

    /** Returns a number that grows with the work done. */
    long getCallCount();

    /** Returns why the driver has stopped for good, or an empty string. */
    String getRefusal();

    /** Returns whether the driver stopped at least {@code durationMillis} ago, for a cause that may have ended. */
    boolean hasBeenStoppedFor(long durationMillis);

    /**
     * Starts the next call if there is work, and the pause that {@code share} demands has passed.
     *
     * @param sessions the shards whose feeds this driver fills
     * @param closureFinal the repair is prepared or committed, so only incomplete feeds need work
     */
    void advance(Collection<ShardSession> sessions, boolean closureFinal, WorkShare share);

    /** Returns the memory to the budget. The caller drops this driver. */
    void releaseMemory();

    default void onEvaluated(int shardId, StreamMessage.Evaluated response) {}
}
