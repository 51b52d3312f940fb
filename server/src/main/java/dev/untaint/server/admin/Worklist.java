package dev.untaint.server.admin;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.coordinator.SignOff.Category;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.trace.BudgetedIdSet;
import dev.untaint.core.trace.ReportMemory;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RowFile;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The effects of a finished repair that need a person. The rows are in a file, and memory holds only their ids by
 * category. Immutable: the sign-offs are replicated state, and a {@link View} joins them.
 */
final class Worklist {
    static final Comparator<Category> CATEGORY_ORDER = Comparator.comparing(Category::service)
            .thenComparing(Category::type)
            .thenComparing(Category::status);

    private static final Set<String> SETTLED_STATUSES =
            Set.of(Json.formatConstant(EffectStatus.CANCELLED), Json.formatConstant(EffectStatus.COMPENSATED));

    record CategoryCounts(String service, String type, String status, int total, int open) {}

    record Summary(long total, long open, List<CategoryCounts> categories) {}

    private final RowFile rows;
    private final ReportMemory memory;
    private final Map<Category, BudgetedIdSet> idsByCategory = new TreeMap<>(CATEGORY_ORDER);

    private Worklist(RowFile rows, ReportMemory memory) {
        this.rows = rows;
        this.memory = memory;
    }

    static Worklist build(GroupCalls groups, long repairId, RowFile rows, ReportMemory memory) throws Exception {
        Worklist worklist = new Worklist(rows, memory);
        groups.mergeBlocks(repairId, "effects")
                .forEachBlock(block -> block.forEachLine(line -> worklist.addEffect(Json.parseRow(line))));
        ResubmissionLists.listWorklistEffects(groups, repairId).forEachRow(worklist::addEffect);
        rows.finish();
        return worklist;
    }

    static Category getCategory(JsonNode effect) {
        return new Category(
                Json.getText(effect, "service"), Json.getText(effect, "type"), Json.getText(effect, "status"));
    }

    boolean contains(long effectId) {
        return idsByCategory.values().stream().anyMatch(ids -> ids.contains(effectId));
    }

    View createView(List<SignOff> signOffs) {
        return new View(signOffs);
    }

    private void addEffect(ObjectNode effect) {
        Category category = getCategory(effect);
        if (!SETTLED_STATUSES.contains(category.status())
                && idsByCategory
                        .computeIfAbsent(category, _ -> new BudgetedIdSet(memory))
                        .add(getEffectId(effect))) {
            rows.append(Json.MAPPER.writeValueAsBytes(effect));
        }
    }

    private static long getEffectId(JsonNode effect) {
        return Ids.parseEffectId(Json.getText(effect, "effect_id"));
    }

    /** The worklist with a list of sign-offs. The first sign-off of an effect is the one that counts. */
    final class View {
        private final Long2ObjectOpenHashMap<SignOff> signOffsById = new Long2ObjectOpenHashMap<>();
        private final Map<Category, SignOff> signOffsByCategory = new HashMap<>();

        private View(List<SignOff> signOffs) {
            for (SignOff signOff : signOffs) {
                for (long effectId : signOff.effectIds()) {
                    signOffsById.putIfAbsent(effectId, signOff);
                }
                for (SignOff.CategorySize signed : signOff.categories()) {
                    BudgetedIdSet ids = idsByCategory.get(signed.category());
                    if (ids != null && ids.size() == signed.effectCount()) {
                        signOffsByCategory.putIfAbsent(signed.category(), signOff);
                    }
                }
            }
        }

        Summary createSummary() {
            List<CategoryCounts> categories = new ArrayList<>();
            idsByCategory.forEach((category, ids) -> categories.add(new CategoryCounts(
                    category.service(), category.type(), category.status(), ids.size(), countOpen(category, ids))));
            return new Summary(
                    rows.getRowCount(),
                    categories.stream().mapToLong(CategoryCounts::open).sum(),
                    categories);
        }

        /** Returns a page whose rows have the member {@code sign_off}. */
        Lists.Page readPage(@Nullable String cursor, int limit, Predicate<JsonNode> filter) throws IOException {
            return rows.readPage(cursor, limit, row -> filter.test(addSignOff(row)));
        }

        private int countOpen(Category category, BudgetedIdSet ids) {
            return signOffsByCategory.containsKey(category)
                    ? 0
                    : ids.size()
                            - (int) signOffsById
                                    .keySet()
                                    .longStream()
                                    .filter(ids::contains)
                                    .count();
        }

        private ObjectNode addSignOff(ObjectNode row) {
            SignOff signOff = Stream.of(signOffsById.get(getEffectId(row)), signOffsByCategory.get(getCategory(row)))
                    .filter(Objects::nonNull)
                    .min(Comparator.comparingLong(SignOff::timeMillis))
                    .orElse(null);
            if (signOff == null) {
                return row.putNull("sign_off");
            }
            return row.set(
                    "sign_off",
                    Json.createObject()
                            .put("actor", signOff.actor())
                            .put("time", Json.formatTime(signOff.timeMillis()))
                            .put("note", signOff.note()));
        }
    }
}
