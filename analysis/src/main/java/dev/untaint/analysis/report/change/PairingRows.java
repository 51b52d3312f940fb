package dev.untaint.analysis.report.change;

import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.revision.RevisedKey;
import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.ShardAccess;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.EffectState;
import dev.untaint.protocol.message.InspectionMessage.PairingsPreviewed;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the pairings that the shards preview as rows of a plan's list of effects. It belongs to one task. */
final class PairingRows {
    /** A request to a shard ends with the key that reaches this size. */
    private static final long FULL_REQUEST_BYTES = 512 << 10;

    /** The calls of a key beyond this size are previewed in parts, which the repair itself pairs together. */
    private static final long MAX_REQUEST_BYTES = 8 << 20;

    private static final int EMIT_OVERHEAD_BYTES = 64;

    private final ShardAccess shards;
    private final PartOutput output;
    private final RowBlockWriter writer;
    private final Set<ShardInfo> unresponsiveShards;
    private final Consumer<String> onReconciler;
    private final List<FeedItem.CallEmits> calls = new ArrayList<>();
    private @Nullable ShardInfo shard;
    private long byteCount;

    private PairingRows(
            ShardAccess shards, PartOutput output, Set<ShardInfo> unresponsiveShards, Consumer<String> onReconciler) {
        this.onReconciler = onReconciler;
        this.shards = shards;
        this.output = output;
        writer = output.createWriter();
        this.unresponsiveShards = unresponsiveShards;
    }

    /**
     * Writes the effects of a plan of the replay engine. Returns the shards that did not evaluate theirs. {@code
     * onReconciler} gets the service of each reconciler that would run.
     */
    static Set<ShardInfo> writePlannedRows(
            ClosureScan scan, ShardAccess shards, PartOutput output, Consumer<String> onReconciler) {
        Set<ShardInfo> unresponsiveShards = ConcurrentHashMap.newKeySet();
        RevisionScan.visitKeys(scan, keys -> {
            var rows = new PairingRows(shards, output, unresponsiveShards, onReconciler);
            keys.forEach(rows::addKey);
            rows.previewCalls();
            rows.writer.flush();
        });
        return unresponsiveShards;
    }

    private void addKey(RevisedKey key) {
        if (!key.getShard().equals(shard) || byteCount >= FULL_REQUEST_BYTES) {
            previewCalls();
            shard = key.getShard();
        }
        key.forEachCall(revision -> {
            FeedItem.CallEmits call = revision.changes().emits();
            if (call != null) {
                addCall(call);
            }
        });
    }

    private void addCall(FeedItem.CallEmits call) {
        long callBytes = (long) EMIT_OVERHEAD_BYTES + call.key().length();
        for (Op.Emit original : call.originals()) {
            callBytes += EMIT_OVERHEAD_BYTES + original.payload().length;
        }
        for (FeedItem.CorrectedEmit emit : call.emits()) {
            callBytes += EMIT_OVERHEAD_BYTES + emit.payload().length;
        }
        if (byteCount + callBytes > MAX_REQUEST_BYTES) {
            previewCalls();
        }
        calls.add(call);
        byteCount += callBytes;
    }

    private void previewCalls() {
        ShardInfo owner = shard;
        if (owner == null || calls.isEmpty()) {
            return;
        }
        PairingsPreviewed preview =
                unresponsiveShards.contains(owner) ? null : shards.previewPairings(owner, List.copyOf(calls));
        if (preview == null) {
            unresponsiveShards.add(owner);
            calls.forEach(call -> writeUnevaluatedRows(owner.service(), call));
        } else {
            for (EffectPairing pairing : preview.pairings()) {
                if (pairing.reconciliation() != null) {
                    onReconciler.accept(owner.service());
                }
                String status = formatPlannedStatus(pairing);
                writer.addRow(
                        RowBlock.Category.of(RowBlock.Kind.EFFECT, owner.service(), pairing.type(), status),
                        new ReportRow.Pairing(owner.service(), pairing, status));
            }
            output.addBlock(new ReportBlock.EffectFindings(preview.findings()));
        }
        calls.clear();
        byteCount = 0;
    }

    private static String formatPlannedStatus(EffectPairing pairing) {
        return ReportRow.Effect.formatStatus(
                switch (pairing.status()) {
                    case CANCELLED -> EffectState.PENDING;
                    case COMPENSATED -> EffectState.COMPENSABLE;
                    default -> pairing.status();
                });
    }

    private void writeUnevaluatedRows(String service, FeedItem.CallEmits call) {
        String status = ReportRow.Effect.NOT_EVALUATED;
        for (Op.Emit emit : call.originals()) {
            var effect =
                    new FeedItem.MemberEffect(emit.effectId(), call.request().id(), emit.type(), emit.payload());
            writer.addRow(
                    RowBlock.Category.of(RowBlock.Kind.EFFECT, service, emit.type(), status),
                    new ReportRow.Effect(service, effect, status));
        }
    }
}
