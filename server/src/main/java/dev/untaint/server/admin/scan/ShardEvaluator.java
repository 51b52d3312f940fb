package dev.untaint.server.admin.scan;

import dev.untaint.analysis.report.scan.ShardEvaluation;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.EffectPreview;
import dev.untaint.protocol.message.InspectionMessage.EffectState;
import dev.untaint.protocol.message.InspectionMessage.Inspected;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.protocol.message.InspectionMessage.KeyResult;
import dev.untaint.server.replica.ShardInspector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the shards of one log group evaluate keys and effects. A shard has one batch in flight at a time, so it spends
 * one background thread on this, and the shards work, or time out, in parallel. A shard that stays silent is not
 * asked again, and its results are null. One thread uses this at a time, and runs the callbacks.
 */
final class ShardEvaluator implements ShardEvaluation {
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_BATCH_ITEMS = 1_024;
    private static final long MAX_BATCH_BYTES = 512 << 10;
    /** Bounds the batches of all shards together. */
    private static final long MAX_TOTAL_BYTES = 4 << 20;

    private static final class Batch {
        final List<KeyPreview> keys = new ArrayList<>();
        final List<Consumer<@Nullable KeyResult>> keyCallbacks = new ArrayList<>();
        final List<EffectPreview> effects = new ArrayList<>();
        final List<Consumer<@Nullable EffectState>> effectCallbacks = new ArrayList<>();
        long bytes;

        int getItemCount() {
            return keys.size() + effects.size();
        }
    }

    private record SentBatch(Batch batch, CompletableFuture<Optional<Inspected>> response) {}

    private final ShardInspector inspections;
    private final Set<ShardInfo> unresponsiveShards = new LinkedHashSet<>();
    private final Set<ShardInfo> shardsWithoutRules = new HashSet<>();
    private final Map<ShardInfo, List<String>> reconciledTypesByShard = new HashMap<>();
    private final Map<ShardInfo, Batch> batches = new LinkedHashMap<>();
    private final Map<ShardInfo, SentBatch> sentBatches = new LinkedHashMap<>();
    private long totalBytes;

    ShardEvaluator(ShardInspector inspections) {
        this.inspections = inspections;
        inspections.inspectGroup(true, FIRST_TIMEOUT).forEach((shard, response) -> {
            if (response.isEmpty()) {
                // An empty batch, so that the second timeouts of all silent shards start now.
                sendBatch(shard, new Batch());
            } else if (!response.orElseThrow().hasRules()) {
                shardsWithoutRules.add(shard);
            }
        });
    }

    @Override
    public boolean mayHaveRules(ShardInfo shard) {
        return !shardsWithoutRules.contains(shard);
    }

    /** Only for a shard that has evaluated an effect. */
    @Override
    public boolean hasReconciler(ShardInfo shard, String effectType) {
        return reconciledTypesByShard.getOrDefault(shard, List.of()).contains(effectType);
    }

    @Override
    public Set<ShardInfo> getUnresponsiveShards() {
        return unresponsiveShards;
    }

    @Override
    public void evaluateKey(
            ShardInfo shard, KeyPreview key, long retainedBytes, Consumer<@Nullable KeyResult> callback) {
        Batch batch = batches.computeIfAbsent(shard, _ -> new Batch());
        batch.keys.add(key);
        batch.keyCallbacks.add(callback);
        addBytes(shard, batch, retainedBytes + Codecs.get(KeyPreview.class).encode(key).length);
    }

    @Override
    public void evaluateEffect(
            ShardInfo shard, FeedItem.MemberEffect effect, Consumer<@Nullable EffectState> callback) {
        Batch batch = batches.computeIfAbsent(shard, _ -> new Batch());
        batch.effects.add(new EffectPreview(effect.effectId(), effect.type()));
        batch.effectCallbacks.add(callback);
        addBytes(shard, batch, effect.payload().length);
    }

    @Override
    public void flush() {
        batches.forEach(this::sendBatch);
        // A silent shard that was only sent an empty batch is not waited for.
        sentBatches.values().removeIf(sent -> sent.batch.getItemCount() == 0);
        batches.clear();
        List.copyOf(sentBatches.keySet()).forEach(this::finishBatch);
        totalBytes = 0;
    }

    private void addBytes(ShardInfo shard, Batch batch, long bytes) {
        batch.bytes += bytes;
        totalBytes += bytes;
        if (totalBytes >= MAX_TOTAL_BYTES) {
            flush();
        } else if (batch.bytes >= MAX_BATCH_BYTES || batch.getItemCount() >= MAX_BATCH_ITEMS) {
            batches.remove(shard);
            sendBatch(shard, batch);
        }
    }

    private void sendBatch(ShardInfo shard, Batch batch) {
        finishBatch(shard);
        sentBatches.put(
                shard,
                new SentBatch(
                        batch,
                        unresponsiveShards.contains(shard)
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : inspections.inspect(shard.id(), false, batch.keys, batch.effects, BATCH_TIMEOUT)));
    }

    /** Waits for the shard's batch in flight, if it has one, and calls its callbacks. */
    private void finishBatch(ShardInfo shard) {
        SentBatch sent = sentBatches.remove(shard);
        if (sent == null) {
            return;
        }
        Batch batch = sent.batch;
        Inspected response = sent.response.join().orElse(null);
        if (response == null) {
            unresponsiveShards.add(shard);
        } else {
            reconciledTypesByShard.put(shard, response.reconciledTypes());
        }
        for (int index = 0; index < batch.keys.size(); index++) {
            batch.keyCallbacks
                    .get(index)
                    .accept(response == null ? null : response.keys().get(index));
        }
        for (int index = 0; index < batch.effects.size(); index++) {
            batch.effectCallbacks
                    .get(index)
                    .accept(response == null ? null : response.effects().get(index));
        }
    }
}
