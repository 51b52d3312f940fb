package dev.untaint.core.report.worklist;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.coordinator.SignOff.Category;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.worklist.EffectIdStorage.IdSet;
import dev.untaint.core.trace.collection.RequestSet;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A {@link Worklist} with its sign-offs, of which an effect may have several. Immutable.
 *
 * <p>Each repair that undoes a repetition lists the effect again, and the last such row supersedes the others. Once the
 * effect is repeated again, the last row with a sign-off before that repetition does, or else the first row.
 * The first row of a withheld effect always does until it is signed off.
 */
public final class WorklistView {
    /** Limits {@link SignOff#repeatedIds} to 512 KiB. */
    static final int MAX_REPEATED_IDS = 65_536;

    private final Map<Category, IdSet> idsByCategory;
    private final IdSet suspendedIds;
    private final Long2ObjectOpenHashMap<List<Entry>> entriesById = new Long2ObjectOpenHashMap<>();

    /** Only for the categories that cannot grow. */
    private final Map<Category, List<Entry>> entriesByCategory = new HashMap<>();

    private final Repetitions repetitions;

    /** The effects whose sign-offs all precede their repetition: a person may have reversed what is needed again. */
    private final RequestSet reopenedIds = new RequestSet();

    /** The repeated effects that were signed off on a later worklist before their repetition. */
    private final RequestSet laterSignedIds;

    private final Map<Category, Integer> reopenedCounts = new HashMap<>();

    /** {@code index} is the order of the sign-offs in the log. */
    private record Entry(
            int index, Review review, boolean includesSigned, LongSet omittedIds, LongPredicate closesReopened) {}

    /** A sign-off, with a lookup in its {@link SignOff#repeatedIds}. */
    private record Review(SignOff signOff, LongPredicate wasRepeated) {
        boolean precedesRepetition(long effectId, long timeMillis) {
            return signOff.timeMillis() < timeMillis || !wasRepeated.test(effectId);
        }
    }

    WorklistView(
            Map<Category, IdSet> idsByCategory,
            IdSet suspendedIds,
            Repetitions repetitions,
            List<SignOff> signOffs,
            List<SignOff> laterSignOffs,
            IntFunction<List<SignOff>> signOffsByEpoch) {
        this.repetitions = repetitions;
        this.idsByCategory = idsByCategory;
        this.suspendedIds = suspendedIds;
        for (int index = 0; index < signOffs.size(); index++) {
            SignOff signOff = signOffs.get(index);
            Review review = createReview(signOff);
            addEntries(signOff.effectIds(), new Entry(index, review, true, LongSet.of(), _ -> true));
            for (SignOff.CategorySize signed : signOff.categories()) {
                LongPredicate closesReopened = signed.reopenedIds() == null
                        ? repetitions::isRepeated
                        : new LongOpenHashSet(signed.reopenedIds())::contains;
                Entry entry = new Entry(
                        index,
                        review,
                        signed.includesSigned(),
                        new LongOpenHashSet(signed.omittedIds()),
                        closesReopened);
                IdSet ids = idsByCategory.get(signed.category());
                if (signed.effectIds().length == 0 && (ids == null || !ids.isListed())) {
                    if (ids != null && !hasGrownSince(signed, ids)) {
                        entriesByCategory
                                .computeIfAbsent(signed.category(), _ -> new ArrayList<>())
                                .add(entry);
                    }
                } else if (ids != null) {
                    addEntries(listSignedIds(signed, signOff.timeMillis(), ids), entry);
                }
            }
        }
        laterSignedIds = findSignedBeforeRepetition(laterSignOffs, repetitions::hasUndoneRepetition);
        if (!signOffs.isEmpty()) {
            List<LongPredicate> unsignedFilters = new ArrayList<>();
            repetitions.getWithheldIdsByEpoch().forEach((epoch, ids) -> {
                RequestSet signedIds = findSignedBeforeRepetition(signOffsByEpoch.apply(epoch), ids::contains);
                unsignedFilters.add(id -> ids.contains(id) && !signedIds.contains(id));
            });
            repetitions.forEachRepetition((effectId, timeMillis) -> {
                if (unsignedFilters.stream().noneMatch(filter -> filter.test(effectId))) {
                    reopenIfSignedBefore(effectId, timeMillis);
                }
            });
        }
    }

    private Review createReview(SignOff signOff) {
        long[] repeatedIds = signOff.repeatedIds();
        if (repeatedIds == null) {
            return new Review(signOff, _ -> true);
        }
        LongSet resolvedIds = LongOpenHashSet.toSet(Arrays.stream(repeatedIds).map(repetitions::resolveAlias));
        return new Review(signOff, resolvedIds::contains);
    }

    /** Returns the new {@code signOff} with its {@link SignOff#repeatedIds} in this view. */
    public SignOff addRepeatedIds(SignOff signOff) {
        LongSet listedIds = LongOpenHashSet.toSet(signOff.streamListedIds());
        LongPredicate isClosedByCategory = id -> signOff.categories().stream()
                .map(SignOff.CategorySize::category)
                .anyMatch(category ->
                        Objects.requireNonNull(idsByCategory.get(category)).contains(id) && isOpen(id, category));
        long[] repeatedIds = repetitions
                .streamRepeatedIds()
                .filter(id -> listedIds.contains(id) || isClosedByCategory.test(id))
                .limit(MAX_REPEATED_IDS + 1L)
                .toArray();
        return repeatedIds.length > MAX_REPEATED_IDS ? signOff : signOff.withRepeatedIds(repeatedIds);
    }

    /**
     * Returns whether {@code ids} has more effects than were open or closed at {@code signed}, as after an accepted
     * loss. Nothing says which ones are new, so it then covers none. Only the earlier sign-offs must have been added.
     */
    private boolean hasGrownSince(SignOff.CategorySize signed, IdSet ids) {
        if (ids.size() <= signed.effectCount() || entriesByCategory.containsKey(signed.category())) {
            return false;
        }
        LongSet uncountedIds = new LongOpenHashSet(signed.omittedIds());
        long[] countedIds = signed.reopenedIds();
        if (!signed.includesSigned()) {
            uncountedIds.addAll(entriesById.keySet());
        }
        if (countedIds == null) { // An earlier release stored no omittedIds.
            repetitions.streamUndoneIds().forEach(uncountedIds::add);
        } else {
            Arrays.stream(countedIds).forEach(uncountedIds::remove);
        }
        return ids.size()
                > signed.effectCount()
                        + uncountedIds.longStream().filter(ids::contains).count();
    }

    /** {@code signOffs} are of another worklist. There the effects are in categories whose sign-offs list them. */
    private RequestSet findSignedBeforeRepetition(List<SignOff> signOffs, LongPredicate effectFilter) {
        var reviewsById = new Long2ObjectOpenHashMap<List<Review>>();
        for (SignOff signOff : signOffs) {
            List<Review> reviews = List.of(createReview(signOff));
            signOff.streamListedIds()
                    .map(repetitions::resolveAlias)
                    .filter(effectFilter)
                    .forEach(effectId -> reviewsById.merge(effectId, reviews, WorklistView::concatLists));
        }
        var signedIds = new RequestSet();
        if (!reviewsById.isEmpty()) {
            repetitions.forEachRepetition((effectId, timeMillis) -> {
                if (reviewsById.getOrDefault(effectId, List.of()).stream()
                        .anyMatch(review -> review.precedesRepetition(effectId, timeMillis))) {
                    signedIds.add(effectId);
                }
            });
        }
        return signedIds;
    }

    /** The sign-off of a withheld effect has executed or refused it, which a repetition does not change. */
    private static boolean isReversalCategory(Category category, IdSet ids) {
        return !ids.isListed() || category.status().equals(Worklist.UNDONE_STATUS);
    }

    /** Returns whether the effect's row on a later worklist replaces this one. */
    private boolean isSuperseded(long effectId, Category category) {
        return repetitions.hasUndoneRepetition(effectId)
                && isReversalCategory(category, Objects.requireNonNull(idsByCategory.get(category)))
                && (!isRepeated(effectId) || laterSignedIds.contains(effectId));
    }

    private boolean isOutdated(long effectId, Category category) {
        return repetitions.laterStatuses.findStatus(effectId) != null || isSuperseded(effectId, category);
    }

    private void reopenIfSignedBefore(long effectId, long timeMillis) {
        idsByCategory.forEach((category, ids) -> {
            if (isReversalCategory(category, ids)
                    && ids.contains(effectId)
                    && !isSuperseded(effectId, category)
                    && isSignedOnlyBefore(effectId, category, timeMillis)) {
                reopenedIds.add(effectId);
                reopenedCounts.merge(category, 1, Integer::sum);
            }
        });
    }

    private boolean isSignedOnlyBefore(long effectId, Category category, long timeMillis) {
        List<Review> reviews = listReviews(effectId, category, false);
        return !reviews.isEmpty()
                && reviews.stream().allMatch(review -> review.precedesRepetition(effectId, timeMillis));
    }

    private Stream<Entry> streamEntries(long effectId, Category category) {
        return Stream.concat(
                entriesById.getOrDefault(effectId, List.of()).stream(),
                entriesByCategory.getOrDefault(category, List.of()).stream()
                        .filter(entry -> !entry.omittedIds.contains(effectId)));
    }

    /**
     * A sign-off of schema version 3 has only a count. It covers the effects from before its time if they are that
     * many, and otherwise none, so that a person sees them again.
     */
    private static long[] listSignedIds(SignOff.CategorySize signed, long timeMillis, IdSet ids) {
        if (signed.effectIds().length > 0) {
            return signed.effectIds();
        }
        long[] earlierIds = ids.streamIds()
                .filter(id -> ids.size() == signed.effectCount() || Ids.getTimeMillis(id) <= timeMillis)
                .toArray();
        return earlierIds.length == signed.effectCount() ? earlierIds : new long[0];
    }

    private void addEntries(long[] effectIds, Entry entry) {
        List<Entry> entries = List.of(entry);
        for (long effectId : effectIds) {
            entriesById.merge(repetitions.resolveAlias(effectId), entries, WorklistView::concatLists);
        }
    }

    private static <T> List<T> concatLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    public Worklist.Summary createSummary() {
        List<Worklist.CategoryCounts> categories = new ArrayList<>();
        idsByCategory.forEach((category, ids) -> categories.add(new Worklist.CategoryCounts(
                category.service(),
                category.type(),
                category.status(),
                ids.size(),
                countOpen(category, ids),
                ids.isListed(),
                computeDigest(category, ids))));
        return new Worklist.Summary(
                categories.stream().mapToLong(Worklist.CategoryCounts::total).sum(),
                categories.stream().mapToLong(Worklist.CategoryCounts::open).sum(),
                categories);
    }

    private long computeDigest(Category category, IdSet ids) {
        return Integer.toUnsignedLong(repetitions
                .streamRepeatedIds()
                .filter(id -> ids.contains(id) && isOpen(id, category))
                .mapToInt(id -> (int) HashCommon.murmurHash3(id))
                .sum());
    }

    /** Returns what signs off the open effects of a category as it is now, or with {@code includesSigned} all. */
    public SignOff.CategorySize selectEffects(Worklist.CategoryCounts counts, boolean includesSigned) {
        Category category = counts.toCategory();
        IdSet ids = Objects.requireNonNull(idsByCategory.get(category));
        LongPredicate isSelected = id -> isOpen(id, category) || (includesSigned && hasSignOff(id, category));
        // An accepted loss, or a shard that was down, can add unknown effects.
        boolean isUnknown =
                !ids.isListed() && category.status().equals(ReportRow.Effect.formatStatus(EffectStatus.UNKNOWN));
        long[] effectIds = (isUnknown ? ids.streamIdsIfSmall() : ids.streamIds())
                .filter(isSelected)
                .toArray();
        long[] omittedIds = counts.canGrow()
                ? new long[0]
                : repetitions
                        .streamUndoneIds()
                        .filter(ids::contains)
                        .filter(isSelected.negate())
                        .toArray();
        int effectCount = counts.canGrow()
                ? effectIds.length
                : includesSigned ? counts.total() - omittedIds.length : counts.open();
        return new SignOff.CategorySize(
                category,
                effectCount,
                effectIds,
                includesSigned,
                omittedIds,
                counts.canGrow() && !includesSigned ? null : listReopenedIds(ids));
    }

    private long[] listReopenedIds(IdSet ids) {
        return repetitions
                .streamRepeatedIds()
                .filter(id -> reopenedIds.contains(id) && ids.contains(id))
                .toArray();
    }

    /**
     * Returns whether a sign-off of {@code effectIds} may close a repeated effect that its signer saw as not repeated.
     *
     * @param reviewedRepeatedCount how many of {@code effectIds} the signer saw as repeated
     */
    public boolean hasUnreviewedRepetition(long[] effectIds, long reviewedRepeatedCount) {
        long[] repeatedIds = Arrays.stream(effectIds).filter(this::isRepeated).toArray();
        // A count identifies the reviewed effects only if it covers all of effectIds.
        if (reviewedRepeatedCount == effectIds.length && repeatedIds.length == effectIds.length) {
            return false;
        }
        // A repetition closes a suspended or superseded row, which the signer may have seen as open.
        return idsByCategory.entrySet().stream()
                .anyMatch(entry -> Arrays.stream(repeatedIds)
                        .filter(entry.getValue()::contains)
                        .anyMatch(id -> isOpen(id, entry.getKey()) || !hasSignOff(id, entry.getKey())));
    }

    public boolean isOpen(long effectId, Category category) {
        return reopenedIds.contains(effectId)
                || (!suspendedIds.contains(effectId)
                        && !isOutdated(effectId, category)
                        && !hasSignOff(effectId, category));
    }

    private boolean hasSignOff(long effectId, Category category) {
        return entriesById.containsKey(effectId)
                || (entriesByCategory.containsKey(category)
                        && streamEntries(effectId, category).findAny().isPresent());
    }

    public boolean isRepeated(long effectId) {
        return repetitions.isRepeated(effectId);
    }

    /** Returns the sign-offs of an effect, oldest first. */
    public List<SignOff> listSignOffs(long effectId, Category category) {
        return listReviews(effectId, category, true).stream()
                .map(Review::signOff)
                .toList();
    }

    /** With {@code includesNotes}, also those of a category that have only added their note to the closed row. */
    private List<Review> listReviews(long effectId, Category category, boolean includesNotes) {
        List<Review> reviews = new ArrayList<>();
        streamEntries(effectId, category)
                .sorted(Comparator.comparingInt(Entry::index))
                .forEachOrdered(entry -> {
                    if ((includesNotes && entry.includesSigned)
                            || reviews.isEmpty()
                            || entry.closesReopened.test(effectId)) {
                        reviews.add(entry.review);
                    }
                });
        return reviews;
    }

    private int countOpen(Category category, IdSet ids) {
        if (ids.isListed()) {
            return (int) ids.streamIds().filter(id -> isOpen(id, category)).count();
        }
        int reopenedCount = reopenedCounts.getOrDefault(category, 0);
        List<Entry> entries = entriesByCategory.get(category);
        if (entries != null) {
            return reopenedCount
                    + (int) entries.getFirst()
                            .omittedIds
                            .longStream()
                            .filter(id -> ids.contains(id) && !reopenedIds.contains(id) && isOpen(id, category))
                            .count();
        }
        long signedCount =
                entriesById.keySet().longStream().filter(ids::contains).count();
        long supersededCount = LongStream.concat(
                        repetitions.streamUndoneIds().filter(id -> repetitions.laterStatuses.findStatus(id) == null),
                        repetitions.laterStatuses.streamIds())
                .filter(id -> ids.contains(id) && !entriesById.containsKey(id) && isOutdated(id, category))
                .count();
        return (int) (ids.size() - signedCount - supersededCount) + reopenedCount;
    }
}
