/** The process of a service shard; start at {@link dev.untaint.runtime.ShardServer}. */
@NullMarked
package dev.untaint.runtime;

import org.jspecify.annotations.NullMarked;
