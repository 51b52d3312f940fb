package dev.untaint.protocol.message;

import dev.untaint.model.codec.Tag;
import dev.untaint.model.record.ChildSummary;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.InterruptedRequest;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.store.KeyValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The questions that the admin API asks a shard. A lost one ends in a timeout. Tags 112-119 and 150-153. */
public sealed interface InspectionMessage extends ShardMessage {
    /** What a shard sends back. */
    sealed interface Response extends InspectionMessage {
        long inspectionId();
    }

    /** With {@code flush}, the answer waits until earlier query reads are durable and earlier writes are stored. */
    @Tag(112)
    record Inspect(long inspectionId, boolean flush, List<KeyPreview> keys, List<EffectPreview> effects)
            implements InspectionMessage {}

    /**
     * {@code keys} and {@code effects} are in the order of the question.
     *
     * @param recordedBeforeMillis after a flush, each command with an earlier id from this shard is in the log, or
     *     never will be
     * @param resubmittableHandlers empty without a flush
     * @param reconciledTypes the effect types that have a reconciler; empty without {@code effects}
     */
    @Tag(113)
    record Inspected(
            long inspectionId,
            long recordedBeforeMillis,
            boolean hasRules,
            Counters counters,
            List<KeyResult> keys,
            List<EffectState> effects,
            List<String> resubmittableHandlers,
            List<String> reconciledTypes)
            implements Response {}

    /** Asks for a page of the child requests that the shard has sent, and that are interrupted or wait. */
    @Tag(116)
    record ListChildren(long inspectionId, long afterId) implements InspectionMessage {}

    /** {@code nextAfterId} is 0 on the last page, which also has a bounded number of the waiting children. */
    @Tag(117)
    record ChildList(
            long inspectionId, List<InterruptedRequest> interrupted, long nextAfterId, List<WaitingChild> waiting)
            implements Response {}

    /** Removes interrupted children from the list, durably. */
    @Tag(118)
    record DismissChildren(long inspectionId, long[] childIds) implements InspectionMessage {}

    /** {@code count} leaves out the children that were not listed. */
    @Tag(119)
    record ChildrenDismissed(long inspectionId, int count) implements Response {}

    /** Requests the pairings that the next repair would make now. It should have all changed calls of their keys. */
    @Tag(150)
    record PreviewPairings(long inspectionId, List<FeedItem.CallEmits> calls) implements InspectionMessage {}

    /** The pairings that a report would list, and how they change the findings. A held emit has no id yet. */
    @Tag(151)
    record PairingsPreviewed(long inspectionId, List<EffectPairing> pairings, List<Finding> findings)
            implements Response {}

    /** Moves held effects into the outbox. No repair up to {@code epoch} may have undone them. It can be repeated. */
    @Tag(152)
    record ReleaseEffects(long inspectionId, int epoch, List<HeldEffect> effects) implements InspectionMessage {}

    /** {@code effectIds} are durably released, now or earlier. The others are no longer held. */
    @Tag(153)
    record EffectsReleased(long inspectionId, long[] effectIds) implements Response {}

    /**
     * Records whether abandoned effects were executed. The emits of those that were not are held, on the worklist of
     * {@code worklistEpoch}. {@code epoch} must be the shard's. It can be repeated.
     */
    @Tag(232)
    record RecordOutcomes(long inspectionId, int epoch, int worklistEpoch, boolean isExecuted, List<HeldEffect> effects)
            implements InspectionMessage {}

    /** The effects of {@code refusedIds} are being attempted, or have the other outcome. All others are durable. */
    @Tag(233)
    record OutcomesRecorded(long inspectionId, long[] refusedIds) implements Response {}

    /** {@code changedEpoch} is 0 unless it names the repair whose corrected payload is released. */
    record HeldEffect(String key, long effectId, int changedEpoch) {
        public HeldEffect(String key, long effectId) {
            this(key, effectId, 0);
        }
    }

    /** Ends an interrupted command with an idempotency key, durably. */
    @Tag(173)
    record AbortCommand(long inspectionId, long requestId) implements InspectionMessage {}

    /** {@code refusal} is empty if the command was aborted. Only the owner of its key has {@code isFound}. */
    @Tag(174)
    record AbortResult(long inspectionId, boolean isFound, String refusal) implements Response {}

    /** Asks for the held child requests after {@code afterId}, of all repairs. */
    @Tag(140)
    record ListHeldChildren(long inspectionId, long afterId) implements InspectionMessage {}

    /** {@code epoch} is the shard's. {@code nextAfterId} is 0 in the last page. */
    @Tag(141)
    record HeldChildrenPage(long inspectionId, int epoch, List<HeldChild> children, long nextAfterId)
            implements Response {}

    /** {@code key} is that of the sending step. */
    record HeldChildId(String key, long childId) {}

    /** Releases children that a {@link HeldChildrenPage} with {@code epoch} has listed. Repeating it is harmless. */
    @Tag(142)
    record ReleaseChildren(long inspectionId, int epoch, List<HeldChildId> children) implements InspectionMessage {}

    /** If not {@code isComplete}, a repair or a split has outdated the list, and some children may still be held. */
    @Tag(143)
    record ChildrenReleased(long inspectionId, boolean isComplete) implements Response {}

    /** Asks for the pending children or effects after {@code afterId}, of requests before {@code beforeMillis}. */
    @Tag(190)
    record ListExpiredWork(long inspectionId, boolean listsEffects, long beforeMillis, long afterId)
            implements InspectionMessage {}

    /** {@code nextAfterId} is 0 in the last page. */
    @Tag(191)
    record ExpiredWorkPage(long inspectionId, List<ExpiredWork> work, long nextAfterId) implements Response {}

    /** Requests up to {@code maxKeyCount} keys with {@code prefix}, from the store's entry {@code cursor} on. */
    @Tag(220)
    record ScanKeys(long inspectionId, String prefix, byte @Nullable [] cursor, int maxKeyCount)
            implements InspectionMessage {}

    /** {@code nextCursor} is null in the last page. The keys are those that the shard owns in {@code layoutVersion}. */
    @Tag(221)
    record KeysScanned(long inspectionId, List<KeyValues> keys, byte @Nullable [] nextCursor, int layoutVersion)
            implements Response {}

    /** Asks for the ticket with which one call of an import sets {@code keyCount} keys. */
    @Tag(252)
    record OpenImport(long inspectionId, int keyCount) implements InspectionMessage {}

    @Tag(253)
    record ImportOpened(long inspectionId, long ticket) implements Response {}

    /**
     * Sets the fields of each of the distinct {@code keys} in a command of its own.
     *
     * @param importId the same for all calls of one import, which then set no field to one value twice; or empty
     */
    @Tag(222)
    record ImportKeys(long inspectionId, long ticket, List<KeyValues> keys, String importId)
            implements InspectionMessage {}

    /**
     * With {@link Outcome#OK}, all keys are durable. Otherwise that at {@code failedIndex} is the first that is not.
     */
    @Tag(223)
    record KeysImported(long inspectionId, Outcome outcome, int failedIndex, String message) implements Response {}

    /** Asks for the effects after {@code afterId} that the original of a restored cluster may have executed. */
    @Tag(237)
    record ListDuplicates(long inspectionId, long afterId) implements InspectionMessage {}

    /** {@code nextAfterId} is 0 in the last page. */
    @Tag(238)
    record DuplicatesPage(long inspectionId, List<Duplicate> effects, long nextAfterId) implements Response {}

    record Duplicate(String key, long requestId, String principal, Op.Emit emit) {}

    /** Executes or else discards those of {@code effectIds} that the shard lists. Repeating it is harmless. */
    @Tag(239)
    record ResolveDuplicates(long inspectionId, long[] effectIds, boolean executes) implements InspectionMessage {}

    /** The decision on {@code effectIds} is new, and durable. */
    @Tag(240)
    record DuplicatesResolved(long inspectionId, long[] effectIds) implements Response {}

    /** {@code name} is an effect's type, or without an {@code effectId} a child's handler. */
    record ExpiredWork(RequestOrigin origin, long effectId, String service, String key, String name, long dueMillis) {}

    record WaitingChild(ChildSummary child, CallMessage.WaitCause cause, String reason) {}

    /** Asks for the clean values of a key's fields, and for the rules that the key breaks with them in place. */
    record KeyPreview(String key, List<FeedItem.Compensation> compensations) {}

    /** {@code violations} has the names of the broken rules, and why anything could not be evaluated. */
    record KeyResult(List<CleanValue> values, List<String> violations) {}

    /** {@code value} is null if an operation is unknown or failed. */
    record CleanValue(@Nullable Value value) {}

    record EffectPreview(long effectId, String type) {}

    /** What a repair would find of an effect now. */
    enum EffectState {
        PENDING,
        COMPENSABLE,
        IRREVERSIBLE,
        UNKNOWN
    }

    /** The counts since the start of the shard's process, at its {@code monotonicMillis}. */
    record Counters(long monotonicMillis, long requests, long calls) {}
}
