package dev.untaint.model.store;

import org.jspecify.annotations.Nullable;

/** One change to a store. A null {@code value} deletes {@code key}. */
public record Mutation(byte[] key, byte @Nullable [] value) {}
