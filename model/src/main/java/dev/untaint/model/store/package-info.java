/** A shard's store: its interface, its layout, and how the records of a stream change it. */
@NullMarked
package dev.untaint.model.store;

import org.jspecify.annotations.NullMarked;
