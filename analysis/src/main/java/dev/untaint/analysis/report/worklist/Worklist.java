package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.worklist.EffectIdStorage.IdSet;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.SignOff;
import dev.untaint.model.repair.SignOff.Category;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The rows of a finished repair that need a person: the ids by category, and the {@link RowVersion} of each. It does
 * not change once it is filled. The sign-offs are replicated state, and a {@link WorklistView} joins them.
 */
public final class Worklist {
    /** The status of a withheld effect of an earlier worklist, whose request this repair has undone. */
    public static final String UNDONE_STATUS = "undone_effect";

    /** Such an effect has a row only if its outcome was unknown. */
    public static final String UNCHANGED_STATUS = ReportRow.Effect.formatStatus(EffectStatus.UNCHANGED);

    /** The status of the event with which a repair restores the request of an emit that its step lacks. */
    public static final String RESTORED_STATUS = "restored";

    public static final String HELD_STATUS = ReportRow.Effect.formatStatus(EffectStatus.HELD);

    /** The category of such a row has the receiving service, and the handler as its type. */
    public static final String HELD_CHILD_STATUS = "held_child";

    /**
     * A command that an unchanged effect has caused is undone, or was refused. The category has its handler as its
     * type.
     */
    public static final String MISSING_CONSEQUENCE_STATUS = "missing_consequence";

    /** Like {@link #MISSING_CONSEQUENCE_STATUS}, but the history may have writes of the command. */
    public static final String UNCERTAIN_CONSEQUENCE_STATUS = "uncertain_consequence";

    /** The repair itself lists all rows with these. */
    private static final List<String> REPAIR_STATUSES = Stream.of(
                    EffectStatus.IRREVERSIBLE,
                    EffectStatus.UNKNOWN,
                    EffectStatus.COMPENSATION_FAILED,
                    EffectStatus.CHANGED,
                    EffectStatus.HELD,
                    EffectStatus.UNCHANGED)
            .map(ReportRow.Effect::formatStatus)
            .toList();

    /** Such an emit was not executed, and a person decides whether to execute it. */
    private static final List<String> WITHHELD_STATUSES = Stream.of(WithheldKind.values())
            .filter(WithheldKind::needsSignOff)
            .map(ReportRow.Effect::formatStatus)
            .toList();

    public static final List<String> STATUSES = Stream.of(
                    REPAIR_STATUSES,
                    WITHHELD_STATUSES,
                    List.of(
                            UNDONE_STATUS,
                            ReportRow.Pairing.RECONCILIATION_FAILED,
                            HELD_CHILD_STATUS,
                            MISSING_CONSEQUENCE_STATUS,
                            UNCERTAIN_CONSEQUENCE_STATUS))
            .flatMap(List::stream)
            .toList();

    private static final Comparator<Category> CATEGORY_ORDER = Comparator.comparing(Category::service)
            .thenComparing(Category::type)
            .thenComparing(Category::status);

    private static final long EVENT_BYTES = 160;

    /**
     * The counts of one category. Rows can join one that {@code canGrow} after the repair is done.
     *
     * @param digest an unsigned 32-bit hash of its rows and their versions
     */
    public record CategoryCounts(
            String service, String type, String status, int total, int open, boolean canGrow, long digest) {
        public Category toCategory() {
            return new Category(service, type, status);
        }
    }

    public record Summary(long total, long open, List<CategoryCounts> categories) {}

    /** The rows of one category. */
    static final class Rows {
        final IdSet ids;
        final boolean canGrow;

        /** A hash of {@link #ids} that ignores their order. */
        long idDigest;

        private Rows(IdSet ids, Category category) {
            this.ids = ids;
            canGrow = !REPAIR_STATUSES.contains(category.status());
            idDigest = ByteSlice.computeHash(0, category.service() + "/" + category.type() + "/" + category.status());
        }
    }

    public final RowOutcomes outcomes;

    final Map<Category, Rows> rowsByCategory = new TreeMap<>(CATEGORY_ORDER);

    private final EffectIdStorage storage;
    private final ReportMemory.Allocation allocation;
    private final Long2ObjectOpenHashMap<RowVersion> versionsById = new Long2ObjectOpenHashMap<>();
    private final LongSet changedBookingIds = new LongOpenHashSet();
    private long eventCount;
    private long lossMillis;
    private boolean truncated;

    public Worklist(ReportMemory memory) {
        storage = new EffectIdStorage(memory);
        allocation = memory.createAllocation();
        outcomes = new RowOutcomes(memory.createAllocation());
    }

    /** Returns false if the status needs no person, or the row exists. */
    public boolean addRow(Category category, long effectId) {
        if (!STATUSES.contains(category.status())) {
            return false;
        }
        Rows rows = rowsByCategory.computeIfAbsent(category, _ -> new Rows(storage.createSet(), category));
        boolean isNew = rows.ids.add(effectId);
        rows.idDigest += isNew ? HashCommon.murmurHash3(effectId) : 0;
        return isNew;
    }

    /** Like {@link #addRow}, for an emit that a sign-off has held. It voids no sign-off of its category. */
    public boolean addLateRow(Category category, long effectId) {
        boolean isNew = addRow(category, effectId);
        if (isNew) {
            getRows(category).idDigest -= HashCommon.murmurHash3(effectId);
            addEvent(effectId, new RowEvent(0, true, RowEvent.Kind.ADDED, ""));
        }
        return isNew;
    }

    /** Returns whether the effect's outcome is unknown, and no release or later worklist has taken it over. */
    public boolean awaitsOutcome(long effectId) {
        return outcomes.findOutcome(effectId) == RowOutcomes.Outcome.UNKNOWN
                && versionsById.getOrDefault(effectId, RowVersion.INITIAL).events().stream()
                        .allMatch(event -> event.isLate() && event.kind() != RowEvent.Kind.RESOLVED);
    }

    /**
     * {@code event} must follow the listing of the effect. The order of the calls does not matter, nor do repetitions.
     */
    public void addEvent(long effectId, RowEvent event) {
        List<RowEvent> events =
                versionsById.getOrDefault(effectId, RowVersion.INITIAL).events();
        if (!events.contains(event)) {
            allocation.growTo(EVENT_BYTES * ++eventCount);
            versionsById.put(
                    effectId,
                    RowVersion.create(Stream.concat(events.stream(), Stream.of(event))
                            .sorted(RowEvent.ORDER)
                            .toList()));
        }
    }

    /**
     * Adds {@code event}, which an outcome has caused, if a later worklist has taken the row over. That worklist's
     * signer knows only the effect's id, and not what a signer of this row has done by hand. It must follow all other
     * events. A row with an outcome of its own needs none.
     */
    public void resolveSupersededRow(long effectId, RowEvent event) {
        if (outcomes.findOutcome(effectId) == null
                && versionsById.getOrDefault(effectId, RowVersion.INITIAL).state() == RowVersion.State.SUPERSEDED) {
            addEvent(effectId, event);
        }
    }

    /** Like {@link #addEvent}, for a row of {@link MissingBookings}. */
    public void addBookingEvent(long requestId, RowEvent event) {
        changedBookingIds.add(requestId);
        addEvent(requestId, event);
    }

    /** A group may have dropped rows when their records expired. */
    public void markTruncated() {
        truncated = true;
    }

    /** A loss that a group has accepted at {@code timeMillis} may have replaced rows by others. */
    public void addLoss(long timeMillis) {
        lossMillis = Math.max(lossMillis, timeMillis);
    }

    public boolean hasLossSince(long timeMillis) {
        return lossMillis >= timeMillis;
    }

    /** An effect has a second row only if a reconciler has failed for it after its repair. */
    public List<Category> listCategories(long effectId) {
        return rowsByCategory.entrySet().stream()
                .filter(entry -> entry.getValue().ids.contains(effectId))
                .map(Map.Entry::getKey)
                .toList();
    }

    public RowVersion getVersion(long effectId, Category category) {
        RowVersion version = versionsById.getOrDefault(effectId, RowVersion.INITIAL);
        // A later repair makes only a booking that a repair has taken away.
        // An omitted emit that is repeated or restored is as it was listed.
        return (category.status().equals(ReportRow.Pairing.RECONCILIATION_FAILED)
                                && !changedBookingIds.contains(effectId))
                        || (WITHHELD_STATUSES.contains(category.status())
                                && version.isRepeatedWithoutEffect()
                                && !version.isAmbiguous())
                ? new RowVersion(RowVersion.INITIAL_NUMBER, RowVersion.State.ACTIVE, version.events())
                : version;
    }

    /** Returns an unsigned 32-bit hash of the row's version, which is 0 only for the initial one. */
    public long getDigest(long effectId, Category category) {
        long number = getVersion(effectId, category).number();
        return number == RowVersion.INITIAL_NUMBER
                ? 0
                : Integer.toUnsignedLong((int) HashCommon.murmurHash3(effectId ^ number) | 1);
    }

    public WorklistView createView(List<SignOff> signOffs) {
        return new WorklistView(this, signOffs);
    }

    /** Returns whether rows may have been dropped, and no accepted loss has added any since {@code timeMillis}. */
    boolean isOnlyTruncatedSince(long timeMillis) {
        return truncated && !hasLossSince(timeMillis);
    }

    Rows getRows(Category category) {
        return Objects.requireNonNull(rowsByCategory.get(category));
    }

    /** Returns the rows of {@code category} that have events. */
    LongStream streamChangedIds(Category category) {
        return versionsById.keySet().longStream().filter(getRows(category).ids::contains);
    }
}
