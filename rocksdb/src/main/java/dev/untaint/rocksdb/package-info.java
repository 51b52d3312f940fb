/** What the shard's store and the history share of RocksDB. */
@NullMarked
package dev.untaint.rocksdb;

import org.jspecify.annotations.NullMarked;
