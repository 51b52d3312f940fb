/** The records of a shard's stream. */
@NullMarked
package dev.untaint.core.record;

import org.jspecify.annotations.NullMarked;
