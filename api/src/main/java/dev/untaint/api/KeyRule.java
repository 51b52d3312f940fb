package dev.untaint.api;

/** An invariant of a service's keys, such as "the balance is not negative". A plan names the keys that break it. */
@FunctionalInterface
public interface KeyRule {
    /** Returns whether the invariant holds for {@code key} with the given {@code fields}. It must not block. */
    boolean holds(String key, FieldValues fields);
}
