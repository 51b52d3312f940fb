package dev.untaint.analysis.report.scan;

import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.EffectState;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.protocol.message.InspectionMessage.KeyResult;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has shards evaluate keys and effects, which needs their code and their state. A result is null if the shard does not
 * respond. One thread uses it at a time, and runs the callbacks.
 */
public interface ShardEvaluation {
    boolean mayHaveRules(ShardInfo shard);

    boolean hasReconciler(ShardInfo shard, String effectType);

    /** {@code retainedBytes} is the memory that {@code callback} holds until it is called. */
    void evaluateKey(ShardInfo shard, KeyPreview key, long retainedBytes, Consumer<@Nullable KeyResult> callback);

    void evaluateEffect(ShardInfo shard, FeedItem.MemberEffect effect, Consumer<@Nullable EffectState> callback);

    /** Calls all remaining callbacks. */
    void flush();

    /** Returns the shards that were asked for a result and gave none. */
    Set<ShardInfo> getUnresponsiveShards();
}
