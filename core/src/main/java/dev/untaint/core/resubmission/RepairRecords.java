package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.EffectBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An index of the effect statuses and resubmission results in one group's history. Not thread-safe. */
final class RepairRecords {
    private final Long2ObjectOpenHashMap<List<Rerun.PriorEffect>> effectsByRequest = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<ResubmissionResult> resultsByOriginal = new Long2ObjectOpenHashMap<>();

    /** Apart from the other results, since all members of a large repair may be skipped. */
    private final Long2ObjectOpenHashMap<SkipReason> skipReasonsByOriginal = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectOpenHashMap<Outcome> outcomesByRequest = new Long2ObjectOpenHashMap<>();
    private final LongOpenHashSet conflictedIds = new LongOpenHashSet();
    private final List<PlanEntry.Replacement> replacements = new ArrayList<>();

    /** A repair resolves every effect of its members. After a split, that record and the emit may be in two groups. */
    void addRecord(String service, StreamRecord record) {
        EffectBatch.forEachStatus(
                record,
                resolved -> effectsByRequest
                        .computeIfAbsent(resolved.requestId(), _ -> new ArrayList<>(1))
                        .add(new Rerun.PriorEffect(
                                Terms.ofKey(service, resolved.type()),
                                Rerun.PriorEffect.computeDigest(resolved.payload()),
                                resolved.status(),
                                resolved.effectId(),
                                0,
                                0)));
        if (record instanceof StreamRecord.Withheld withheld && withheld.kind() == WithheldKind.CONFLICTING_WRITE) {
            conflictedIds.add(withheld.requestId());
        }
        switch (record instanceof StreamRecord.Resubmitted resubmitted ? resubmitted.result() : null) {
            case null -> {}
            case ResubmissionResult.Skipped skipped ->
                skipReasonsByOriginal.put(skipped.originalId(), skipped.reason());
            case ResubmissionResult.Ran ran -> {
                resultsByOriginal.put(ran.originalId(), ran);
                outcomesByRequest.put(ran.requestId(), ran.outcome());
                replacements.add(
                        new PlanEntry.Replacement(ran.originalId(), ran.requestId(), ran.outcome() != Outcome.OK));
            }
            case ResubmissionResult.DescendantEnded ended -> {
                outcomesByRequest.put(ended.descendantId(), ended.outcome());
                if (ended.hasFailed()) {
                    replacements.add(new PlanEntry.Replacement(ended.originalId(), ended.requestId(), true));
                }
            }
        }
    }

    List<Rerun.PriorEffect> getEffects(long requestId) {
        return effectsByRequest.getOrDefault(requestId, List.of());
    }

    /** A skip has no key and no handler here. */
    @Nullable ResubmissionResult findResult(long originalId) {
        ResubmissionResult ran = resultsByOriginal.get(originalId);
        SkipReason reason = skipReasonsByOriginal.get(originalId);
        return ran != null || reason == null ? ran : new ResubmissionResult.Skipped(originalId, "", "", reason);
    }

    /** Returns null unless {@code requestId} is a resubmitted request, or a descendant of one, that has ended. */
    @Nullable Outcome findOutcome(long requestId) {
        return outcomesByRequest.get(requestId);
    }

    boolean hasConflicted(long requestId) {
        return conflictedIds.contains(requestId);
    }

    List<PlanEntry.Replacement> getReplacements() {
        return replacements;
    }
}
