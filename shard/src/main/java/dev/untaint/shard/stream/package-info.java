/** A shard's stream, its lease, and the store that caches it. */
@NullMarked
package dev.untaint.shard.stream;

import org.jspecify.annotations.NullMarked;
