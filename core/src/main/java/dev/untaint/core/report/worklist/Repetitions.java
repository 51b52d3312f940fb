package dev.untaint.core.report.worklist;

import dev.untaint.core.report.worklist.EffectIdStorage.IdSet;
import dev.untaint.core.trace.collection.PagedLongs;
import java.util.PrimitiveIterator;

/** The effects of undone requests that surviving requests have repeated, and now rely on. */
public final class Repetitions {
    /** Receives an effect, and the time of the emit that has repeated it. */
    interface Visitor {
        void visitRepetition(long effectId, long timeMillis);
    }

    private final IdSet effectIds;
    private final PagedLongs timesMillis;
    private final IdSet excludedIds;

    Repetitions(EffectIdStorage storage) {
        effectIds = storage.createSet(true);
        timesMillis = storage.createValues();
        excludedIds = storage.createSet(false);
    }

    public void addRepetition(long effectId, long timeMillis) {
        if (effectIds.add(effectId)) {
            timesMillis.ensureCapacity(effectIds.size());
            timesMillis.set(effectIds.size() - 1, timeMillis);
        }
    }

    /** The effect is also on the worklist of a later repair, whose sign-offs its repetition supersedes instead. */
    public void excludeEffect(long effectId) {
        excludedIds.add(effectId);
    }

    public boolean isRepeated(long effectId) {
        return effectIds.contains(effectId);
    }

    /** Omits the excluded effects. */
    void forEachRepetition(Visitor visitor) {
        PrimitiveIterator.OfLong ids = effectIds.streamIds().iterator();
        for (int index = 0; ids.hasNext(); index++) {
            long effectId = ids.nextLong();
            if (!excludedIds.contains(effectId)) {
                visitor.visitRepetition(effectId, timesMillis.get(index));
            }
        }
    }
}
