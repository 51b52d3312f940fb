/** Collects the revisions of a replay engine for the shards' streams. */
@NullMarked
package dev.untaint.core.replay.result;

import org.jspecify.annotations.NullMarked;
