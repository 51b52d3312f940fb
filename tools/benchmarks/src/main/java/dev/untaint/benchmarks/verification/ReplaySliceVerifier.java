package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.Zstd;
import dev.untaint.model.codec.Codecs;
import dev.untaint.oracle.Violations;
import dev.untaint.oracle.replay.DetailedPageParser;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.ReplaySlice;
import dev.untaint.oracle.replay.Scope;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Verifies a replay on one slice of a log group's keys, in the stages of {@link SliceTask.Stage}. */
final class ReplaySliceVerifier implements AutoCloseable {
    private static final int ZSTD_LEVEL = 1;

    /** The result of {@link #open}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Export(byte[] oracleExport, List<MoneyRecords.RateHistory> rates) {}

    /** {@code rates} are those of the sellers whose ledger keys the slice has. */
    @SuppressWarnings("ArrayRecordComponent")
    record Corrections(byte[] oracleCorrections, List<MoneyRecords.RateHistory> rates) {}

    /** The result of {@link #finish}. {@code violations} is for {@link Violations#mergeFrom}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Findings(byte[] violations, long changeCount, List<MoneyRecords.SellerTotals> totals) {}

    private final SliceTask task;
    private final SliceSource source;
    private final Consumer<String> progress;
    private final Violations violations = new Violations();
    private final MoneyRecords money = new MoneyRecords();
    private final ReplaySlice slice;

    /** Takes over {@code source}. */
    ReplaySliceVerifier(SliceTask task, SliceSource source, Consumer<String> progress) {
        this.task = task;
        this.source = source;
        this.progress = progress;
        List<long[]> ids = IdLists.decode(task.payload());
        var scope = new Scope(
                new LongOpenHashSet(ids.getFirst()), new LongOpenHashSet(ids.getLast()), ReplayVerifier::isMarked);
        slice = new ReplaySlice(ReportChecks::evaluateOperation, scope, task.minLiveId(), source::addKey, violations);
    }

    static <T> byte[] encode(Class<T> type, T message) {
        return Zstd.compress(Codecs.get(type).encode(message), ZSTD_LEVEL);
    }

    static <T> T decode(Class<T> type, byte[] encoding) {
        return Codecs.get(type).decode(Zstd.decompress(encoding));
    }

    SliceResult open() throws InterruptedException {
        var timer = new StageTimer(progress);
        source.readPages(true, page -> DetailedPageParser.parse(page, slice, money::addStep));
        timer.finishStage("read " + task.describeSlice());
        byte[] export = encode(Export.class, new Export(slice.export(task.sliceIndex() == 0), money.takeRates()));
        timer.finishStage("exported its scope, %,d KiB,".formatted(export.length >> 10));
        return SliceResult.ofMessage(export);
    }

    SliceResult readWrites(byte[] query) {
        return SliceResult.ofMessage(slice.readWrites(query));
    }

    SliceResult finish(byte[] payload) throws IOException, InterruptedException {
        var timer = new StageTimer(progress);
        Corrections corrections = decode(Corrections.class, payload);
        List<RepairResult.FieldChange> changes = slice.applyCorrections(corrections.oracleCorrections());
        Map<String, Long> changeCounts =
                ReplayLists.checkChanges(changes, source.getChanges(), source::isOwnChange, violations);
        timer.finishStage("checked the steps outside the scope and the changes of " + task.describeSlice());
        List<Key> newKeys = changes.stream()
                .map(RepairResult.FieldChange::key)
                .filter(key -> !slice.hasKey(key))
                .distinct()
                .toList();
        newKeys.forEach(source::addNewKey);
        timer.finishStage("checked %,d keys of the shards"
                .formatted(source.checkKeys(slice::checkFinalValues, () -> slice.getKeyCount() + newKeys.size())));
        var encodedViolations = new ByteArrayOutputStream();
        violations.writeTo(new DataOutputStream(encodedViolations));
        var findings = new Findings(
                encodedViolations.toByteArray(),
                changes.size(),
                money.computeTotals(corrections.rates(), slice::isAttempted));
        return source.createResult(encode(Findings.class, findings), slice.getEarlyStepCount(), changeCounts);
    }

    @Override
    public void close() {
        source.close();
    }
}
