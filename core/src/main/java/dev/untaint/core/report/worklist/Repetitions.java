package dev.untaint.core.report.worklist;

import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.worklist.EffectIdStorage.IdSet;
import dev.untaint.core.trace.collection.PagedLongs;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Comparator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The effects of undone requests that surviving requests have repeated, and now rely on. */
public final class Repetitions {
    private static final long BYTES_PER_ALIAS = 48;

    /** Receives an effect, and the time of the emit that has repeated it. */
    interface Visitor {
        void visitRepetition(long effectId, long timeMillis);
    }

    /** {@code epoch} is that of the repetition that the repair has undone. */
    private record UndoingRepair(int epoch, long repairId) {}

    public final LaterStatuses laterStatuses;

    private final EffectIdStorage storage;
    private final IdSet effectIds;
    private final PagedLongs timesMillis;

    /** The effects that are also on the worklist of a later repair. */
    private final IdSet undoneIds;

    /** Newest first. */
    private final Map<UndoingRepair, IdSet> undoneIdsByRepair =
            new TreeMap<>(Comparator.comparingInt(UndoingRepair::epoch)
                    .thenComparingLong(UndoingRepair::repairId)
                    .reversed());

    /** The undone effects that were withheld, by the epoch of their own worklist. */
    private final Map<Integer, IdSet> withheldIdsByEpoch = new TreeMap<>();

    private final ReportMemory.Allocation aliasAllocation;
    private final Long2LongOpenHashMap effectIdsByAlias = new Long2LongOpenHashMap();

    Repetitions(EffectIdStorage storage) {
        aliasAllocation = storage.createAllocation();
        this.storage = storage;
        laterStatuses = new LaterStatuses(storage);
        effectIds = storage.createSet(true);
        timesMillis = storage.createValues();
        undoneIds = storage.createSet(true);
    }

    /** A repetition of {@code effectId} is recorded under {@code aliasId}. */
    public void addAlias(long aliasId, long effectId) {
        effectIdsByAlias.put(aliasId, effectId);
        aliasAllocation.growTo(BYTES_PER_ALIAS * effectIdsByAlias.size());
    }

    /** Returns {@code id} unless it is an alias. Earlier releases have also accepted sign-offs of aliases. */
    public long resolveAlias(long id) {
        return effectIdsByAlias.getOrDefault(id, id);
    }

    public void addRepetition(long effectId, long timeMillis) {
        if (effectIds.add(effectId)) {
            timesMillis.ensureCapacity(effectIds.size());
            timesMillis.set(effectIds.size() - 1, timeMillis);
        }
    }

    /** A later repair than this worklist's has undone a repetition of {@code epoch}, and so lists the effect too. */
    public void addUndoneRepetition(long effectId, int epoch, long repairId) {
        undoneIds.add(effectId);
        undoneIdsByRepair
                .computeIfAbsent(new UndoingRepair(epoch, repairId), _ -> storage.createSet(false))
                .add(effectId);
    }

    /** This worklist's repair has undone an effect that was withheld for the worklist of {@code epoch}. */
    public void addWithheldEffect(long effectId, int epoch) {
        withheldIdsByEpoch.computeIfAbsent(epoch, _ -> storage.createSet(false)).add(effectId);
    }

    Map<Integer, IdSet> getWithheldIdsByEpoch() {
        return withheldIdsByEpoch;
    }

    /** Returns the later repairs that have undone a repetition. */
    public LongStream streamUndoingRepairIds() {
        return undoneIdsByRepair.keySet().stream()
                .mapToLong(UndoingRepair::repairId)
                .distinct();
    }

    /** Returns the later repair that has undone the last repetition of the effect, unless one survives. */
    public OptionalLong findUndoingRepairId(long effectId) {
        if (!hasUndoneRepetition(effectId) || isRepeated(effectId)) {
            return OptionalLong.empty();
        }
        return undoneIdsByRepair.entrySet().stream()
                .filter(entry -> entry.getValue().contains(effectId))
                .mapToLong(entry -> entry.getKey().repairId)
                .findFirst();
    }

    boolean hasUndoneRepetition(long effectId) {
        return undoneIds.contains(effectId);
    }

    LongStream streamRepeatedIds() {
        return effectIds.streamIds();
    }

    LongStream streamUndoneIds() {
        return undoneIds.streamIds();
    }

    public boolean isRepeated(long effectId) {
        return effectIds.contains(effectId);
    }

    void forEachRepetition(Visitor visitor) {
        PrimitiveIterator.OfLong ids = effectIds.streamIds().iterator();
        for (int index = 0; ids.hasNext(); index++) {
            visitor.visitRepetition(ids.nextLong(), timesMillis.get(index));
        }
    }
}
