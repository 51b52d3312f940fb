package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.ZstdInputStream;
import dev.untaint.benchmarks.BenchmarkException;
import dev.untaint.benchmarks.load.SampleLog;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.config.ClusterFile;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.examples.tamberlo.Audit;
import dev.untaint.examples.tamberlo.Pricing;
import dev.untaint.examples.tamberlo.Seller;
import dev.untaint.oracle.JsonValues;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Verification;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Verifies the first repair of an idle cluster with the oracle: the exported history, the clients' acknowledgements,
 * the closure, the reported changes, and the final value of every key.
 */
public final class RepairVerifier {
    private static final int EPOCH = 1;
    private static final int THREADS_PER_CORE = 6;

    /** Each export scans the whole history of its group, so more of them gain little. */
    private static final int MAX_EXPORTS_PER_GROUP = 6;

    private final ClusterFile cluster;
    private final AdminClient admin;
    private final KeyReader reader;
    private final Consumer<String> progress;

    public RepairVerifier(ClusterFile cluster, AdminClient admin, KeyReader reader, Consumer<String> progress) {
        this.cluster = cluster;
        this.admin = admin;
        this.reader = reader;
        this.progress = progress;
    }

    /** The findings, and the first few violations of each check. The repair is right if there are none. */
    public record Outcome(RepairFindings findings, long restoredSettlements, List<String> violations) {}

    /** {@code samples} holds the requests of every phase. */
    public Outcome verify(RepairStatus status, Closure closure, Collection<SampleLog> samples, boolean resubmitted)
            throws InterruptedException {
        progress.accept("Verifying: exporting the history");
        var oracle = new Oracle(List.of(closure.toRepair(Workload.ATTACKER)), RepairVerifier::evaluateOperation);
        var settlements = new SettlementCheck();
        Consumer<Step> listener = resubmitted ? settlements::addStep : _ -> {};
        runInParallel(splitHistoryExport(), path -> oracle.readHistory(openCompressedList(path), listener));

        progress.accept("Verifying: replaying it without the closure");
        Verification verification = oracle.replay();
        samples.forEach(log -> log.stream()
                .parallel()
                .filter(sample -> sample.kind().isCommand() && sample.isSuccessful())
                .forEach(sample ->
                        verification.checkAcknowledgement(sample.requestId(), sample.callCount(), sample.epoch())));
        String repairPath = AdminClient.getRepairPath(status.getId());
        Map<String, Long> changeCounts = checkChanges(verification, repairPath);
        int suspectCount = verification.countKeyLevelSuspects(EPOCH);
        checkFinalValues(verification);

        Verdict verdict = verification.finish();
        Verdict.RepairStatistics statistics = verdict.repairs().getFirst();
        var violations = new ArrayList<>(verdict.examples());
        checkCount(violations, "marked_requests", status.getMarkedRequests(), closure.getMarkedCount());
        checkCount(violations, "tainted_requests", status.getTaintedRequests(), statistics.memberCount());
        checkCount(violations, "changed_fields", status.getChangedFields(), statistics.changedFieldCount());
        if (!verdict.isVerified()) {
            violations.addFirst("violations by check: " + verdict.violationCounts());
        }
        long restoredCount = settlements.check(
                closure::contains,
                seller -> verification.getExpectedValues(Seller.NAME, seller).get(Seller.PAYOUT_RATE.name()),
                violations);
        var findings = new RepairFindings(
                suspectCount,
                statistics.taintDepth(),
                statistics.getStepsPerMember(),
                verdict.stepCount(),
                changeCounts,
                countEffects(repairPath));
        return new Outcome(findings, restoredCount, violations);
    }

    private InputStream openCompressedList(String path) throws InterruptedException {
        try {
            return new ZstdInputStream(admin.openList(path + "&compression=zstd"));
        } catch (IOException e) {
            throw new BenchmarkException("cannot decompress " + path, e);
        }
    }

    /** Passes the lines of a report's list to {@code consumer}, on one thread per log group. */
    private void forEachLine(String path, Consumer<JsonNode> consumer) throws InterruptedException {
        runInParallel(
                IntStream.range(0, cluster.getLogGroupCount()).boxed().toList(),
                group -> admin.forEachLine(path + "?group=" + group, consumer));
    }

    /** Returns paths that together export every shard once. One export keeps one core busy on each side. */
    private List<String> splitHistoryExport() {
        int partCount = Math.clamp(
                Runtime.getRuntime().availableProcessors() / cluster.getLogGroupCount(), 1, MAX_EXPORTS_PER_GROUP);
        var paths = new ArrayList<String>();
        cluster.toTopology().getShards().stream()
                .collect(Collectors.groupingBy(ShardInfo::group))
                .forEach((group, shards) -> {
                    for (int part = 0; part < Math.min(partCount, shards.size()); part++) {
                        var shardIds = new StringJoiner(",");
                        for (int index = part; index < shards.size(); index += partCount) {
                            shardIds.add(Integer.toString(shards.get(index).id()));
                        }
                        paths.add("/v1/history?group=" + group + "&shard_ids=" + shardIds);
                    }
                });
        return paths;
    }

    private Map<String, Long> checkChanges(Verification verification, String repairPath) throws InterruptedException {
        var countsByService = new ConcurrentSkipListMap<String, Long>();
        forEachLine(repairPath + "/changes", line -> {
            String service = line.required("service").stringValue();
            countsByService.merge(service, 1L, Long::sum);
            verification.checkChange(
                    EPOCH,
                    service,
                    line.required("key").stringValue(),
                    line.required("field").stringValue(),
                    JsonValues.parse(line.path("before")),
                    JsonValues.parse(line.path("after")));
        });
        return countsByService;
    }

    private Map<String, Map<String, Long>> countEffects(String repairPath) throws InterruptedException {
        var counts = new ConcurrentSkipListMap<String, Map<String, Long>>();
        forEachLine(
                repairPath + "/effects",
                line -> counts.computeIfAbsent(line.required("type").stringValue(), _ -> new ConcurrentSkipListMap<>())
                        .merge(line.required("status").stringValue(), 1L, Long::sum));
        return counts;
    }

    private void checkFinalValues(Verification verification) throws InterruptedException {
        var batches = new ArrayList<Audit.Request>();
        verification.forEachKey((service, key) -> {
            if (batches.isEmpty()
                    || !batches.getLast().service().equals(service)
                    || batches.getLast().keys().size() == KeyReader.BATCH_SIZE) {
                batches.add(new Audit.Request(service, new ArrayList<>()));
            }
            batches.getLast().keys().add(key);
        });
        progress.accept("Verifying: reading %,d keys from the shards"
                .formatted(
                        batches.stream().mapToLong(batch -> batch.keys().size()).sum()));
        // The keys come shard by shard. In that order only one shard would be busy at a time.
        Collections.shuffle(batches, new SplittableRandom(0));
        runInParallel(batches, batch -> {
            List<Audit.KeyExport> exports = reader.readKeys(batch.service(), batch.keys());
            for (int index = 0; index < batch.keys().size(); index++) {
                verification.checkFinalValues(batch.service(), batch.keys().get(index), toValues(exports.get(index)));
            }
        });
    }

    private static Map<String, Value> toValues(Audit.KeyExport export) {
        var values = new HashMap<String, Value>();
        export.integers().forEach((name, number) -> values.put(name, Value.of(number)));
        export.strings().forEach((name, text) -> values.put(name, Value.of(text)));
        return values;
    }

    private static void checkCount(List<String> violations, String member, long reported, long expected) {
        if (reported != expected) {
            violations.add("the repair's status has " + member + " " + reported + ", expected " + expected);
        }
    }

    private static Value evaluateOperation(String service, String operation, Value current, Value argument) {
        if (!operation.equals(Pricing.KEEP_MAXIMUM.name()) || !(argument instanceof Value.Int(long candidate))) {
            throw new IllegalArgumentException(
                    "service " + service + " has no operation " + operation + "(" + argument + ")");
        }
        return Value.of(Pricing.KEEP_MAXIMUM
                .body()
                .apply(current instanceof Value.Int(long number) ? number : null, candidate));
    }

    @FunctionalInterface
    private interface Task<T> {
        void run(T input) throws InterruptedException;
    }

    private static <T> void runInParallel(List<T> inputs, Task<T> task) throws InterruptedException {
        // More threads than cores, because the reads of keys mostly wait for the network.
        ExecutorService executor = Executors.newFixedThreadPool(
                THREADS_PER_CORE * Runtime.getRuntime().availableProcessors());
        try {
            List<Future<T>> results = inputs.stream()
                    .map(input -> executor.submit(() -> {
                        task.run(input);
                        return input;
                    }))
                    .toList();
            for (Future<T> result : results) {
                result.get();
            }
        } catch (ExecutionException e) {
            throw new BenchmarkException("verification failed to run: " + e.getCause(), e);
        } finally {
            executor.shutdownNow();
        }
    }
}
