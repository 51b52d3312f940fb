package dev.untaint.analysis.report.change;

import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock.Category;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.scan.ShardAccess;
import dev.untaint.analysis.report.scan.ShardEvaluation;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage.EffectState;
import dev.untaint.protocol.message.InspectionMessage.KeyPreview;
import dev.untaint.protocol.message.InspectionMessage.KeyResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one task of a {@link ChangeScan}, after the shards have evaluated what they need. */
final class ChangeRows {
    private final ShardAccess shards;
    private final Set<Kind> kinds;
    private final RowBlockWriter writer;
    private @Nullable ShardEvaluation evaluator;

    /** Rows of other kinds than {@code kinds} are omitted. */
    ChangeRows(ShardAccess shards, Set<Kind> kinds, PartOutput output) {
        this.shards = shards;
        this.kinds = kinds;
        writer = output.createWriter();
    }

    /** Adds the changes and the violations of one key of a plan. */
    void addPlannedKey(List<ClosurePreview.Field> keyFields) {
        List<ClosurePreview.Field> fields = new ArrayList<>(keyFields.size());
        List<FeedItem.Compensation> compensations = new ArrayList<>(keyFields.size());
        boolean hasOperations = false;
        long retainedBytes = 0;
        for (ClosurePreview.Field field : keyFields) {
            FeedItem.Compensation compensation = field.compensation();
            if (compensation != null) {
                fields.add(field);
                compensations.add(compensation);
                hasOperations |= !compensation.operations().isEmpty();
                retainedBytes += field.currentValue() instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0;
            }
        }
        if (fields.isEmpty()) {
            return;
        }
        ShardInfo shard = fields.getFirst().shard();
        String key = fields.getFirst().key();
        if (!hasOperations && !needsRuleCheck(shard)) {
            addPlannedChanges(fields, null);
            return;
        }
        getEvaluator().evaluateKey(shard, new KeyPreview(key, compensations), retainedBytes, result -> {
            addPlannedChanges(fields, result);
            addViolations(shard, key, result);
        });
    }

    /** {@code onReconciler} gets the effect's service if a reconciler would run for it. */
    void addPlannedEffect(ClosurePreview.Effect planned, Consumer<String> onReconciler) {
        ShardInfo shard = planned.shard();
        getEvaluator().evaluateEffect(shard, planned.effect(), state -> {
            if (kinds.contains(Kind.EFFECT)) {
                addEffect(shard, planned.effect(), state);
            }
            if (state != EffectState.PENDING
                    && getEvaluator().hasReconciler(shard, planned.effect().type())) {
                onReconciler.accept(shard.service());
            }
        });
    }

    /** Writes a row without a key for each service with requests whose changes the rules have not seen. */
    static void writeUnevaluatedRows(Map<String, Long> countsByService, String requests, PartOutput output) {
        RowBlockWriter rows = output.createWriter();
        countsByService.forEach((service, count) -> rows.addRow(
                Category.of(Kind.UNEVALUATED_RULES),
                new ReportRow.Violation(
                        service, null, "not evaluated: the changes of " + requests + " (" + count + ")")));
        rows.flush();
    }

    /** A person may have executed or reversed the effect, from an earlier worklist, so its state is unknown. */
    void addWithheldEffect(ShardInfo shard, StreamRecord.Withheld withheld) {
        var effect = new FeedItem.MemberEffect(
                withheld.effectId(), withheld.requestId(), withheld.name(), withheld.payload());
        addEffectRow(new ReportRow.Effect(
                shard.service(), effect, ReportRow.Effect.formatStatus(EffectStatus.UNKNOWN), true));
    }

    /** Adds the changes or the effects in a record of a committed repair. */
    void addRecord(ShardInfo shard, StreamRecord.RepairRecord record) {
        if (record instanceof StreamRecord.Compensated compensated) {
            for (StreamRecord.FieldChange change : compensated.changes()) {
                addChange(shard, compensated.key(), change.field(), change.before(), change.after());
            }
        } else if (kinds.contains(Kind.EFFECT) && record instanceof StreamRecord.EffectsPaired paired) {
            paired.pairings().stream()
                    .filter(EffectPairing::isReported)
                    .map(pairing -> ReportRow.Pairing.createFinalRow(shard.service(), pairing))
                    .forEach(row -> writer.addRow(
                            Category.of(
                                    Kind.EFFECT, row.service(), row.pairing().type(), row.status()),
                            row));
        } else if (kinds.contains(Kind.EFFECT)) {
            EffectBatch.forEachStatus(record, status -> {
                var effect = new FeedItem.MemberEffect(
                        status.effectId(), status.requestId(), status.type(), status.payload());
                addEffect(shard, effect, status.status());
            });
        }
    }

    /** Adds the rules that the current fields of {@code key} break. */
    void checkRules(ShardInfo shard, String key) {
        if (needsRuleCheck(shard)) {
            getEvaluator()
                    .evaluateKey(shard, new KeyPreview(key, List.of()), 0, result -> addViolations(shard, key, result));
        }
    }

    void addViolation(ShardInfo shard, @Nullable String key, String rule) {
        if (kinds.contains(Kind.VIOLATION)) {
            writer.addRow(
                    Category.of(key == null ? Kind.UNEVALUATED_RULES : Kind.VIOLATION),
                    new ReportRow.Violation(shard.service(), key, rule));
        }
    }

    /** Writes the remaining rows, and returns the shards that were asked for a result and gave none. */
    Set<ShardInfo> finish() {
        if (evaluator != null) {
            evaluator.flush();
        }
        writer.flush();
        return evaluator == null ? Set.of() : evaluator.getUnresponsiveShards();
    }

    /** A clean value that needs operations, and that no shard has evaluated, is reported as unresolved. */
    private void addPlannedChanges(List<ClosurePreview.Field> fields, @Nullable KeyResult result) {
        for (int index = 0; index < fields.size(); index++) {
            ClosurePreview.Field field = fields.get(index);
            FeedItem.Compensation compensation = Objects.requireNonNull(field.compensation());
            Value evaluated = result == null ? null : result.values().get(index).value();
            Value after = compensation.operations().isEmpty() ? compensation.base() : evaluated;
            addChange(field.shard(), field.key(), field.field(), field.currentValue(), after);
        }
    }

    private boolean needsRuleCheck(ShardInfo shard) {
        return kinds.contains(Kind.VIOLATION) && getEvaluator().mayHaveRules(shard);
    }

    private ShardEvaluation getEvaluator() {
        if (evaluator == null) {
            evaluator = shards.startEvaluation();
        }
        return evaluator;
    }

    private void addChange(ShardInfo shard, String key, String field, Value before, @Nullable Value after) {
        if (kinds.contains(Kind.CHANGE) && !before.equals(after)) {
            writer.addRow(
                    Category.of(Kind.CHANGE, shard.service(), Boolean.toString(before instanceof Value.Absent)),
                    new ReportRow.Change(shard.service(), key, field, before, after));
        }
    }

    private void addViolations(ShardInfo shard, String key, @Nullable KeyResult result) {
        if (result != null) {
            result.violations().forEach(rule -> addViolation(shard, key, rule));
        }
    }

    private void addEffect(ShardInfo shard, FeedItem.MemberEffect effect, @Nullable Enum<?> state) {
        addEffectRow(new ReportRow.Effect(shard.service(), effect, ReportRow.Effect.formatStatus(state)));
    }

    private void addEffectRow(ReportRow.Effect row) {
        writer.addRow(Category.of(Kind.EFFECT, row.service(), row.effect().type(), row.status()), row);
    }
}
