/** Runs a service's handlers and operations for a replay engine, on the service's own process. */
@NullMarked
package dev.untaint.shard.replay;

import org.jspecify.annotations.NullMarked;
