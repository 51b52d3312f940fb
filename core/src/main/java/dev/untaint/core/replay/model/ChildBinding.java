package dev.untaint.core.replay.model;

import org.jspecify.annotations.Nullable;

/**
 * The send of a child request in a corrected history.
 *
 * @param input null if the child is not sent
 * @param start no step of the child precedes it
 */
public record ChildBinding(CallAddress sender, byte @Nullable [] input, StepOrder start) {}
