package dev.untaint.server.admin;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.coordinator.SignOff.Category;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.trace.BudgetedIdSet;
import dev.untaint.core.trace.ReportMemory;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The effects of a finished repair that need a person. The rows are in a file, and memory holds only their ids by
 * category. Immutable: the sign-offs are replicated state, and a {@link WorklistView} joins them.
 */
final class Worklist {
    static final Comparator<Category> CATEGORY_ORDER = Comparator.comparing(Category::service)
            .thenComparing(Category::type)
            .thenComparing(Category::status);

    static final List<String> STATUSES = Json.formatConstants(Stream.concat(
            Stream.of(EffectStatus.IRREVERSIBLE, EffectStatus.UNKNOWN, EffectStatus.COMPENSATION_FAILED),
            Stream.of(WithheldKind.values()).filter(WithheldKind::needsSignOff)));

    private static final Set<String> SETTLED_STATUSES =
            Set.of(Json.formatConstant(EffectStatus.CANCELLED), Json.formatConstant(EffectStatus.COMPENSATED));

    /** A resubmission can add effects to a category that {@code canGrow}. No category shrinks. */
    record CategoryCounts(String service, String type, String status, int total, int open, boolean canGrow) {
        Category toCategory() {
            return new Category(service, type, status);
        }
    }

    record Summary(long total, long open, List<CategoryCounts> categories) {}

    private final RowFile rows;
    private final ReportMemory memory;
    private final Map<Category, BudgetedIdSet> idsByCategory = new TreeMap<>(CATEGORY_ORDER);

    /** The ids of the categories that can grow, again, since a set cannot list them. */
    private final Map<Category, LongArrayList> growingIdsByCategory = new HashMap<>();

    private final ReportMemory.Allocation growingAllocation;
    private long growingCount;

    private Worklist(RowFile rows, ReportMemory memory) {
        this.rows = rows;
        this.memory = memory;
        growingAllocation = memory.createAllocation();
    }

    static Worklist build(GroupCalls groups, long repairId, RowFile rows, ReportMemory memory) throws Exception {
        Worklist worklist = new Worklist(rows, memory);
        groups.mergeBlocks(repairId, "effects")
                .forEachBlock(block -> block.forEachLine(line -> worklist.addEffect(Json.parseRow(line))));
        ResubmissionLists.listWorklistEffects(groups, repairId).forEachRow(worklist::addResubmissionEffect);
        rows.finish();
        return worklist;
    }

    static Category getCategory(JsonNode effect) {
        return new Category(
                Json.getText(effect, "service"), Json.getText(effect, "type"), Json.getText(effect, "status"));
    }

    /** Returns null if the effect is not on the worklist. */
    @Nullable Category findCategory(long effectId) {
        return idsByCategory.entrySet().stream()
                .filter(entry -> entry.getValue().contains(effectId))
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(null);
    }

    WorklistView createView(List<SignOff> signOffs) {
        return new WorklistView(rows, idsByCategory, growingIdsByCategory, signOffs);
    }

    /** Returns false if the effect needs no person, or is listed already. */
    private boolean addEffect(ObjectNode effect) {
        Category category = getCategory(effect);
        boolean isNew = !SETTLED_STATUSES.contains(category.status())
                && idsByCategory
                        .computeIfAbsent(category, _ -> new BudgetedIdSet(memory))
                        .add(getEffectId(effect));
        if (isNew) {
            rows.append(Json.MAPPER.writeValueAsBytes(effect));
        }
        return isNew;
    }

    private void addResubmissionEffect(ObjectNode effect) {
        if (addEffect(effect)) {
            growingIdsByCategory
                    .computeIfAbsent(getCategory(effect), _ -> new LongArrayList())
                    .add(getEffectId(effect));
            growingAllocation.growTo(++growingCount * 2 * Long.BYTES);
        }
    }

    static long getEffectId(JsonNode effect) {
        return Ids.parseEffectId(Json.getText(effect, "effect_id"));
    }
}
