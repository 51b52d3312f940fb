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
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.replica.ShardInspections;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lists what a repair changes in one log group: from the shards' records once it has committed, and before that from a
 * replay of the closure, whose operations, rules and effects the shards evaluate. One thread uses it, once.
 */
final class ChangeScan {
    static final int TOP_FIELD_COUNT = 20;

    /** Orders the rows of {@link Kind#TOP_FIELD}. */
    static final Comparator<JsonNode> BY_TAINTED_REQUESTS =
            Comparator.comparingLong(row -> row.path("tainted_requests").asLong());

    /** The kinds of row. */
    enum Kind {
        CHANGE,
        EFFECT,
        VIOLATION,
        TOP_FIELD
    }

    private final GroupClosure source;
    private final ShardInspections inspections;
    private final Set<Kind> kinds;
    private final BiConsumer<Kind, ObjectNode> sink;
    private final PriorityQueue<ObjectNode> topFields = new PriorityQueue<>(BY_TAINTED_REQUESTS);
    private List<ClosurePreview.Field> keyFields = new ArrayList<>();
    private @Nullable ShardEvaluator evaluator;

    ChangeScan(GroupClosure source, ShardInspections inspections, Set<Kind> kinds, BiConsumer<Kind, ObjectNode> sink) {
        this.source = source;
        this.inspections = inspections;
        this.kinds = kinds;
        this.sink = sink;
    }

    void run() {
        if (source.committed()) {
            scanRecords();
        } else {
            source.usePreview(this::scanPlan);
        }
        if (evaluator != null) {
            evaluator.flush();
            evaluator
                    .getSilentShards()
                    .forEach(shard ->
                            addViolation(shard, null, "not evaluated: shard " + shard.getName() + " did not answer"));
        }
        topFields.forEach(row -> addRow(Kind.TOP_FIELD, row));
    }

    private void scanRecords() {
        if (kinds.contains(Kind.CHANGE) || kinds.contains(Kind.VIOLATION)) {
            Map<ShardInfo, String> lastKeys = new HashMap<>();
            source.forEachRecord(StreamRecord.Compensated.class, (shard, record) -> {
                record.changes()
                        .forEach(change ->
                                addChange(shard, record.key(), change.field(), change.before(), change.after()));
                // The records of one key are consecutive in its stream.
                if (needsRuleCheck(shard) && !record.key().equals(lastKeys.put(shard, record.key()))) {
                    String key = record.key();
                    getEvaluator()
                            .evaluateKey(
                                    shard,
                                    new KeyPreview(key, List.of()),
                                    0,
                                    result -> addViolations(shard, key, result));
                }
            });
        }
        if (kinds.contains(Kind.EFFECT)) {
            source.forEachRecord(
                    StreamRecord.RepairRecord.class,
                    (shard, record) -> EffectBatch.forEachStatus(
                            record,
                            effect -> addEffect(
                                    shard,
                                    new FeedItem.MemberEffect(
                                            effect.effectId(), effect.requestId(), effect.type(), effect.payload()),
                                    effect.status())));
        }
        if (kinds.contains(Kind.TOP_FIELD) && source.isReplayable()) {
            source.usePreview(preview -> preview.visitFields(field -> {
                rankField(field);
                return true;
            }));
        }
    }

    private void scanPlan(ClosurePreview preview) {
        if (kinds.stream().anyMatch(kind -> kind != Kind.EFFECT)) {
            preview.visitFields(field -> {
                rankField(field);
                collectField(field);
                return true;
            });
            finishKey();
        }
        if (kinds.contains(Kind.EFFECT)) {
            preview.visitEffects((shard, effect) -> {
                getEvaluator().evaluateEffect(shard, effect, state -> addEffect(shard, effect, state));
                return true;
            });
        }
    }

    private void rankField(ClosurePreview.Field field) {
        boolean full = topFields.size() == TOP_FIELD_COUNT;
        if (field.taintedRequests()
                > (full ? topFields.element().path("tainted_requests").asLong() : 0)) {
            topFields.add(createFieldRow(field.shard(), field.key(), field.field())
                    .put("tainted_requests", field.taintedRequests()));
            if (full) {
                topFields.remove();
            }
        }
    }

    private void collectField(ClosurePreview.Field field) {
        if (!keyFields.isEmpty()
                && !(keyFields.getFirst().key().equals(field.key())
                        && keyFields.getFirst().shard().equals(field.shard()))) {
            finishKey();
        }
        if (field.compensation() != null) {
            keyFields.add(field);
        }
    }

    private void finishKey() {
        List<ClosurePreview.Field> fields = keyFields;
        if (fields.isEmpty()) {
            return;
        }
        keyFields = new ArrayList<>();
        ShardInfo shard = fields.getFirst().shard();
        String key = fields.getFirst().key();
        List<FeedItem.Compensation> compensations = fields.stream()
                .map(field -> Objects.requireNonNull(field.compensation()))
                .toList();
        if (!needsRuleCheck(shard)
                && compensations.stream()
                        .allMatch(compensation -> compensation.operations().isEmpty())) {
            addPlannedChanges(fields, null);
            return;
        }
        long retainedBytes = fields.stream()
                .mapToLong(field -> field.currentValue() instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0)
                .sum();
        getEvaluator().evaluateKey(shard, new KeyPreview(key, compensations), retainedBytes, result -> {
            addPlannedChanges(fields, result);
            addViolations(shard, key, result);
        });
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
            evaluator = new ShardEvaluator(inspections);
        }
        return evaluator;
    }

    private void addChange(ShardInfo shard, String key, String field, Value before, @Nullable Value after) {
        if (!before.equals(after)) {
            addRow(
                    Kind.CHANGE,
                    createFieldRow(shard, key, field)
                            .set("before", Json.toNode(before))
                            .set(
                                    "after",
                                    after == null ? Json.createObject().put("unresolved", true) : Json.toNode(after)));
        }
    }

    private void addViolations(ShardInfo shard, String key, @Nullable KeyResult result) {
        if (result != null) {
            result.violations().forEach(rule -> addViolation(shard, key, rule));
        }
    }

    private void addViolation(ShardInfo shard, @Nullable String key, String rule) {
        addRow(
                Kind.VIOLATION,
                Json.createObject()
                        .put("service", shard.service())
                        .put("key", key)
                        .put("rule", rule));
    }

    private void addEffect(ShardInfo shard, FeedItem.MemberEffect effect, Enum<?> status) {
        addRow(
                Kind.EFFECT,
                Json.createObject()
                        .put("effect_id", Ids.formatEffectId(effect.effectId()))
                        .put("request_id", Ids.formatRequestId(effect.requestId()))
                        .put("service", shard.service())
                        .put("type", effect.type())
                        .set("payload", Json.parseDocument(effect.payload()))
                        .put("status", Json.formatConstant(status)));
    }

    private void addRow(Kind kind, ObjectNode row) {
        if (kinds.contains(kind)) {
            sink.accept(kind, row);
        }
    }

    private static ObjectNode createFieldRow(ShardInfo shard, String key, String field) {
        return Json.createObject()
                .put("service", shard.service())
                .put("key", key)
                .put("field", field);
    }
}
