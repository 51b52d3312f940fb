package dev.untaint.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Inclusive bounds, each null if it is open. */
public record TimeRange(@Nullable Instant from, @Nullable Instant to) {}
