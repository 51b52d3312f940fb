/** Builds the feeds that carry compensations and effects to the shards. */
@NullMarked
package dev.untaint.analysis.trace.feed;

import org.jspecify.annotations.NullMarked;
