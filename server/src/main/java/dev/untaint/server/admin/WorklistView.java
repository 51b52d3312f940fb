package dev.untaint.server.admin;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.coordinator.SignOff.Category;
import dev.untaint.core.record.Ids;
import dev.untaint.core.trace.BudgetedIdSet;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import dev.untaint.server.admin.format.RowFile;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A {@link Worklist} with its sign-offs, of which an effect may have several. Immutable. */
final class WorklistView {
    private final RowFile rows;
    private final Map<Category, BudgetedIdSet> idsByCategory;
    private final Map<Category, LongArrayList> growingIdsByCategory;
    private final Long2ObjectOpenHashMap<List<Entry>> entriesById = new Long2ObjectOpenHashMap<>();

    /** Only for the categories that cannot grow. */
    private final Map<Category, List<Entry>> entriesByCategory = new HashMap<>();

    /** {@code index} is the order of the sign-offs in the log. */
    private record Entry(int index, SignOff signOff, boolean includesSigned) {}

    WorklistView(
            RowFile rows,
            Map<Category, BudgetedIdSet> idsByCategory,
            Map<Category, LongArrayList> growingIdsByCategory,
            List<SignOff> signOffs) {
        this.rows = rows;
        this.idsByCategory = idsByCategory;
        this.growingIdsByCategory = growingIdsByCategory;
        for (int index = 0; index < signOffs.size(); index++) {
            SignOff signOff = signOffs.get(index);
            addEntries(signOff.effectIds(), new Entry(index, signOff, true));
            for (SignOff.CategorySize signed : signOff.categories()) {
                Entry entry = new Entry(index, signOff, signed.includesSigned());
                LongArrayList growingIds = growingIdsByCategory.get(signed.category());
                if (growingIds == null) {
                    entriesByCategory
                            .computeIfAbsent(signed.category(), _ -> new ArrayList<>())
                            .add(entry);
                } else {
                    addEntries(listSignedIds(signed, signOff.timeMillis(), growingIds), entry);
                }
            }
        }
    }

    /**
     * A sign-off of schema version 3 has only a count. It covers the effects from before its time if they are that
     * many, and otherwise none, so that a person sees them again.
     */
    private static long[] listSignedIds(SignOff.CategorySize signed, long timeMillis, LongArrayList ids) {
        if (signed.effectIds().length > 0) {
            return signed.effectIds();
        }
        long[] earlierIds = ids.longStream()
                .filter(id -> ids.size() == signed.effectCount() || Ids.getTimeMillis(id) <= timeMillis)
                .toArray();
        return earlierIds.length == signed.effectCount() ? earlierIds : new long[0];
    }

    private void addEntries(long[] effectIds, Entry entry) {
        List<Entry> entries = List.of(entry);
        for (long effectId : effectIds) {
            entriesById.merge(
                    effectId,
                    entries,
                    (earlier, _) ->
                            Stream.concat(earlier.stream(), Stream.of(entry)).toList());
        }
    }

    Worklist.Summary createSummary() {
        List<Worklist.CategoryCounts> categories = new ArrayList<>();
        idsByCategory.forEach((category, ids) -> categories.add(new Worklist.CategoryCounts(
                category.service(),
                category.type(),
                category.status(),
                ids.size(),
                countOpen(category, ids),
                growingIdsByCategory.containsKey(category))));
        return new Worklist.Summary(
                rows.getRowCount(),
                categories.stream().mapToLong(Worklist.CategoryCounts::open).sum(),
                categories);
    }

    /** Returns what signs off the open effects of a category as it is now, or with {@code includesSigned} all. */
    SignOff.CategorySize selectEffects(Worklist.CategoryCounts counts, boolean includesSigned) {
        long[] effectIds = growingIdsByCategory
                .getOrDefault(counts.toCategory(), new LongArrayList())
                .longStream()
                .filter(id -> includesSigned || !entriesById.containsKey(id))
                .toArray();
        return new SignOff.CategorySize(
                counts.toCategory(), includesSigned ? counts.total() : counts.open(), effectIds, includesSigned);
    }

    /** Returns the sign-offs of an effect, oldest first. */
    List<SignOff> listSignOffs(long effectId, Category category) {
        List<SignOff> signOffs = new ArrayList<>();
        Stream.of(entriesById.getOrDefault(effectId, List.of()), entriesByCategory.getOrDefault(category, List.of()))
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(Entry::index))
                .forEachOrdered(entry -> {
                    if (entry.includesSigned || signOffs.isEmpty()) {
                        signOffs.add(entry.signOff);
                    }
                });
        return signOffs;
    }

    /** Returns a page whose rows have the members {@code sign_off}, which is the first, and {@code later_sign_offs}. */
    Lists.Page readPage(@Nullable String cursor, int limit, Predicate<JsonNode> filter) throws IOException {
        return rows.readPage(cursor, limit, row -> filter.test(addSignOffs(row)));
    }

    private int countOpen(Category category, BudgetedIdSet ids) {
        return entriesByCategory.containsKey(category)
                ? 0
                : ids.size()
                        - (int) entriesById
                                .keySet()
                                .longStream()
                                .filter(ids::contains)
                                .count();
    }

    private ObjectNode addSignOffs(ObjectNode row) {
        row.putNull("sign_off");
        for (SignOff signOff : listSignOffs(Worklist.getEffectId(row), Worklist.getCategory(row))) {
            ObjectNode json = row.hasNonNull("sign_off")
                    ? row.withArrayProperty("later_sign_offs").addObject()
                    : row.putObject("sign_off");
            json.put("actor", signOff.actor())
                    .put("time", Json.formatTime(signOff.timeMillis()))
                    .put("note", signOff.note());
        }
        return row;
    }
}
