package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.ZstdInputStream;
import dev.untaint.benchmarks.load.SampleLog;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairStatus;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.SliceCombiner;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Verification;
import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the first repair of an idle cluster with the oracle: the exported history, the clients' acknowledgements,
 * the closure, the reported changes, and the final value of every key. The cluster computes its lists and reads its
 * keys while the history is exported and replayed. Owned by one thread.
 */
public final class RepairVerifier implements AutoCloseable {

    private final List<GroupClient> groups;
    private final KeyReader reader;
    private final ClusterFile cluster;
    private final RetryPolicy retries;
    private final Consumer<String> progress;
    private final Tasks tasks = new Tasks();

    /** {@code leaderNames} are the last known leaders, which are asked first. */
    public RepairVerifier(ClusterFile cluster, Set<String> leaderNames, KeyReader reader, RetryPolicy retries) {
        this.reader = reader;
        this.cluster = cluster;
        this.retries = retries;
        this.progress = retries.log();
        groups = IntStream.range(0, cluster.getLogGroupCount())
                .mapToObj(group -> new GroupClient(
                        group,
                        cluster.getLogNodes(group).stream()
                                .sorted(Comparator.comparing(node -> !leaderNames.contains(node.name())))
                                .map(node -> AdminClient.createForNode(cluster, node))
                                .toList(),
                        retries))
                .toList();
    }

    /** The findings, and the first few violations of each check. The repair is right if there are none. */
    public record Outcome(RepairFindings findings, List<String> violations) {}

    public Closure readClosure(String repairId) throws InterruptedException {
        var timer = new StageTimer(progress);
        Closure closure = Closure.parse(Tasks.getResults(startDownloads(repairId, "requests")));
        timer.finishStage("read the closure");
        return closure;
    }

    /**
     * Verifies a removal or a replay.
     *
     * @param samples the requests of every phase
     * @param logHosts present exactly if the history is generated, and so may not fit one process
     */
    public Outcome verify(
            RepairStatus status,
            Closure closure,
            Collection<SampleLog> samples,
            Profile profile,
            @Nullable SliceRunner logHosts)
            throws InterruptedException {
        if (status.isReplay()) {
            progress.accept("Verifying with the oracle, which runs the handlers serially");
            var application = new ServiceApplication(new Tamberlo().services(cluster.applicationSettings()));
            return new ReplayVerifier(groups, createSlices(status, profile, logHosts), reader, application, progress)
                    .verify(status, closure, samples, profile);
        } else if (logHosts != null) {
            progress.accept("Verifying with the oracle, in slices");
            return verifyRemovalInSlices(status, closure, samples, createSlices(status, profile, logHosts));
        }
        return verifyRemoval(status, closure, samples);
    }

    private Outcome verifyRemoval(RepairStatus status, Closure closure, Collection<SampleLog> samples)
            throws InterruptedException {
        progress.accept("Verifying with the oracle");
        var timer = new StageTimer(progress);
        List<Future<CompressedList>> changes = startDownloads(status.getId(), "changes");
        List<Future<CompressedList>> effects = startDownloads(status.getId(), "effects");
        try (var storedValues = new StoredValues(reader)) {
            var oracle = new Oracle(
                    List.of(closure.toRepair(Workload.ATTACKER)),
                    ReportChecks::evaluateOperation,
                    storedValues::addKey);
            long byteCount = exportHistory(oracle);
            timer.finishStage("exported the history, %,d MiB,".formatted(byteCount >> 20));

            Verification verification = oracle.replay();
            timer.finishStage("replayed it without the closure");
            Future<Integer> suspectCount = tasks.start(() -> verification.countKeyLevelSuspects(ReportChecks.EPOCH));
            ReportChecks.forEachAcknowledgement(
                    samples,
                    sample ->
                            verification.checkAcknowledgement(sample.requestId(), sample.callCount(), sample.epoch()));
            timer.finishStage("checked the acknowledgements");
            Map<String, Long> changeCounts =
                    ReportChecks.checkChanges(verification, Tasks.getResults(changes), _ -> true);
            timer.finishStage("checked the changes");
            Map<String, Map<String, Long>> effectCounts = ReportChecks.countEffects(Tasks.getResults(effects));
            timer.finishStage("counted the effects");
            long keyCount = storedValues.check(verification::checkFinalValues);
            timer.finishStage("checked %,d keys of the shards".formatted(keyCount));

            Verdict verdict = verification.finish();
            List<String> violations = ReportChecks.findViolations(status, closure, verdict);
            if (keyCount != verification.getKeyCount()) {
                violations.add("the verifier read " + keyCount + " keys, expected " + verification.getKeyCount());
            }
            Verdict.RepairStatistics statistics = verdict.repairs().getFirst();
            var findings = new RepairFindings(
                    Tasks.getResult(suspectCount),
                    statistics.taintDepth(),
                    statistics.getStepsPerMember(),
                    verdict.stepCount(),
                    changeCounts,
                    effectCounts,
                    null);
            timer.finishStage("counted the key-level suspects");
            return new Outcome(findings, violations);
        }
    }

    /** It does not count the key-level suspects, which needs all keys at once. */
    private Outcome verifyRemovalInSlices(
            RepairStatus status, Closure closure, Collection<SampleLog> samples, Slices slices)
            throws InterruptedException {
        var timer = new StageTimer(progress);
        Future<Map<String, Map<String, Long>>> effectCounts = tasks.start(
                () -> ReportChecks.countEffects(Tasks.getResults(startDownloads(status.getId(), "effects"))));
        byte[] encodedClosure = closure.encode();
        var combiner = new SliceCombiner(List.of(closure.toRepair(Workload.ATTACKER)), ReportChecks::evaluateOperation);
        slices.runStage(SliceTask.Stage.VERIFY_REMOVAL, _ -> encodedClosure, state -> {
            try (var input = new DataInputStream(
                    new FastBufferedInputStream(new ZstdInputStream(new ByteArrayInputStream(state))))) {
                combiner.addSlice(input);
            }
        });
        timer.finishCheck(
                "checked the history and %,d keys of the shards, in %d slices,"
                        .formatted(slices.getKeyCount(), slices.getCount()),
                combiner.getViolationCount() + slices.getViolations().size());
        ReportChecks.forEachAcknowledgement(
                samples,
                sample -> combiner.checkAcknowledgement(sample.requestId(), sample.callCount(), sample.epoch()));
        Verdict verdict = combiner.finish();
        timer.finishStage("checked the acknowledgements and each member's reason");
        List<String> violations = ReportChecks.findViolations(status, closure, verdict);
        violations.addAll(slices.getViolations());
        Verdict.RepairStatistics statistics = verdict.repairs().getFirst();
        var findings = new RepairFindings(
                null,
                statistics.taintDepth(),
                statistics.getStepsPerMember(),
                verdict.stepCount(),
                slices.getChangeCounts(),
                Tasks.getResult(effectCounts),
                null);
        return new Outcome(findings, violations);
    }

    private Slices createSlices(RepairStatus status, Profile profile, @Nullable SliceRunner logHosts)
            throws InterruptedException {
        List<List<LogNodeConfig>> replicas = Tasks.getResults(
                tasks.startAll(groups, group -> ReplicaProbe.listCurrentReplicas(cluster, group, retries)));
        return new Slices(status.getId(), profile, cluster, replicas, logHosts, progress);
    }

    @Override
    public void close() {
        tasks.close();
        groups.forEach(GroupClient::close);
    }

    private List<Future<CompressedList>> startDownloads(String repairId, String list) {
        return tasks.startAll(
                groups, group -> CompressedList.download(group, AdminClient.getRepairPath(repairId) + "/" + list));
    }

    /** Returns the number of bytes received. The pages have no trace ids, which the selector does not use. */
    private long exportHistory(Oracle oracle) throws InterruptedException {
        List<Future<Long>> exports = tasks.startAll(
                groups, group -> HistoryExport.readPages(group, page -> oracle.readHistoryPage(page, _ -> {})));
        return Tasks.getResults(exports).stream().mapToLong(count -> count).sum();
    }
}
