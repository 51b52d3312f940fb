/** A shard's part in a repair: the feed, the fence, the activation and the sweep. */
@NullMarked
package dev.untaint.shard.repair;

import org.jspecify.annotations.NullMarked;
