package dev.untaint.shard.host;

import dev.untaint.model.store.Store;
import java.util.List;

/** The stores of one process. The methods may block, and run on background threads, one at a time for each shard. */
public interface ShardStores {
    /** The stores of one shard. {@code feeds} is empty. */
    record Stores(Store state, Store feeds) {}

    /** Returns the shards other than the home shard of which the disk has a store. */
    List<Integer> listShardIds();

    Stores openStores(int shardId);

    /** Closes the shard's stores, and deletes their files. */
    void deleteStores(int shardId);
}
