package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.Zstd;
import dev.untaint.examples.tamberlo.Audit;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads keys from the shards of an idle cluster as soon as the export names them, and keeps the responses compressed
 * until the oracle has its expected values. So the shards work while the verifier does. It holds each key of the
 * history once. Thread-safe.
 */
final class StoredValues implements AutoCloseable {
    private static final int MAX_BATCHES_IN_FLIGHT = 64;
    private static final int MAX_BATCHES_IN_FLIGHT_PER_SHARD = 4;
    private static final int ZSTD_LEVEL = 1;

    private record Batch(String service, List<String> keys, byte[] compressedResponse) {}

    /** Gets all fields of a key, on several threads at once. */
    interface ValueCheck {
        void checkFinalValues(String service, String key, Map<String, Value> values);
    }

    private final KeyReader reader;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore permits = new Semaphore(MAX_BATCHES_IN_FLIGHT, true);
    private final Map<ShardId, ShardReads> readsByShard = new ConcurrentHashMap<>();

    StoredValues(KeyReader reader) {
        this.reader = reader;
    }

    void addKey(ShardId shard, String key) {
        readsByShard
                .computeIfAbsent(shard, _ -> new ShardReads(shard.service()))
                .addKey(key);
    }

    /** Waits for the reads of all added keys, and passes their values to {@code verification}. Returns their number. */
    long check(ValueCheck verification) throws InterruptedException {
        List<Future<Batch>> reads = readsByShard.values().stream()
                .flatMap(shard -> shard.flush().stream())
                .toList();
        return Tasks.getResults(reads).parallelStream()
                .mapToLong(batch -> checkBatch(batch, verification))
                .sum();
    }

    private static int checkBatch(Batch batch, ValueCheck verification) {
        List<Audit.KeyExport> exports = JsonMapper.shared()
                .readValue(Zstd.decompress(batch.compressedResponse), Audit.Response.class)
                .keys();
        for (int index = 0; index < batch.keys.size(); index++) {
            var values = new HashMap<String, Value>();
            exports.get(index).integers().forEach((name, number) -> values.put(name, Value.of(number)));
            exports.get(index).strings().forEach((name, text) -> values.put(name, Value.of(text)));
            verification.checkFinalValues(batch.service, batch.keys.get(index), values);
        }
        return batch.keys.size();
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private final class ShardReads {
        private final String service;
        private final Semaphore shardPermits = new Semaphore(MAX_BATCHES_IN_FLIGHT_PER_SHARD);
        private final List<Future<Batch>> reads = new ArrayList<>();
        private final List<String> pendingKeys = new ArrayList<>();

        ShardReads(String service) {
            this.service = service;
        }

        synchronized void addKey(String key) {
            pendingKeys.add(key);
            if (pendingKeys.size() == KeyReader.BATCH_SIZE) {
                flush();
            }
        }

        /** Starts to read the pending keys, and returns all reads so far. */
        synchronized List<Future<Batch>> flush() {
            if (!pendingKeys.isEmpty()) {
                List<String> keys = List.copyOf(pendingKeys);
                pendingKeys.clear();
                reads.add(executor.submit(() -> readBatch(keys)));
            }
            return reads;
        }

        private Batch readBatch(List<String> keys) throws InterruptedException {
            shardPermits.acquire();
            permits.acquire();
            try {
                byte[] response = JsonMapper.shared().writeValueAsBytes(reader.readBatch(service, keys));
                return new Batch(service, keys, Zstd.compress(response, ZSTD_LEVEL));
            } finally {
                permits.release();
                shardPermits.release();
            }
        }
    }
}
