package dev.untaint.analysis.report.change;

import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The keys on which the reconcilers of a committed repair have run. They count against the report's memory. */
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
            boolean isReconciled = pairing.reconciliation() != null && !pairing.isReconciliationDue();
            if (isReconciled && shardsByKey.put(new ServiceKey(shard.service(), pairing.key()), shard) == null) {
                byteCount += BYTES_PER_ENTRY + 2L * pairing.key().length();
                allocation.growTo(byteCount);
            }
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
