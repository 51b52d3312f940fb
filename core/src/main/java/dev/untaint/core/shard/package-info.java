/** The state machine of a service shard. {@link dev.untaint.core.shard.Shard} is its entry point. */
@NullMarked
package dev.untaint.core.shard;

import org.jspecify.annotations.NullMarked;
