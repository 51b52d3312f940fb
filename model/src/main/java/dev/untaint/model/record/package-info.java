/** The records of a shard's stream. */
@NullMarked
package dev.untaint.model.record;

import org.jspecify.annotations.NullMarked;
