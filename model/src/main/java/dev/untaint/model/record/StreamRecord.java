package dev.untaint.model.record;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.id.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One record of a shard's stream. The stream alone determines the shard's store. Positions count from 1. */
public sealed interface StreamRecord {
    Codec<StreamRecord> CODEC = new StreamRecordCodec();

    /** A record that a repair wrote. */
    sealed interface RepairRecord extends StreamRecord {
        int epoch();
    }

    /**
     * One step of a command.
     *
     * @param timeMillis what the handler gets as the current time
     * @param epoch the shard's repair epoch, which child requests start with
     * @param input the request's input, on the first step of its root call
     * @param childDueMillis when the child request was due, on its first step; otherwise 0. Such a step is the marker
     *     that rejects a second delivery.
     * @param outcome the request's outcome, on the last step of its root call
     * @param timestamp see {@link Timestamps}
     */
    @Tag(0)
    record Step(
            RequestInfo request,
            String callPath,
            String key,
            String handler,
            long timeMillis,
            int epoch,
            List<Op> ops,
            byte @Nullable [] input,
            long childDueMillis,
            @Nullable Outcome outcome,
            long timestamp,
            StepDetails details)
            implements StreamRecord {
        /** Creates a step of format version 1, which has no timestamp and no details. */
        public Step(
                RequestInfo request,
                String callPath,
                String key,
                String handler,
                long timeMillis,
                int epoch,
                List<Op> ops,
                byte @Nullable [] input,
                long childDueMillis,
                @Nullable Outcome outcome) {
            this(
                    request,
                    callPath,
                    key,
                    handler,
                    timeMillis,
                    epoch,
                    ops,
                    input,
                    childDueMillis,
                    outcome,
                    Timestamps.NONE,
                    StepDetails.NONE);
        }

        /** Returns false if the shard has recorded the step in the request's name. */
        public boolean hasHandlerRun() {
            return !callPath.equals(Rerun.SENDER_PATH) && !callPath.equals(EmitsDeferred.EMIT_PATH);
        }

        /** Returns the withheld emits that the ops lack, as up to schema version 11. */
        public List<StepDetails.PairedEmit> listOmittedEmits() {
            if (details.pairedEmits().isEmpty()) {
                return List.of();
            }
            List<StepDetails.PairedEmit> withheld = details.pairedEmits().stream()
                    .filter(StepDetails.PairedEmit::withheld)
                    .toList();
            // A step has all of them or none.
            return withheld.isEmpty()
                            || ops.stream()
                                    .anyMatch(op -> op instanceof Op.Emit emit
                                            && emit.effectId()
                                                    == withheld.getFirst().effectId())
                    ? List.of()
                    : withheld;
        }

        /**
         * Returns the ops in program order, with the omitted deferred emits, which have no payload and no delay here.
         */
        public List<Op> listProgramOps() {
            List<StepDetails.DeferredOp> deferredOps = listDeferredOps();
            if (deferredOps.isEmpty()) {
                return ops;
            }
            List<Op> merged = new ArrayList<>();
            int opCount = 0;
            for (StepDetails.DeferredOp deferred : deferredOps) {
                // Without tracking, the record lacks the reads.
                while (opCount < Math.min(deferred.opCount(), ops.size())) {
                    merged.add(ops.get(opCount++));
                }
                StepDetails.PairedEmit paired = details.pairedEmits().get(deferred.pairedIndex());
                merged.add(new Op.Emit(
                        paired.effectId(),
                        Objects.requireNonNull(paired.pairing()).type(),
                        new byte[0],
                        0));
            }
            merged.addAll(ops.subList(opCount, ops.size()));
            return merged;
        }

        /** Schema version 6 has not recorded where the deferred emits were, so they follow the ops. */
        private List<StepDetails.DeferredOp> listDeferredOps() {
            if (!details.deferredOps().isEmpty()
                    || listOmittedEmits().isEmpty()
                    || request.findResubmission() != null) {
                return details.deferredOps();
            }
            List<StepDetails.DeferredOp> deferredOps = new ArrayList<>();
            for (int index = 0; index < details.pairedEmits().size(); index++) {
                StepDetails.PairedEmit paired = details.pairedEmits().get(index);
                if (paired.isListed()
                        && !Objects.requireNonNull(paired.pairing()).hasOtherAttempts()) {
                    deferredOps.add(new StepDetails.DeferredOp(index, ops.size()));
                }
            }
            return deferredOps;
        }
    }

    /** Steps of queries, compressed together. {@code lostCount} earlier ones were dropped at the buffer's limit. */
    @Tag(1)
    record QueryBatch(byte[] compressedReads, long lostCount) implements StreamRecord {}

    /** The child request ran, failed or was dropped by a repair, so it leaves the outbox. */
    @Tag(2)
    record SendCompleted(long childId, Outcome outcome) implements StreamRecord {}

    /**
     * Markers are deleted: {@code senderShardId} never again delivers a child request that was due before the
     * watermark.
     */
    @Tag(3)
    record MarkersExpired(int senderShardId, long watermarkMillis, long[] childIds) implements StreamRecord {}

    @Tag(4)
    record EffectAttempted(long effectId) implements StreamRecord {}

    @Tag(5)
    record EffectExecuted(long effectId) implements StreamRecord {}

    /** All later steps of the stream see the repair. */
    @Tag(6)
    record Activation(int epoch, long repairId) implements RepairRecord {}

    /**
     * Compensations were applied to a key, before any later step on that key. A change may have equal values, because
     * only the shard can evaluate operations.
     *
     * @param changedFieldTotal the fields that this repair has changed on this shard, including this record's
     */
    @Tag(7)
    record Compensated(int epoch, String key, List<FieldChange> changes, long changedFieldTotal)
            implements RepairRecord {}

    /** The final status of a member's effect, which also leaves the outbox. */
    @Tag(8)
    record EffectResolved(int epoch, long effectId, long requestId, String type, byte[] payload, EffectStatus status)
            implements RepairRecord {}

    /**
     * The shard has applied every compensation, resolved every effect, and dropped the pending sends of members.
     *
     * @param timedOutRequestIds what earlier releases wrote in place of {@link CommandTimedOut}; at most
     *     {@link #MAX_TIMED_OUT_IDS}
     */
    @Tag(9)
    record RepairFinished(int epoch, long[] timedOutRequestIds) implements RepairRecord {
        public static final int MAX_TIMED_OUT_IDS = 1_000;
    }

    /** Stands for an {@link EffectResolved} with status irreversible for each effect of a compressed batch. */
    @Tag(10)
    record IrreversibleEffects(int epoch, byte[] batch) implements RepairRecord {}

    /** Entries of the store, which stand for expired records in a copy of a stream. */
    @Tag(30)
    record BaseEntries(List<byte[]> keys, List<byte[]> values) implements StreamRecord {}

    /** A resubmission has skipped a request, or one has ended. Only schema version 3 may lack {@code result}. */
    @Tag(20)
    record Resubmitted(
            ResubmissionProgress progress, @Nullable ResubmissionResult result) implements RepairRecord {
        @Override
        public int epoch() {
            return progress.epoch();
        }
    }

    /**
     * A resubmitted request, or its descendant, left out a write or an effect.
     *
     * @param name the field, or the effect type
     * @param effectId {@link Ids#NONE} for a write
     */
    @Tag(21)
    record Withheld(
            int epoch,
            long originalId,
            long requestId,
            String key,
            WithheldKind kind,
            String name,
            long effectId,
            byte[] payload)
            implements RepairRecord {}

    /**
     * No client got the result of a query's attempt: the query restarted in a later epoch, or was aborted. The shard of
     * the root call writes this, and the attempt's reads may be in any stream.
     *
     * @param epoch the epoch of the attempt plus 1, which is the first repair that it did not see
     */
    @Tag(40)
    record QueryDiscarded(int epoch, long requestId) implements RepairRecord {}

    /**
     * A command has failed because a fence held it too long.
     *
     * @param epoch that of the next repair that the shard finishes
     */
    @Tag(45)
    record CommandTimedOut(int epoch, long requestId) implements RepairRecord {}

    /**
     * A command's call was sent, and got no reply. If its step has ended or blocked the callee's process, no record has
     * what that step has read. The caller's shard writes this before the caller's next step.
     *
     * @param epoch that of the next repair that the shard activates
     */
    @Tag(90)
    @Evolvable
    record ReplyLost(int epoch, RequestInfo request, String service, String key, String handler)
            implements RepairRecord {}

    /** Follows the last step of a child request that has several, and adds the outcome to its marker. */
    @Tag(50)
    record ChildFinished(long childId, long dueMillis, Outcome outcome) implements StreamRecord {}

    /** An earlier form of {@link RequestInterrupted}, which no shard writes. */
    @Tag(51)
    record SendInterrupted(ChildSummary child) implements StreamRecord {}

    /** An administrator has dealt with these interrupted child requests. */
    @Tag(52)
    record InterruptionsDismissed(long[] childIds) implements StreamRecord {}

    /** Until the next such record, the shard creates only timestamps before {@code limitMillis}. */
    @Tag(53)
    record TimestampsReserved(long limitMillis) implements StreamRecord {}

    /** Like {@link CodeStarted}, but releases up to {@code 76ec455c} wrote it only before a step's record. */
    @Tag(54)
    record CodeDeployed(long timestamp, String version) implements StreamRecord {}

    /** From {@code timestamp} on, the shard runs this {@code version} of the service. */
    @Tag(109)
    record CodeStarted(long timestamp, String version) implements StreamRecord {}

    /**
     * Deletes entries of the store, other than fields, that nothing needs any more.
     *
     * @param attemptWatermark if it is not 0, no attempt of a resumable call with a timestamp up to it starts any more
     */
    @Tag(55)
    record EntriesDeleted(List<byte[]> keys, long attemptWatermark) implements StreamRecord {}

    /** A child request, or a command with an idempotency key, has ended without all its steps. */
    @Tag(56)
    record RequestInterrupted(ChildSummary request, String reason) implements StreamRecord {}

    /** A {@link RequestInterrupted} with the request's input. */
    @Tag(93)
    record RequestStopped(InterruptedRequest entry) implements StreamRecord {}

    /** The next step of a child request's call has been started {@code attemptCount} times without ending. */
    @Tag(57)
    record StepAttempted(long requestId, String callPath, String key, int attemptCount) implements StreamRecord {}

    /**
     * Up to schema version 11, follows a step of a new run, whose ops lack these emits. Each later gets a {@link
     * Withheld} record, a step with the call path {@link #EMIT_PATH}, or an {@link EffectResolved} record.
     *
     * @param epoch that of the step
     */
    @Tag(63)
    record EmitsDeferred(
            String key, String handler, RequestInfo request, KeyedRun run, int epoch, List<DeferredEmit> emits)
            implements StreamRecord {
        public static final String EMIT_PATH = "-2";
    }

    /** {@code partnerRunId} is the run whose cancelled effect {@code emit} repeats, or {@link Ids#NONE}. */
    record DeferredEmit(Op.Emit emit, long partnerRunId) {}

    /** A record of the replay engine about one key. See {@code RevisionLog}. */
    sealed interface ReplayRecord extends StreamRecord {
        int epoch();

        String key();
    }

    /**
     * A run of the replay engine has changed its result for a key. That counts only if the run commits.
     *
     * @param shardId the shard that has appended the record
     * @param revision an encoded {@code KeyRevision}
     * @param hasNewChild it revises the root of a child request without an original
     */
    @Tag(70)
    @Evolvable
    record Revised(int epoch, Stamp runId, int shardId, String key, byte[] revision, boolean hasNewChild)
            implements ReplayRecord {
        public static final Codec<List<Revised>> CHUNK_CODEC = Codecs.createListCodec(Codecs.get(Revised.class));
    }

    /**
     * A child request of the corrected history enters the outbox, under a new id.
     *
     * @param key the key whose revision has the delivery
     * @param sender its {@link Rerun} has the child's id in the corrected history
     */
    @Tag(71)
    @Evolvable
    record SendAdded(
            int epoch,
            String key,
            RequestInfo sender,
            Op.Send send,
            @Nullable KeyedRun keyedRun) implements ReplayRecord {
        /** Returns the id under which the child was held. */
        public long getHeldId() {
            return sender.createChild(send.childId()).getHeldId();
        }
    }

    /** Pairings that the repair of {@code epoch} has made, or that a keyed command's new run has made after it. */
    @Tag(60)
    record EffectsPaired(int epoch, List<EffectPairing> pairings) implements RepairRecord {}

    /** An emit that the repair of {@code epoch} has held enters the outbox, as the effect of {@code pairing}. */
    @Tag(61)
    record EffectReleased(int epoch, EffectPairing pairing) implements RepairRecord {}

    /** Changes the store of a new shard like an {@link EffectResolved} of its source, and is in no report. */
    @Tag(62)
    record EffectStatusCopied(int epoch, long effectId, EffectStatus status) implements StreamRecord {}

    /** A repair holds a child request. A {@link SendAdded} with its id releases it. */
    @Tag(72)
    record SendHeld(HeldChild child) implements StreamRecord {}

    /** Follows the {@link Withheld} record of the one emit of {@code emit}, and keeps it for a release. */
    @Tag(64)
    record EmitListed(EmitsDeferred emit) implements StreamRecord {}

    /** Precedes the step that creates the effect of an {@link EmitListed}. {@code epoch} is the shard's. */
    @Tag(65)
    record EmitReleased(int epoch, String key, long effectId) implements RepairRecord {}

    /**
     * Says whether an abandoned effect was executed, by a sign-off or by the success of its last attempt. It follows
     * the effect's new pairings. {@code epoch} is the shard's.
     */
    @Tag(111)
    record EffectOutcomeRecorded(int epoch, String key, long effectId, boolean isExecuted) implements RepairRecord {}

    /** Keeps the worklist row of a {@code child} that is released or dropped, in or after {@code shardEpoch}. */
    @Tag(112)
    record HeldChildResolved(HeldChild child, int shardEpoch, boolean isReleased) implements RepairRecord {
        @Override
        public int epoch() {
            return child.epoch();
        }
    }

    /**
     * Follows a step of a new run, and keeps the attempts of its {@code effects} from starting. Each later gets an
     * {@link EffectAdmitted} or an {@link EmitHeld} record, unless a repair cancels it first.
     */
    @Tag(113)
    record EffectsDeferred(
            String key,
            String callPath,
            RequestInfo request,
            KeyedRun run,
            long timestamp,
            List<DeferredEffect> effects)
            implements StreamRecord {}

    /**
     * One of {@link EffectsDeferred}.
     *
     * @param partnerRunId the run whose cancelled effect it repeats, or {@link Ids#NONE}
     * @param isListed its step already shows that it must not be executed
     */
    record DeferredEffect(long effectId, String type, long delayMillis, long partnerRunId, boolean isListed) {
        /** Returns the emit without its payload. */
        public Op.Emit toEmit() {
            return new Op.Emit(effectId, type, new byte[0], delayMillis);
        }
    }

    /** A deferred effect may be attempted. */
    @Tag(114)
    record EffectAdmitted(String key, long effectId) implements StreamRecord {}

    /** A deferred effect leaves the outbox, and {@code pairing} holds its emit under the same id. */
    @Tag(115)
    record EmitHeld(EffectPairing pairing) implements RepairRecord {
        @Override
        public int epoch() {
            return pairing.source().epoch();
        }
    }
    /** A command has not made its booking, so a worklist may list it. {@code epoch} is the shard's. */
    sealed interface MissedCommand extends RepairRecord {
        int MAX_INPUT_BYTES = 4 << 10;

        String key();

        String handler();

        /** Returns an empty array if the input has more than {@link #MAX_INPUT_BYTES}. */
        byte[] input();

        static byte[] limitInput(byte[] input) {
            return input.length <= MAX_INPUT_BYTES ? input : new byte[0];
        }
    }

    /** A descendant of a reconciler has failed. It is atomic with that request's last step. */
    @Tag(123)
    record ReconcilerChildFailed(int epoch, long requestId, String key, String handler, byte[] input, String error)
            implements MissedCommand {}

    /** A command that names {@code effectId} as its cause is refused. It is durable before the response. */
    @Tag(124)
    record ConsequenceRefused(int epoch, long effectId, String key, String handler, byte[] input)
            implements MissedCommand {}

    /**
     * Only in a group's retained records: an expired consequence that ran in {@code epoch}.
     *
     * @param causes in epoch order, those of the closures that have its request, and one for each history in which
     *     it does not succeed
     */
    @Tag(126)
    record ConsequenceExpired(
            int epoch,
            long effectId,
            long requestId,
            String key,
            String handler,
            byte[] input,
            List<ClosureCause> causes)
            implements MissedCommand {}

    /** The cause that the closure of {@code epoch} has for a request. */
    record ClosureCause(int epoch, long cause) {}

    record FieldChange(String field, Value before, Value after) {}
}
