package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.ZstdOutputStream;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.Verification;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Verifies a removal on one slice of a log group's keys: every step, every reported change, and the final value of
 * every key. Its memory is that of the slice and the closure.
 */
final class RemovalSliceVerifier {
    private RemovalSliceVerifier() {}

    static SliceResult verify(SliceTask task, SliceSource source, StageTimer timer)
            throws IOException, InterruptedException {
        Oracle oracle = Oracle.createForSlice(
                List.of(Closure.decode(task.payload()).toRepair(Workload.ATTACKER)),
                ReportChecks::evaluateOperation,
                source::addKey,
                task.minLiveId());
        var generatedStepCount = new LongAdder();
        Consumer<Step> countStep = step -> generatedStepCount.add(step.requestId() < task.minLiveId() ? 1 : 0);
        source.readPages(false, page -> oracle.readHistoryPage(page, countStep));
        timer.finishStage("read " + task.describeSlice());
        Verification verification = oracle.replay();
        timer.finishStage("replayed it without the closure");
        Map<String, Long> changeCounts =
                ReportChecks.checkChanges(verification, List.of(source.getChanges()), source::isOwnChange);
        timer.finishStage("checked the changes");
        timer.finishStage("checked %,d keys of the shards"
                .formatted(source.checkKeys(verification::checkFinalValues, verification::getKeyCount)));
        return source.createResult(finishOracle(verification), generatedStepCount.sum(), changeCounts);
    }

    private static byte[] finishOracle(Verification verification) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new DataOutputStream(new FastBufferedOutputStream(new ZstdOutputStream(bytes, 1)))) {
            verification.finishSlice(output);
        }
        return bytes.toByteArray();
    }
}
