package dev.untaint.analysis.report.scan;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.EffectState;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.protocol.message.InspectionMessage.KeyResult;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands in for the shards of a scan whose rows are discarded: it asks none, and evaluates nothing. Thread-safe. */
public final class AbsentShards implements ShardAccess, ShardEvaluation {
    @Override
    public ShardEvaluation startEvaluation() {
        return this;
    }

    @Override
    public Set<Integer> flushQueryReads(Set<Integer> shardIds) {
        return Set.of();
    }

    @Override
    public List<StreamState> listStreams() {
        return List.of();
    }

    @Override
    public boolean hasReconciler(ShardInfo shard, String effectType) {
        return false;
    }

    @Override
    public boolean mayHaveRules(ShardInfo shard) {
        return false;
    }

    @Override
    public void evaluateKey(
            ShardInfo shard, KeyPreview key, long retainedBytes, Consumer<@Nullable KeyResult> callback) {
        callback.accept(null);
    }

    @Override
    public void evaluateEffect(
            ShardInfo shard, FeedItem.MemberEffect effect, Consumer<@Nullable EffectState> callback) {
        callback.accept(EffectState.IRREVERSIBLE);
    }

    @Override
    public void flush() {}

    @Override
    public Set<ShardInfo> getUnresponsiveShards() {
        return Set.of();
    }
}
