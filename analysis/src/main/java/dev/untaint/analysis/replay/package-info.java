/** Computes a corrected history: one log group's part of a replay, or of a removal that follows one. */
@NullMarked
package dev.untaint.analysis.replay;

import org.jspecify.annotations.NullMarked;
