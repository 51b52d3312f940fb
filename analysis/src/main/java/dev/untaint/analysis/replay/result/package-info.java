/** Collects the revisions of a replay engine for the shards' streams. */
@NullMarked
package dev.untaint.analysis.replay.result;

import org.jspecify.annotations.NullMarked;
