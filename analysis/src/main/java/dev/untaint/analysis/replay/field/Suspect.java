package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.read.KeyName;
import org.jspecify.annotations.Nullable;

/**
 * A step whose call must be evaluated.
 *
 * @param owner null if the step is the unchanged record at {@code offset}
 * @param speculative the step sees no difference so far, but follows a changed link of a read-modify-write chain
 */
public record Suspect(KeyName key, @Nullable StepOwner owner, long offset, boolean speculative) {}
