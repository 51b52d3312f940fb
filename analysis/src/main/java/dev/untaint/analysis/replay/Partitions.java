package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.job.EncodedRevision;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.analysis.trace.closure.Workers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The partitions of one engine. The engine's thread calls it. */
final class Partitions {
    private static final int MAX_COUNT = 64;
    private static final int PARTITIONS_PER_THREAD = 4;
    private static final int MIN_PRELOADED_MESSAGES = 32;

    /** More would displace each other from the cache. */
    private static final int MAX_PRELOADED_MESSAGES = 4_096;

    /** The revisions of this size are about 1 MiB when they are compressed. */
    private static final double REVISION_BYTES_PER_OUTPUT = 3 << 20;

    final List<Partition> all;

    private final Workers workers;

    Partitions(ReplayContext context, RequestTable requests, Workers workers, long maxExpandedBytes) {
        this.workers = workers;
        int count = Math.min(MAX_COUNT, Integer.highestOneBit(PARTITIONS_PER_THREAD * workers.getParallelism()));
        all = Stream.generate(() -> new Partition(context, requests, maxExpandedBytes / count))
                .limit(count)
                .toList();
    }

    Partition getBySlot(int slot) {
        return all.get(slot % all.size());
    }

    Partition getByKey(String service, String key) {
        return getBySlot(Partition.getSlot(service, key));
    }

    long sum(ToLongFunction<Partition> function) {
        long sum = 0;
        for (Partition partition : all) {
            sum += function.applyAsLong(partition);
        }
        return sum;
    }

    long findMin(ToLongFunction<Partition> function) {
        long min = Long.MAX_VALUE;
        for (Partition partition : all) {
            min = Math.min(min, function.applyAsLong(partition));
        }
        return min;
    }

    /** Runs {@code task} for the index of each partition, in parallel if that is worth it, and returns the sum. */
    long runAll(long estimatedWork, IntToLongFunction task) {
        long[] results = new long[all.size()];
        workers.runTasks(all.size(), estimatedWork, index -> results[index] = task.applyAsLong(index));
        long sum = 0;
        for (long result : results) {
            sum += result;
        }
        return sum;
    }

    /** One thread evaluates all calls of a hot key, so the others read their records for it. */
    void preloadLargestInbox() {
        Partition largest = Collections.max(all, Comparator.comparingInt(partition -> partition.encodedInbox.size()));
        int size = largest.encodedInbox.size();
        if (size < MIN_PRELOADED_MESSAGES
                || (long) size * workers.getParallelism() <= sum(partition -> partition.encodedInbox.size())) {
            return;
        }
        List<byte[]> encoded = largest.encodedInbox.subList(0, Math.min(size, MAX_PRELOADED_MESSAGES));
        var messages = new EngineMessage.Addressed[encoded.size()];
        runAll(8L * messages.length, task -> {
            int endIndex = (task + 1) * messages.length / all.size();
            for (int index = task * messages.length / all.size(); index < endIndex; index++) {
                messages[index] = all.get(task).preloadMessage(encoded.get(index));
            }
            return 0;
        });
        encoded.clear();
        Collections.addAll(largest.inbox, messages);
    }

    /** Returns the size of the queued revisions, by shard. */
    Map<Integer, Long> countQueuedBytes() {
        Map<Integer, Long> bytesByShard = new TreeMap<>();
        all.forEach(partition -> partition.queue.collectQueuedBytes(bytesByShard));
        return bytesByShard;
    }

    List<EncodedRevision> drainRevisions(List<Integer> readyShards) {
        Map<Integer, Long> bytesByShard = countQueuedBytes();
        bytesByShard.keySet().retainAll(new HashSet<>(readyShards));
        List<List<EncodedRevision>> parts = Stream.<List<EncodedRevision>>generate(ArrayList::new)
                .limit(all.size())
                .toList();
        runAll(bytesByShard.values().stream().mapToLong(Long::longValue).sum() >> 8, index -> {
            bytesByShard.forEach((shardId, byteCount) ->
                    all.get(index).queue.drain(shardId, REVISION_BYTES_PER_OUTPUT / byteCount, parts.get(index)));
            return 0;
        });
        List<EncodedRevision> revisions = new ArrayList<>();
        parts.forEach(revisions::addAll);
        return revisions;
    }
}
