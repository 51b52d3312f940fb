package dev.untaint.model.record;

import dev.untaint.model.id.Ids;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a step records beside its ops, so that its call can run again. The tracer needs only the cause.
 *
 * @param stepIndex the number of the call's earlier steps, including those without a record
 * @param calleeInput the input, on the first record of a call other than the root
 * @param suspensions all since the call's previous record; the last one precedes this step
 * @param incomplete the suspensions and observed fields were left out, so the call cannot be reproduced
 * @param callOutcome present on the last step of the call
 * @param output on the last step of a root call or a resumable one, unless it is too large
 * @param resumePoint present in a resumable call, unless that is a child request's root with one step
 * @param deferredOps in program order; only in schema versions 7 to 11
 * @param randomSeed of the call, if it has first used it since its previous record, or if this is the first of a
 *     resumable call's several records; else 0. Up to schema version 8, only the latter have it.
 * @param ancestry of the request, if the step sends or emits, or starts a child request; absent up to schema version 8
 * @param cause on the first record of a consequence
 * @param externalRequest with which the step ends
 * @param mayHaveOrphans a call below this one may still run, because its caller has stopped waiting for it
 */
public record StepDetails(
        int stepIndex,
        byte @Nullable [] calleeInput,
        List<Suspension> suspensions,
        boolean incomplete,
        @Nullable Outcome callOutcome,
        byte @Nullable [] output,
        List<PairedEmit> pairedEmits,
        @Nullable KeyedRun keyedRun,
        @Nullable ResumePoint resumePoint,
        boolean mayHaveOrphans,
        List<DeferredOp> deferredOps,
        long randomSeed,
        Ancestry ancestry,
        @Nullable Cause cause,
        @Nullable ExternalRequest externalRequest) {
    /** Creates the details of a step without an ancestry. */
    public StepDetails(
            int stepIndex,
            byte @Nullable [] calleeInput,
            List<Suspension> suspensions,
            boolean incomplete,
            @Nullable Outcome callOutcome,
            byte @Nullable [] output,
            List<PairedEmit> pairedEmits,
            @Nullable KeyedRun keyedRun,
            @Nullable ResumePoint resumePoint,
            boolean mayHaveOrphans,
            List<DeferredOp> deferredOps,
            long randomSeed) {
        this(
                stepIndex,
                calleeInput,
                suspensions,
                incomplete,
                callOutcome,
                output,
                pairedEmits,
                keyedRun,
                resumePoint,
                mayHaveOrphans,
                deferredOps,
                randomSeed,
                Ancestry.NONE,
                null,
                null);
    }

    /** Creates the details of a step without deferred emits, in a call whose callees have all ended. */
    public StepDetails(
            int stepIndex,
            byte @Nullable [] calleeInput,
            List<Suspension> suspensions,
            boolean incomplete,
            @Nullable Outcome callOutcome,
            byte @Nullable [] output,
            List<PairedEmit> pairedEmits,
            @Nullable KeyedRun keyedRun,
            @Nullable ResumePoint resumePoint) {
        this(
                stepIndex,
                calleeInput,
                suspensions,
                incomplete,
                callOutcome,
                output,
                pairedEmits,
                keyedRun,
                resumePoint,
                false,
                List.of(),
                0,
                Ancestry.NONE,
                null,
                null);
    }

    /** The details of a step of format version 1. */
    public static final StepDetails NONE = create(null);

    /** Returns the details of a step for which no handler ran. */
    public static StepDetails create(@Nullable KeyedRun keyedRun) {
        return create(keyedRun, List.of());
    }

    public static StepDetails create(@Nullable KeyedRun keyedRun, List<PairedEmit> pairedEmits) {
        return new StepDetails(0, null, List.of(), true, null, null, pairedEmits, keyedRun, null);
    }

    /** Omits the emits that rely on the attempted effects of an aborted run, whose ids they have. */
    public List<Op> omitRepetitions(List<Op> ops) {
        if (pairedEmits.isEmpty()) {
            return ops;
        }
        Set<Long> repeatedIds = pairedEmits.stream()
                .filter(PairedEmit::isRepetition)
                .map(PairedEmit::effectId)
                .collect(Collectors.toSet());
        return ops.stream()
                .filter(op -> !(op instanceof Op.Emit emit && repeatedIds.contains(emit.effectId())))
                .toList();
    }

    /** The deferred emit at {@code pairedIndex} in {@link #pairedEmits} follows {@code opCount} of the step's ops. */
    public record DeferredOp(int pairedIndex, int opCount) {}

    /**
     * An emit that is withheld, or that corresponds to an effect of an undone request.
     *
     * @param outputIndex the number of the step's earlier sends and emits
     * @param effectId what the handler got; without {@code pairing}, the partner's id
     * @param withheld it is deferred or listed. Up to schema version 11, the ops lack it.
     * @param pairing absent in schema version 4
     */
    public record PairedEmit(
            int outputIndex,
            long effectId,
            boolean withheld,
            boolean samePayload,
            @Nullable Pairing pairing) {
        /**
         * What later runs need to know of the emit.
         *
         * @param partnerId the effect of an earlier run that it corresponds to, or {@link Ids#NONE}
         * @param hasOtherAttempts an aborted run has attempted an effect of the type that no emit had repeated yet
         */
        public record Pairing(
                String type, long payloadDigest, long partnerId, long partnerPayloadDigest, boolean hasOtherAttempts) {}

        public long getPartnerId() {
            return pairing == null ? effectId : pairing.partnerId;
        }

        /**
         * Returns whether the ops have the emit, under its partner's id. It creates no effect, and may have another
         * payload.
         */
        public boolean isRepetition() {
            return !withheld && pairing != null && effectId == pairing.partnerId;
        }

        /** Returns whether the emit is on the worklist, under {@code effectId}, or is deferred. */
        public boolean isListed() {
            return withheld && effectId != getPartnerId();
        }
    }

    /** Returns the cause that repairs follow, which that of an effect with a reconciler is not. */
    public @Nullable Cause findConsequenceCause() {
        return cause == null || cause.kind() == Cause.Kind.RECONCILED ? null : cause;
    }
}
