/**
 * A serial re-execution that shares no code with the replay; {@link dev.untaint.oracle.replay.ReplayOracle} is its
 * entry point.
 */
@NullMarked
package dev.untaint.oracle.replay;

import org.jspecify.annotations.NullMarked;
