/** Runs the shards of one process, and routes their messages to the processes that host the receivers. */
@NullMarked
package dev.untaint.shard.host;

import org.jspecify.annotations.NullMarked;
