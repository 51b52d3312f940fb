package dev.untaint.core.report.worklist;

import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.coordinator.SignOff.Category;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.scan.BudgetedIdSet;
import dev.untaint.core.report.scan.ReportMemory;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
                    Stream.of(ReportRow.Pairing.RECONCILIATION_FAILED))
            .toList();

    /** A category that {@code canGrow} has effects that were added after the repair was done. */
    public record CategoryCounts(String service, String type, String status, int total, int open, boolean canGrow) {
        public Category toCategory() {
            return new Category(service, type, status);
        }
    }

    public record Summary(long total, long open, List<CategoryCounts> categories) {}

    private final ReportMemory memory;
    private final Map<Category, BudgetedIdSet> idsByCategory = new TreeMap<>(CATEGORY_ORDER);

    /** The ids of the categories that can grow, again, since a set cannot list them. */
    private final Map<Category, LongArrayList> growingIdsByCategory = new HashMap<>();

    /** The times of the pairings that were made after the repair was done, by effect id. */
    private final Map<Category, Long2LongMap> lateTimesByCategory = new HashMap<>();

    private final ReportMemory.Allocation growingAllocation;
    private long growingCount;

    public Worklist(ReportMemory memory) {
        this.memory = memory;
        growingAllocation = memory.createAllocation();
    }

    /** Returns null if the effect is not on the worklist. */
    public @Nullable Category findCategory(long effectId) {
        return idsByCategory.entrySet().stream()
                .filter(entry -> entry.getValue().contains(effectId))
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(null);
    }

    public WorklistView createView(List<SignOff> signOffs) {
        return new WorklistView(idsByCategory, growingIdsByCategory, lateTimesByCategory, signOffs);
    }

    /** Returns false if the effect needs no person, or is listed already. */
    public boolean addEffect(Category category, long effectId) {
        return STATUSES.contains(category.status())
                && idsByCategory
                        .computeIfAbsent(category, _ -> new BudgetedIdSet(memory))
                        .add(effectId);
    }

    /** As {@link #addEffect}, for a pairing that the new run of an aborted request has made at {@code timeMillis}. */
    public boolean addLateEffect(Category category, long effectId, long timeMillis) {
        boolean isNew = addEffect(category, effectId);
        if (isNew) {
            lateTimesByCategory
                    .computeIfAbsent(category, _ -> new Long2LongLinkedOpenHashMap())
                    .put(effectId, timeMillis);
        }
        return isNew;
    }

    /** As {@link #addEffect}, for an effect that a resubmission has withheld. */
    public boolean addResubmissionEffect(Category category, long effectId) {
        boolean isNew = addEffect(category, effectId);
        if (isNew) {
            growingIdsByCategory
                    .computeIfAbsent(category, _ -> new LongArrayList())
                    .add(effectId);
            growingAllocation.growTo(++growingCount * 2 * Long.BYTES);
        }
        return isNew;
    }
}
