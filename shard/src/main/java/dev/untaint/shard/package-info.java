/** The state machine of a service shard. {@link dev.untaint.shard.Shard} is its entry point. */
@NullMarked
package dev.untaint.shard;

import org.jspecify.annotations.NullMarked;
