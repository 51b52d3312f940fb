package dev.untaint.analysis.replay.field;

/** Something that proceeds through a key's history in timestamp order. */
abstract class FoldTask {
    /** The timestamp with which it is in the queue of its {@link FieldScope}, or {@link Long#MAX_VALUE}. */
    long queuedTimestamp = Long.MAX_VALUE;

    /** Proceeds for a bounded time, but not beyond {@code maxTimestamp}, and queues itself again if work is left. */
    abstract void advance(long maxTimestamp);
}
