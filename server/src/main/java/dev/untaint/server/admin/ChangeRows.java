package dev.untaint.server.admin;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.message.InspectionMessage.KeyPreview;
import dev.untaint.core.message.InspectionMessage.KeyResult;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.EffectBatch;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.trace.ClosurePreview;
import dev.untaint.server.admin.RowBlock.Category;
import dev.untaint.server.admin.RowBlock.Kind;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.replica.ShardInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes the rows of one task of a {@link ChangeScan}, after the shards have evaluated what they need. */
final class ChangeRows {
    private final ShardInspector shards;
    private final Set<Kind> kinds;
    private final RowBlockWriter writer;
    private @Nullable ShardEvaluator evaluator;

    /** Rows of other kinds than {@code kinds} are omitted. */
    ChangeRows(ShardInspector shards, Set<Kind> kinds, Consumer<RowBlock> sink) {
        this.shards = shards;
        this.kinds = kinds;
        writer = new RowBlockWriter(sink);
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

    void addPlannedEffect(ClosurePreview.Effect planned) {
        getEvaluator()
                .evaluateEffect(
                        planned.shard(),
                        planned.effect(),
                        state -> addEffect(planned.shard(), planned.effect(), state));
    }

    /** Adds the changes or the effects in a record of a committed repair. */
    void addRecord(ShardInfo shard, StreamRecord.RepairRecord record) {
        if (record instanceof StreamRecord.Compensated compensated) {
            for (StreamRecord.FieldChange change : compensated.changes()) {
                addChange(shard, compensated.key(), change.field(), change.before(), change.after());
            }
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
                    createKeyRow(shard, key).put("rule", rule));
        }
    }

    void addTopField(ChangeScan.TopField field) {
        writer.addRow(Category.of(Kind.TOP_FIELD), Json.MAPPER.valueToTree(field));
    }

    /** Writes the remaining rows, and returns the shards that were asked for a result and gave none. */
    Set<ShardInfo> finish() {
        if (evaluator != null) {
            evaluator.flush();
        }
        writer.flush();
        return evaluator == null ? Set.of() : evaluator.getSilentShards();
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

    private ShardEvaluator getEvaluator() {
        if (evaluator == null) {
            evaluator = new ShardEvaluator(shards);
        }
        return evaluator;
    }

    private void addChange(ShardInfo shard, String key, String field, Value before, @Nullable Value after) {
        if (kinds.contains(Kind.CHANGE) && !before.equals(after)) {
            JsonNode afterNode = after == null ? Json.createObject().put("unresolved", true) : Json.toNode(after);
            writer.addRow(
                    Category.of(Kind.CHANGE, shard.service()),
                    createKeyRow(shard, key)
                            .put("field", field)
                            .set("before", Json.toNode(before))
                            .set("after", afterNode));
        }
    }

    private void addViolations(ShardInfo shard, String key, @Nullable KeyResult result) {
        if (result != null) {
            result.violations().forEach(rule -> addViolation(shard, key, rule));
        }
    }

    /** A null {@code state} differs from {@code unknown}, which says that the effect was attempted. */
    private void addEffect(ShardInfo shard, FeedItem.MemberEffect effect, @Nullable Enum<?> state) {
        String status = state == null ? "not_evaluated" : Json.formatConstant(state);
        writer.addRow(
                Category.of(Kind.EFFECT, shard.service(), effect.type(), status),
                Json.createObject()
                        .put("effect_id", Ids.formatEffectId(effect.effectId()))
                        .put("request_id", Ids.formatRequestId(effect.requestId()))
                        .put("service", shard.service())
                        .put("type", effect.type())
                        .set("payload", Json.parseDocument(effect.payload()))
                        .put("status", status));
    }

    private static ObjectNode createKeyRow(ShardInfo shard, @Nullable String key) {
        return Json.createObject().put("service", shard.service()).put("key", key);
    }
}
