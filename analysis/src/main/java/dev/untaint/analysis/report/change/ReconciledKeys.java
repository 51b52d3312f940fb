package dev.untaint.analysis.report.change;

import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The keys on which the reconcilers of a committed repair have run, and those that descendants of reconcilers have
 * written since. They count against the report's memory.
 */
final class ReconciledKeys implements AutoCloseable {
    private static final int BYTES_PER_ENTRY = 128;

    private record ServiceKey(String service, String key) {}

    private final Map<ServiceKey, ShardInfo> shardsByKey = new LinkedHashMap<>();
    private final ReportMemory.Allocation allocation;
    private long byteCount;

    ReconciledKeys(ReportMemory memory) {
        allocation = memory.createAllocation();
    }

    void addPairings(ShardInfo shard, StreamRecord.EffectsPaired paired) {
        for (EffectPairing pairing : paired.pairings()) {
            if (pairing.reconciliation() != null && !pairing.isReconciliationDue()) {
                addKey(shard, pairing.key());
            }
        }
    }

    void addKeysOfChildren(GroupClosure source) {
        ReconcilerChildren.forEachStep(source, (shard, step) -> {
            if (!step.request().isReconciler() && step.ops().stream().anyMatch(Op.Write.class::isInstance)) {
                addKey(shard, step.key());
            }
        });
    }

    private void addKey(ShardInfo shard, String key) {
        if (shardsByKey.put(new ServiceKey(shard.service(), key), shard) == null) {
            byteCount += BYTES_PER_ENTRY + 2L * key.length();
            allocation.growTo(byteCount);
        }
    }

    /** Drops the keys that have a compensation record in {@code source}. It scans only if a reconciler has run. */
    void removeCompensatedKeys(GroupClosure source) {
        if (!shardsByKey.isEmpty()) {
            source.forEachRecord(
                    StreamRecord.Compensated.class,
                    (shard, compensated) -> shardsByKey.remove(new ServiceKey(shard.service(), compensated.key())));
        }
    }

    void forEachKey(BiConsumer<ShardInfo, String> action) {
        shardsByKey.forEach((serviceKey, shard) -> action.accept(shard, serviceKey.key));
    }

    @Override
    public void close() {
        allocation.close();
    }
}
