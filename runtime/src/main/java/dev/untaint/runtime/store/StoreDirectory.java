package dev.untaint.runtime.store;

import dev.untaint.shard.host.ShardStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The stores in a process's data directory: {@code store} and {@code feed} for its home shard, and the same below
 * {@code shards/SHARD_ID} for each other one. Thread-safe.
 */
public final class StoreDirectory implements ShardStores, AutoCloseable {
    private final Path dataDirectory;
    private final String clusterId;
    private final int nodeId;
    private final Map<Integer, List<RocksStore>> openStores = new HashMap<>();
    private boolean closed;

    public StoreDirectory(Path dataDirectory, String clusterId, int nodeId) {
        this.dataDirectory = dataDirectory;
        this.clusterId = clusterId;
        this.nodeId = nodeId;
    }

    @Override
    public List<Integer> listShardIds() {
        try (Stream<Path> paths = Files.list(dataDirectory.resolve("shards"))) {
            return paths.filter(path -> Files.isDirectory(path.resolve("store")))
                    .map(path -> path.getFileName().toString())
                    .filter(name -> name.matches("[0-9]{1,4}"))
                    .map(Integer::valueOf)
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + dataDirectory.resolve("shards") + ": " + e, e);
        }
    }

    @Override
    public synchronized Stores openStores(int shardId) {
        if (closed) {
            throw new IllegalStateException("the stores in " + dataDirectory + " are closed");
        }
        closeStores(shardId);
        try {
            Files.createDirectories(getDirectory(shardId));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create " + getDirectory(shardId) + ": " + e, e);
        }
        RocksStore state = openStore(shardId, "store");
        RocksStore feeds = openStore(shardId, "feed");
        feeds.wipe();
        feeds.deleteDiscardedData();
        return new Stores(state, feeds);
    }

    /** What has been set aside stays. */
    @Override
    public synchronized void deleteStores(int shardId) {
        closeStores(shardId);
        // The rename is atomic, so a crash leaves no store without its receipt.
        Path deleted = getDirectory(shardId).resolve("feed");
        DatabaseFiles.deleteTree(deleted);
        try {
            Files.move(getDirectory(shardId).resolve("store"), deleted, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete the store in " + getDirectory(shardId) + ": " + e, e);
        }
        DatabaseFiles.deleteTree(deleted);
    }

    @Override
    public synchronized void close() {
        closed = true;
        List.copyOf(openStores.keySet()).forEach(this::closeStores);
    }

    private RocksStore openStore(int shardId, String name) {
        RocksStore store = new RocksStore(getDirectory(shardId).resolve(name), clusterId, shardId);
        openStores.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(store);
        return store;
    }

    private void closeStores(int shardId) {
        openStores.getOrDefault(shardId, List.of()).forEach(RocksStore::close);
        openStores.remove(shardId);
    }

    private Path getDirectory(int shardId) {
        return shardId == nodeId
                ? dataDirectory
                : dataDirectory.resolve("shards").resolve(Integer.toString(shardId));
    }
}
