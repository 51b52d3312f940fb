package dev.untaint.core.report.change;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.message.InspectionMessage.EffectState;
import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.report.block.PartOutput;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.block.RowBlock;
import dev.untaint.core.report.block.RowBlockWriter;
import dev.untaint.core.report.revision.RevisedKey;
import dev.untaint.core.report.revision.RevisionScan;
import dev.untaint.core.report.scan.ClosureScan;
import dev.untaint.core.report.scan.GroupClosure;
import dev.untaint.core.report.scan.ShardAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Writes pairings as rows of the list of effects. An instance belongs to one task of the preview of a replay. */
public final class PairingRows {
    /** A request to a shard ends with the key that reaches this size. */
    private static final long FULL_REQUEST_BYTES = 512 << 10;

    /** The calls of a key beyond this size are previewed in parts, which the repair itself pairs together. */
    private static final long MAX_REQUEST_BYTES = 8 << 20;

    private static final int EMIT_OVERHEAD_BYTES = 64;

    private final ShardAccess shards;
    private final RowBlockWriter writer;
    private final Set<ShardInfo> unresponsiveShards;
    private final List<FeedItem.CallEmits> calls = new ArrayList<>();
    private @Nullable ShardInfo shard;
    private long byteCount;

    private PairingRows(ShardAccess shards, RowBlockWriter writer, Set<ShardInfo> unresponsiveShards) {
        this.shards = shards;
        this.writer = writer;
        this.unresponsiveShards = unresponsiveShards;
    }

    /** Writes the effects of a plan of the replay engine. Returns the shards that did not evaluate theirs. */
    public static Set<ShardInfo> writePlannedRows(ClosureScan scan, ShardAccess shards, PartOutput output) {
        Set<ShardInfo> unresponsiveShards = ConcurrentHashMap.newKeySet();
        RevisionScan.visitKeys(scan, keys -> {
            var rows = new PairingRows(shards, output.createWriter(), unresponsiveShards);
            keys.forEach(rows::addKey);
            rows.previewCalls();
            rows.writer.flush();
        });
        return unresponsiveShards;
    }

    /** Writes what the new runs of aborted requests have paired since the repair, in each key's order. */
    public static void writeLateRows(GroupClosure source, RowBlockWriter writer) {
        long term = Terms.ofLatePairings(source.closure().epoch());
        source.history().find(Index.REPAIR, term, 0, source.history().getEndOffset(), stored -> {
            if (stored.record() instanceof StreamRecord.EffectsPairedLate record) {
                String service = source.topology().getShard(stored.shardId()).service();
                record.pairings().stream()
                        .filter(EffectPairing::isReported)
                        .forEach(pairing -> writer.addRow(
                                RowBlock.Category.of(RowBlock.Kind.PLAIN), createFinalRow(service, pairing)));
            }
            return true;
        });
        writer.flush();
    }

    static void writeFinalRows(ShardInfo shard, StreamRecord.EffectsPaired record, RowBlockWriter writer) {
        record.pairings().stream()
                .filter(EffectPairing::isReported)
                .forEach(pairing -> writeRow(createFinalRow(shard.service(), pairing), writer));
    }

    private static ReportRow.Pairing createFinalRow(String service, EffectPairing pairing) {
        EffectPairing.Reconciliation reconciliation = pairing.reconciliation();
        return new ReportRow.Pairing(
                service,
                pairing,
                reconciliation == null || reconciliation.error().isEmpty()
                        ? ReportRow.Effect.formatStatus(pairing.status())
                        : ReportRow.Pairing.RECONCILIATION_FAILED);
    }

    private static void writeRow(ReportRow.Pairing row, RowBlockWriter writer) {
        writer.addRow(
                RowBlock.Category.of(
                        RowBlock.Kind.EFFECT, row.service(), row.pairing().type(), row.status()),
                row);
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
        List<EffectPairing> pairings =
                unresponsiveShards.contains(owner) ? null : shards.previewPairings(owner, List.copyOf(calls));
        if (pairings == null) {
            unresponsiveShards.add(owner);
            calls.forEach(call -> writeUnevaluatedRows(owner.service(), call));
        } else {
            pairings.forEach(pairing ->
                    writeRow(new ReportRow.Pairing(owner.service(), pairing, formatPlannedStatus(pairing)), writer));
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
