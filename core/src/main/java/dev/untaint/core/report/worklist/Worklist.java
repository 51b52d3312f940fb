package dev.untaint.core.report.worklist;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.coordinator.SignOff.Category;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.worklist.EffectIdStorage.IdSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The effects of a finished repair that need a person. It holds their ids by category, and does not change
 * once it is filled. The sign-offs are replicated state, and a {@link WorklistView} joins them.
 */
public final class Worklist {
    private static final Comparator<Category> CATEGORY_ORDER = Comparator.comparing(Category::service)
            .thenComparing(Category::type)
            .thenComparing(Category::status);

    /** The status of an effect on an earlier worklist, whose request this repair has undone. */
    public static final String UNDONE_STATUS = "undone_effect";

    public static final List<String> STATUSES = Stream.concat(
                    Stream.<Enum<?>>concat(
                                    Stream.of(
                                            EffectStatus.IRREVERSIBLE,
                                            EffectStatus.UNKNOWN,
                                            EffectStatus.COMPENSATION_FAILED,
                                            EffectStatus.CHANGED,
                                            EffectStatus.HELD),
                                    Stream.of(WithheldKind.values()).filter(WithheldKind::needsSignOff))
                            .map(ReportRow.Effect::formatStatus),
                    Stream.of(UNDONE_STATUS, ReportRow.Pairing.RECONCILIATION_FAILED))
            .toList();

    /**
     * A resubmission can add effects to a category that {@code canGrow}. No category shrinks.
     *
     * @param digest an unsigned 32-bit hash of the open effects that are repeated, as each one is that opens again
     */
    public record CategoryCounts(
            String service, String type, String status, int total, int open, boolean canGrow, long digest) {
        public Category toCategory() {
            return new Category(service, type, status);
        }
    }

    public record Summary(long total, long open, List<CategoryCounts> categories) {}

    private final EffectIdStorage storage;

    /** The sets of the categories that can grow are listed. */
    private final Map<Category, IdSet> idsByCategory = new TreeMap<>(CATEGORY_ORDER);

    private final IdSet suspendedIds;
    private final Repetitions repetitions;

    public Worklist(EffectIdStorage storage) {
        this.storage = storage;
        suspendedIds = storage.createSet(false);
        repetitions = new Repetitions(storage);
    }

    public Repetitions getRepetitions() {
        return repetitions;
    }

    /** Returns null if the effect is not on the worklist. */
    public @Nullable Category findCategory(long effectId) {
        return idsByCategory.entrySet().stream()
                .filter(entry -> entry.getValue().contains(effectId))
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(null);
    }

    /** {@code laterSignOffs} are those of the repairs of {@link Repetitions#streamUndoingRepairIds}. */
    public WorklistView createView(
            List<SignOff> signOffs, List<SignOff> laterSignOffs, IntFunction<List<SignOff>> signOffsByEpoch) {
        return new WorklistView(idsByCategory, suspendedIds, repetitions, signOffs, laterSignOffs, signOffsByEpoch);
    }

    /** Returns false if the effect needs no person, or is listed already. */
    public boolean addEffect(Category category, long effectId) {
        return addId(category, effectId, false);
    }

    /**
     * As {@link #addEffect}, for an effect that a resubmission has withheld.
     *
     * @param isSuspended the effect needs no person at present, so it is not open, and no category's sign-off covers it
     */
    public boolean addResubmissionEffect(Category category, long effectId, boolean isSuspended) {
        boolean isNew = addId(category, effectId, true);
        if (isNew && isSuspended) {
            suspendedIds.add(effectId);
        }
        return isNew;
    }

    private boolean addId(Category category, long effectId, boolean canGrow) {
        return STATUSES.contains(category.status())
                && idsByCategory
                        .computeIfAbsent(category, _ -> storage.createSet(canGrow))
                        .add(effectId);
    }
}
