package dev.untaint.core.step;

/**
 * What the shard must know of a handler.
 *
 * @param query the handler only reads, and calls only query handlers
 * @param exposed clients may call it
 * @param resubmittable an undone request of it may run again
 */
public record HandlerInfo(boolean query, boolean exposed, boolean resubmittable) {}
