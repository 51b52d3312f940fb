/** Which processes a cluster has, and which of them host each shard. */
@NullMarked
package dev.untaint.model.placement;

import org.jspecify.annotations.NullMarked;
