/** Admits the calls on a shard, runs their steps, and records them. */
@NullMarked
package dev.untaint.shard.call;

import org.jspecify.annotations.NullMarked;
