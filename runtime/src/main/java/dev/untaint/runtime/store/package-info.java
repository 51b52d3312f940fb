/** A shard's store on RocksDB. */
@NullMarked
package dev.untaint.runtime.store;

import org.jspecify.annotations.NullMarked;
