package dev.untaint.analysis.report.block;

import dev.untaint.model.record.ChildSummary;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.HandlerVersion;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.topology.ShardInfo;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A row of one of a repair's lists. */
public sealed interface ReportRow {
    /** Turns a row into one line of its list, without the line feed. Thread-safe. */
    interface Encoder {
        byte[] encodeRow(ReportRow row);
    }

    /** {@code origin} is null if no group has the record in which the member got its id. */
    record Member(long requestId, long cause, @Nullable FoundRequest origin, boolean withInput) implements ReportRow {}

    record MemberId(long requestId, boolean marked) implements ReportRow {}

    /** {@code after} is null if it needs operations that no shard has evaluated. */
    record Change(
            String service,
            String key,
            String field,
            Value before,
            @Nullable Value after) implements ReportRow {}

    /** If it is {@code withheld}, the member has repeated the effect, or put it on a worklist. */
    record Effect(String service, FeedItem.MemberEffect effect, String status, boolean withheld) implements ReportRow {
        /** Differs from {@code unknown}, which says that the effect was attempted. */
        public static final String NOT_EVALUATED = "not_evaluated";

        public Effect(String service, FeedItem.MemberEffect effect, String status) {
            this(service, effect, status, false);
        }

        public static String formatStatus(@Nullable Enum<?> status) {
            return status == null ? NOT_EVALUATED : status.name().toLowerCase(Locale.ROOT);
        }
    }

    /** An effect or a held emit that a repair has paired. */
    record Pairing(String service, EffectPairing pairing, String status) implements ReportRow {
        public static final String RECONCILIATION_FAILED = "reconciliation_failed";

        /** Returns the row of a recorded {@code pairing}. */
        public static Pairing createFinalRow(String service, EffectPairing pairing) {
            EffectPairing.Reconciliation reconciliation = pairing.reconciliation();
            return new Pairing(
                    service,
                    pairing,
                    reconciliation == null || reconciliation.error().isEmpty()
                            ? Effect.formatStatus(pairing.status())
                            : RECONCILIATION_FAILED);
        }
    }

    /** A null {@code key} stands for all keys of a shard that did not respond. */
    record Violation(String service, @Nullable String key, String rule) implements ReportRow {}

    /** {@code changes} are those of the root call. */
    record Replayed(FoundRequest request, CallChanges changes, boolean responseChanged) implements ReportRow {
        /** Returns whether the request had succeeded, and fails in the replay. */
        public boolean isNewlyFailed() {
            return responseChanged && hasSucceeded(changes.outputBefore()) && !hasSucceeded(changes.outputAfter());
        }

        private static boolean hasSucceeded(@Nullable RecordedOutput output) {
            return output != null && output.outcome() == Outcome.OK;
        }
    }

    /** {@code origin} is null and {@code pass} is 0 if the root call has no record. */
    record Stopped(
            long requestId,
            @Nullable FoundRequest origin,
            StopReason reason,
            int pass,
            @Nullable HandlerVersion unreproduced)
            implements ReportRow {}

    record Moved(FoundRequest request, CallChanges.Move move) implements ReportRow {}

    /** {@code request} has the child's input. {@code output} is null if it is held. */
    record NewChild(
            FoundRequest request,
            CallChanges.NewChild child,
            @Nullable RecordedOutput output) implements ReportRow {
        public String formatStatus() {
            if (child.held()) {
                return "held";
            }
            return output == null || output.outcome() == Outcome.OK ? "ran" : "failed";
        }
    }

    /** A write of a removed request that a pin keeps. */
    record PinnedWrite(RequestInfo request, boolean marked, String service, String key, Op.Write write)
            implements ReportRow {}

    record ExposedQuery(long requestId, String principal) implements ReportRow {}

    record LostReply(StreamRecord.ReplyLost lost) implements ReportRow {}

    /** A child request that a selector matches, and whose sender is kept. */
    record MarkedChild(FoundRequest request) implements ReportRow {}

    /** A child request whose send may be lost. */
    record Orphan(FoundRequest request, boolean parentUndone) implements ReportRow {}

    /** {@code step} ends with the request. {@code response} is null if none is recorded. */
    record ExternalCall(
            String service,
            StreamRecord.Step step,
            @Nullable RecordedOutput response) implements ReportRow {}

    /** A waiting child of an expired request, which the repair has dropped from the outbox of {@code shard}. */
    record StoppedChild(ShardInfo shard, ChildSummary child) implements ReportRow {}

    /** A pending effect of an expired request, which the repair has cancelled. An attempted one has no key. */
    record StoppedEffect(
            ShardInfo shard,
            long requestId,
            long effectId,
            @Nullable String key,
            String type) implements ReportRow {}

    record TimedOut(long requestId, String service) implements ReportRow {}
}
