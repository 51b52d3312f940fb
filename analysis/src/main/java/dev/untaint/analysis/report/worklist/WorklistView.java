package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.SignOff;
import dev.untaint.model.repair.SignOff.Category;
import dev.untaint.model.repair.SignOff.CategorySize;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A {@link Worklist} with its sign-offs. A sign-off closes only the versions of rows that it names. Immutable.
 *
 * <pre>
 * state        without a sign-off of its present version, the row is open
 * ACTIVE       always
 * SUPERSEDED   never, since a later worklist has it
 * SETTLED      if its last sign-off is of a version that was not settled: a person may have to take an action back
 * </pre>
 *
 * <p>In any state, it is open while it {@link Worklist#awaitsOutcome awaits its outcome}. The row of an unchanged
 * effect asks for nothing else, and that of an effect that was not executed for nothing at all.
 */
public final class WorklistView {
    /** A sign-off names up to this many rows of a category, and beyond that the shorter of two lists. */
    private static final int MAX_NAMED_ROWS = 1_024;

    /** Of a sign-off that may or may not have covered a row. It equals no version, and is not settled. */
    private static final long VOID_VERSION = Long.MIN_VALUE;

    /** How much of a category its signer has confirmed to have listed. */
    public enum Review {
        /** Nothing, so only the rows that the repair itself has listed, and that never changed. */
        NONE,
        /** The number of its rows, so all that never changed. */
        TOTAL,
        /** Its digest, so all. */
        DIGEST
    }

    /** One version of a row that the sign-off at {@code index} closes. */
    private record Entry(int index, SignOff signOff, long version) {}

    /** Closes the initial version of all rows of a category, except {@code omittedIds}. */
    private record CategoryEntry(Entry entry, boolean includesSigned, LongSet omittedIds) {}

    private final Worklist worklist;
    private final Long2ObjectOpenHashMap<List<Entry>> entriesById = new Long2ObjectOpenHashMap<>();
    private final Map<Category, List<CategoryEntry>> entriesByCategory = new HashMap<>();

    WorklistView(Worklist worklist, List<SignOff> signOffs) {
        this.worklist = worklist;
        for (int index = 0; index < signOffs.size(); index++) {
            SignOff signOff = signOffs.get(index);
            var initial = new Entry(index, signOff, RowVersion.INITIAL_NUMBER);
            addEntries(initial, signOff.effectIds(), signOff.versions() == null ? new long[0] : signOff.versions());
            for (CategorySize signed : signOff.categories()) {
                addEntries(initial, signed.effectIds(), signed.versions() == null ? new long[0] : signed.versions());
                if (worklist.rowsByCategory.containsKey(signed.category())) {
                    addCategory(initial, signed);
                }
            }
            addUnversionedRepetitions(initial);
        }
    }

    /** The rows beyond {@code versions} have the version of {@code initial}. */
    private void addEntries(Entry initial, long[] effectIds, long[] versions) {
        for (int index = 0; index < effectIds.length; index++) {
            entriesById
                    .computeIfAbsent(effectIds[index], _ -> new ArrayList<>(1))
                    .add(
                            index < versions.length
                                    ? new Entry(initial.index, initial.signOff, versions[index])
                                    : initial);
        }
    }

    private void addCategory(Entry initial, CategorySize signed) {
        Worklist.Rows rows = worklist.getRows(signed.category());
        SignOff.RowSet signedRows = signed.rows();
        boolean isUnversioned = signed.versions() == null && signed.effectIds().length == 0;
        // An equal count does not prove equal rows after an accepted loss.
        boolean isCountValid = !worklist.hasLossSince(initial.signOff.timeMillis());
        if (isUnversioned && rows.canGrow && isCountValid) {
            // Schema version 3 has only a count. It covers the rows from before its time if they are that many.
            long[] earlierIds = rows.ids
                    .streamIds()
                    .filter(id -> rows.ids.size() == signed.effectCount()
                            || Ids.getTimeMillis(id) <= initial.signOff.timeMillis())
                    .toArray();
            addEntries(initial, earlierIds.length == signed.effectCount() ? earlierIds : new long[0], new long[0]);
        } else if (signedRows != null || isUnversioned) {
            boolean isValid = signedRows != null
                    ? hasNoNewRow(rows, signedRows, initial.signOff.timeMillis())
                    : isCountValid && !hasGrownSince(signed);
            Entry entry = isValid ? initial : new Entry(initial.index, initial.signOff, VOID_VERSION);
            entriesByCategory
                    .computeIfAbsent(signed.category(), _ -> new ArrayList<>())
                    .add(new CategoryEntry(entry, signed.includesSigned(), new LongOpenHashSet(signed.omittedIds())));
        }
    }

    /** After an accepted loss, nothing says which rows are new, so the sign-off covers none that it does not name. */
    private boolean hasNoNewRow(Worklist.Rows rows, SignOff.RowSet signed, long timeMillis) {
        return rows.idDigest == signed.idDigest()
                || (worklist.isOnlyTruncatedSince(timeMillis) && rows.ids.size() < signed.rowCount());
    }

    /** For a sign-off of an earlier release, which has counted only open rows. The later ones must not be added yet. */
    private boolean hasGrownSince(CategorySize signed) {
        Category category = signed.category();
        LongSet uncountedIds = listSpecialIds(category);
        Arrays.stream(signed.omittedIds()).forEach(uncountedIds::add);
        if (signed.includesSigned()) {
            uncountedIds.removeAll(entriesById.keySet());
        }
        return !areOthersSigned(category)
                && worklist.getRows(category).ids.size() > signed.effectCount() + uncountedIds.size();
    }

    /** An earlier release has stored which rows its signer saw as repeated. That identifies a single event. */
    private void addUnversionedRepetitions(Entry initial) {
        long[] repeatedIds = initial.signOff.repeatedIds();
        for (long effectId : repeatedIds == null ? new long[0] : repeatedIds) {
            for (Category category : worklist.listCategories(effectId)) {
                RowVersion version = worklist.getVersion(effectId, category);
                if (version.isRepeated() && version.events().size() == 1) {
                    addEntries(initial, new long[] {effectId}, new long[] {version.number()});
                }
            }
        }
    }

    public Worklist.Summary createSummary() {
        List<Worklist.CategoryCounts> categories = new ArrayList<>();
        worklist.rowsByCategory.forEach((category, rows) -> {
            LongSet specialIds = listSpecialIds(category);
            long openCount =
                    specialIds.longStream().filter(id -> isOpen(id, category)).count()
                            + (areOthersSigned(category) ? 0 : rows.ids.size() - specialIds.size());
            long digest = rows.idDigest
                    + worklist.streamChangedIds(category)
                            .map(id -> worklist.getDigest(id, category))
                            .sum();
            categories.add(new Worklist.CategoryCounts(
                    category.service(),
                    category.type(),
                    category.status(),
                    rows.ids.size(),
                    (int) openCount,
                    rows.canGrow,
                    Integer.toUnsignedLong((int) digest)));
        });
        return new Worklist.Summary(
                categories.stream().mapToLong(Worklist.CategoryCounts::total).sum(),
                categories.stream().mapToLong(Worklist.CategoryCounts::open).sum(),
                categories);
    }

    /** Returns whether the rows that {@link #listSpecialIds} omits are signed off. */
    private boolean areOthersSigned(Category category) {
        return entriesByCategory.getOrDefault(category, List.of()).stream()
                .anyMatch(signed -> signed.entry.version != VOID_VERSION);
    }

    /**
     * Returns the rows of {@code category} with an event or an outcome, or that a sign-off names. All others are alike.
     */
    private LongSet listSpecialIds(Category category) {
        LongStream omittedIds = entriesByCategory.getOrDefault(category, List.of()).stream()
                .flatMapToLong(entry -> entry.omittedIds.longStream());
        return LongOpenHashSet.toSet(LongStream.concat(
                worklist.streamChangedIds(category),
                Stream.of(entriesById.keySet().longStream(), omittedIds, worklist.outcomes.streamDecidedIds())
                        .flatMapToLong(ids -> ids)
                        .filter(worklist.getRows(category).ids::contains)));
    }

    /**
     * Returns what signs off the open rows of {@code category}, or with {@code includesSigned} also the signed ones.
     */
    public CategorySize selectRows(Category category, Review review, boolean includesSigned) {
        Worklist.Rows rows = worklist.getRows(category);
        LongPredicate isInitial = id -> worklist.getVersion(id, category).number() == RowVersion.INITIAL_NUMBER;
        LongPredicate isSelected = id -> (review == Review.DIGEST
                        || (isInitial.test(id) && (review == Review.TOTAL || !rows.canGrow)))
                && (isOpen(id, category)
                        || (includesSigned && !listSignOffs(id, category).isEmpty()));
        LongSet specialIds = listSpecialIds(category);
        boolean selectsOthers = includesSigned || !areOthersSigned(category);
        long[] omittedIds = specialIds
                .longStream()
                .filter(isSelected.and(isInitial).negate())
                .sorted()
                .toArray();
        int initialCount = rows.ids.size() - omittedIds.length;
        boolean namesRows =
                !selectsOthers || rows.canGrow || initialCount <= Math.max(MAX_NAMED_ROWS, omittedIds.length);
        long[] effectIds = (selectsOthers && namesRows ? rows.ids.streamIds() : specialIds.longStream())
                .filter(namesRows ? isSelected : isSelected.and(isInitial.negate()))
                .sorted()
                .toArray();
        return new CategorySize(
                category,
                effectIds.length + (namesRows ? 0 : initialCount),
                effectIds,
                includesSigned,
                namesRows ? new long[0] : omittedIds,
                null,
                Arrays.stream(effectIds)
                        .map(id -> worklist.getVersion(id, category).number())
                        .toArray(),
                namesRows ? null : new SignOff.RowSet(rows.ids.size(), rows.idDigest));
    }

    public boolean isOpen(long effectId, Category category) {
        RowVersion version = worklist.getVersion(effectId, category);
        List<Entry> entries = listEntries(effectId, category);
        return entries.stream().noneMatch(entry -> entry.version == version.number())
                && (worklist.outcomes.findOutcome(effectId) != RowOutcomes.Outcome.NOT_EXECUTED
                        || category.status().equals(ReportRow.Pairing.RECONCILIATION_FAILED))
                && (worklist.awaitsOutcome(effectId)
                        || switch (version.state()) {
                            case ACTIVE ->
                                !category.status().equals(Worklist.UNCHANGED_STATUS)
                                        || !version.events().isEmpty();
                            case SUPERSEDED -> false;
                            case SETTLED -> !entries.isEmpty() && !RowVersion.isSettled(entries.getLast().version);
                        });
    }

    /** Returns whether the row is open only because an earlier release has not recorded enough about it. */
    public boolean isAmbiguous(long effectId, Category category) {
        List<Entry> entries = listEntries(effectId, category);
        return worklist.getVersion(effectId, category).isAmbiguous()
                || (!entries.isEmpty() && entries.getLast().signOff.versions() == null && isOpen(effectId, category));
    }

    /** Returns the sign-offs of a row, oldest first. */
    public List<SignOff> listSignOffs(long effectId, Category category) {
        return listEntries(effectId, category).stream()
                .filter(entry -> entry.version != VOID_VERSION)
                .map(Entry::signOff)
                .distinct()
                .toList();
    }

    private List<Entry> listEntries(long effectId, Category category) {
        List<Entry> entries = new ArrayList<>(entriesById.getOrDefault(effectId, List.of()));
        for (CategoryEntry signed : entriesByCategory.getOrDefault(category, List.of())) {
            Stream<Entry> earlier = entries.stream().filter(entry -> entry.index < signed.entry.index);
            if (!signed.omittedIds.contains(effectId)
                    && (signed.includesSigned
                            || earlier.noneMatch(entry -> entry.version == RowVersion.INITIAL_NUMBER))) {
                entries.addFirst(signed.entry);
            }
        }
        entries.sort(Comparator.comparingInt(Entry::index));
        return entries;
    }
}
