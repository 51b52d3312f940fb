package dev.untaint.core.report.worklist;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.coordinator.SignOff.Category;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.scan.BudgetedIdSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A {@link Worklist} with its sign-offs, of which an effect may have several. Immutable. */
public final class WorklistView {
    private final Map<Category, BudgetedIdSet> idsByCategory;
    private final Map<Category, LongArrayList> growingIdsByCategory;

    /** A sign-off covers a late effect only if it names its id, and is not older than its pairing. */
    private final Map<Category, Long2LongMap> lateTimesByCategory;

    private final Long2ObjectOpenHashMap<List<Entry>> entriesById = new Long2ObjectOpenHashMap<>();

    /** Only for the categories that cannot grow. */
    private final Map<Category, List<Entry>> entriesByCategory = new HashMap<>();

    /** {@code index} is the order of the sign-offs in the log. */
    private record Entry(int index, SignOff signOff, boolean includesSigned) {}

    WorklistView(
            Map<Category, BudgetedIdSet> idsByCategory,
            Map<Category, LongArrayList> growingIdsByCategory,
            Map<Category, Long2LongMap> lateTimesByCategory,
            List<SignOff> signOffs) {
        this.lateTimesByCategory = lateTimesByCategory;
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
                    addEntries(signed.effectIds(), entry);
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
            if (lateTimesByCategory.values().stream()
                    .anyMatch(times -> times.get(effectId) > entry.signOff.timeMillis())) {
                continue;
            }
            entriesById.merge(
                    effectId,
                    entries,
                    (earlier, _) ->
                            Stream.concat(earlier.stream(), Stream.of(entry)).toList());
        }
    }

    public Worklist.Summary createSummary() {
        List<Worklist.CategoryCounts> categories = new ArrayList<>();
        idsByCategory.forEach((category, ids) -> categories.add(new Worklist.CategoryCounts(
                category.service(),
                category.type(),
                category.status(),
                ids.size(),
                countOpen(category, ids),
                growingIdsByCategory.containsKey(category) || lateTimesByCategory.containsKey(category))));
        return new Worklist.Summary(
                categories.stream().mapToLong(Worklist.CategoryCounts::total).sum(),
                categories.stream().mapToLong(Worklist.CategoryCounts::open).sum(),
                categories);
    }

    /** Returns what signs off the open effects of a category as it is now, or with {@code includesSigned} all. */
    public SignOff.CategorySize selectEffects(Worklist.CategoryCounts counts, boolean includesSigned) {
        long[] effectIds = growingIdsByCategory
                .getOrDefault(counts.toCategory(), new LongArrayList(getLateIds(counts.toCategory())))
                .longStream()
                .filter(id -> includesSigned || !entriesById.containsKey(id))
                .toArray();
        return new SignOff.CategorySize(
                counts.toCategory(), includesSigned ? counts.total() : counts.open(), effectIds, includesSigned);
    }

    /** Returns the sign-offs of an effect, oldest first. */
    public List<SignOff> listSignOffs(long effectId, Category category) {
        List<SignOff> signOffs = new ArrayList<>();
        List<Entry> categoryEntries = getLateIds(category).contains(effectId)
                ? List.of()
                : entriesByCategory.getOrDefault(category, List.of());
        Stream.of(entriesById.getOrDefault(effectId, List.of()), categoryEntries)
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(Entry::index))
                .forEachOrdered(entry -> {
                    if (entry.includesSigned || signOffs.isEmpty()) {
                        signOffs.add(entry.signOff);
                    }
                });
        return signOffs;
    }

    private int countOpen(Category category, BudgetedIdSet ids) {
        return entriesByCategory.containsKey(category)
                ? (int) getLateIds(category)
                        .longStream()
                        .filter(id -> !entriesById.containsKey(id))
                        .count()
                : ids.size()
                        - (int) entriesById
                                .keySet()
                                .longStream()
                                .filter(ids::contains)
                                .count();
    }

    private LongSet getLateIds(Category category) {
        return lateTimesByCategory
                .getOrDefault(category, Long2LongMaps.EMPTY_MAP)
                .keySet();
    }
}
