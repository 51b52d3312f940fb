package dev.untaint.oracle;

/**
 * A committed repair as the system reported it.
 *
 * @param members the closure, including the marked requests and excluding the members of earlier repairs
 * @param marked the members that are reported as marked
 */
@SuppressWarnings("ArrayRecordComponent")
public record Repair(Selector selector, long[] members, long[] marked) {}
