/** The cache of a shard's keys. */
@NullMarked
package dev.untaint.shard.key;

import org.jspecify.annotations.NullMarked;
