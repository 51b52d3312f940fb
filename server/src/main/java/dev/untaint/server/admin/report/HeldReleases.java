package dev.untaint.server.admin.report;

import dev.untaint.analysis.report.worklist.RowEvent;
import dev.untaint.analysis.report.worklist.RowOutcomes;
import dev.untaint.analysis.report.worklist.Worklist;
import dev.untaint.analysis.report.worklist.WorklistView;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.SignOff;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.protocol.message.InspectionMessage.HeldChildId;
import dev.untaint.protocol.message.InspectionMessage.HeldEffect;
import dev.untaint.server.admin.cache.WorklistBuilder;
import dev.untaint.server.admin.cache.WorklistSection;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.routing.AdminServices;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;

/**
 * Has the shards release held effects and children, or record the outcomes of abandoned effects. A shard does each
 * once, so a call that fails can be repeated.
 */
record HeldReleases(AdminServices services, WorklistSection section, WorklistView view, int repairEpoch) {
    /** Such an effect was executed with another payload, so only its id or this status selects it. */
    static final String CHANGED_STATUS = Json.formatConstant(EffectStatus.CHANGED);

    static final Set<String> STATUSES = Set.of(
            CHANGED_STATUS,
            Worklist.HELD_STATUS,
            Worklist.UNCHANGED_STATUS,
            Worklist.HELD_CHILD_STATUS,
            Json.formatConstant(WithheldKind.CHANGED_EFFECT));

    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(5);
    private static final int PAGE_ROWS = 1_000;

    /**
     * Returns how many of the held rows that pass {@code filter} are released, now or before.
     */
    long releaseRows(Predicate<JsonNode> filter) throws IOException {
        long releasedCount = 0;
        String cursor = null;
        do {
            Lists.Page page = section.readPage(
                    view,
                    cursor,
                    PAGE_ROWS,
                    row -> isReleasable(WorklistSection.getEffectId(row), WorklistSection.getCategory(row))
                            && filter.test(row));
            Map<ShardInfo, List<JsonNode>> rowsByShard = page.items().stream()
                    .collect(Collectors.groupingBy(this::findOwner, LinkedHashMap::new, Collectors.<JsonNode>toList()));
            for (Map.Entry<ShardInfo, List<JsonNode>> entry : rowsByShard.entrySet()) {
                releasedCount += releaseEffects(entry.getKey(), entry.getValue());
                releasedCount += releaseChildren(entry.getKey(), entry.getValue());
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        return releasedCount;
    }

    /** Whoever has signed a row off may have carried it out in another way. */
    boolean isReleasable(long id, SignOff.Category category) {
        Worklist worklist = section.worklist();
        RowEvent last = worklist.getVersion(id, category).findLastEvent();
        boolean isRepeatedByNewRun = last != null
                && last.status().equals(Worklist.UNCHANGED_STATUS)
                && worklist.awaitsOutcome(id)
                && worklist.outcomes.findKey(id) != null;
        boolean isHeld = (last == null || last.status().equals(Worklist.RESTORED_STATUS))
                ? STATUSES.contains(category.status())
                : (last.status().equals(WorklistBuilder.RELEASED_STATUS)
                        && (STATUSES.contains(category.status()) || worklist.outcomes.findKey(id) != null));
        return (isHeld || isRepeatedByNewRun)
                && worklist.outcomes.findOutcome(id) != RowOutcomes.Outcome.NOT_EXECUTED
                && view.listSignOffs(id, category).isEmpty();
    }

    /** Returns the ids that are refused, because an attempt is running or the other outcome is recorded. */
    long[] recordOutcomes(long[] effectIds, boolean isExecuted) {
        Worklist worklist = section.worklist();
        Map<ShardInfo, List<HeldEffect>> effectsByShard = new LinkedHashMap<>();
        for (long id : effectIds) {
            String key = worklist.outcomes.findKey(id);
            if (key != null) {
                effectsByShard
                        .computeIfAbsent(
                                findOwner(worklist.listCategories(id).getFirst().service(), key),
                                _ -> new ArrayList<>())
                        .add(new HeldEffect(key, id));
            }
        }
        return effectsByShard.entrySet().stream()
                .flatMapToLong(entry -> entry.getValue().stream()
                        .gather(Gatherers.windowFixed(PAGE_ROWS))
                        .map(page -> queryShard(
                                entry.getKey(),
                                id -> new InspectionMessage.RecordOutcomes(
                                        id, getLastEpoch(), repairEpoch, isExecuted, page),
                                InspectionMessage.OutcomesRecorded.class))
                        .flatMapToLong(response -> Arrays.stream(response.refusedIds())))
                .toArray();
    }

    private int getLastEpoch() {
        return Collections.max(section.repairIdsByEpoch().keySet());
    }

    private ShardInfo findOwner(JsonNode row) {
        JsonNode source = row.has("sender") ? row.path("sender") : row;
        return findOwner(Json.getText(source, "service"), Json.getText(source, "key"));
    }

    private ShardInfo findOwner(String service, String key) {
        return Objects.requireNonNull(services.getTopology().findOwner(service, key));
    }

    private int releaseEffects(ShardInfo shard, List<JsonNode> rows) {
        List<HeldEffect> effects = rows.stream()
                .filter(row -> !row.has("sender"))
                .map(row -> new HeldEffect(
                        Json.getText(row, "key"),
                        WorklistSection.getEffectId(row),
                        Json.getText(row, "status").equals(CHANGED_STATUS) ? repairEpoch : 0))
                .toList();
        return effects.isEmpty()
                ? 0
                : queryShard(
                                shard,
                                id -> new InspectionMessage.ReleaseEffects(id, getLastEpoch(), effects),
                                InspectionMessage.EffectsReleased.class)
                        .effectIds()
                        .length;
    }

    private int releaseChildren(ShardInfo shard, List<JsonNode> rows) {
        List<JsonNode> childRows =
                rows.stream().filter(row -> row.has("sender")).toList();
        if (childRows.isEmpty()) {
            return 0;
        }
        // A later repair may hold a released child again, under the same id.
        List<HeldChildId> children = childRows.stream()
                .filter(row -> !row.has("later_status"))
                .map(row -> new HeldChildId(Json.getText(row.path("sender"), "key"), WorklistSection.getEffectId(row)))
                .toList();
        int epoch = getLastEpoch();
        if (!queryShard(
                        shard,
                        id -> new InspectionMessage.ReleaseChildren(id, epoch, children),
                        InspectionMessage.ChildrenReleased.class)
                .isComplete()) {
            throw ApiException.createUnavailable("a repair or a split has changed " + shard.getName()
                    + "; some rows may be released, so repeat the call");
        }
        return childRows.size();
    }

    private <T extends InspectionMessage.Response> T queryShard(
            ShardInfo shard, LongFunction<InspectionMessage> createMessage, Class<T> type) {
        return services.replicas()
                .getInspections()
                .queryShard(shard.id(), createMessage, type, SHARD_TIMEOUT)
                .join()
                .orElseThrow(() -> ApiException.createUnavailable(
                        shard.getName() + " does not respond; some rows may have changed, so repeat the call"));
    }
}
