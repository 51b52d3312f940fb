/** Reads the originals, the recorded values and the results of earlier repairs from a history. */
@NullMarked
package dev.untaint.analysis.replay.read;

import org.jspecify.annotations.NullMarked;
