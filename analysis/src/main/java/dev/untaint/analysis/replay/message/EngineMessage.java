package dev.untaint.analysis.replay.message;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.HandlerVersion;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages from one partition to another arrive once, and in order. Each replaces the earlier one about its
 * subject.
 */
public sealed interface EngineMessage {
    Codec<EngineMessage> CODEC = Codecs.get(EngineMessage.class);

    /** A message for the partition of one call. */
    sealed interface Addressed extends EngineMessage {
        CallAddress to();
    }

    /** A message for every engine. */
    sealed interface Broadcast extends EngineMessage {}

    /** A change of what all engines know about a request. */
    sealed interface RequestUpdate extends Broadcast {
        long requestId();
    }

    @Tag(0)
    record Bind(CallAddress to, CallOrigin origin, CallBinding binding) implements Addressed {}

    @Tag(1)
    record Report(CallAddress to, long calleeId, CallReport report) implements Addressed {}

    /** A callee requests a {@link Bind}. */
    @Tag(2)
    record Register(CallAddress to, CallAddress callee) implements Addressed {}

    /** {@code binding} is null if an operator has released the child under another id. */
    @Tag(3)
    record BindChild(
            CallAddress to, CallOrigin origin, @Nullable SendBinding binding) implements Addressed {}

    /** Whether this repair holds the request {@code requestId}, which its sender knows as {@code childId}. */
    @Tag(4)
    record ChildReport(CallAddress to, long childId, long requestId, boolean held) implements Addressed {}

    /** The binding of the callee is from a failed engine, whose successor has not repeated it. */
    @Tag(40)
    record Unbind(CallAddress to) implements Addressed {}

    /** Like {@link Unbind}, for the root of a child request. */
    @Tag(41)
    record UnbindChild(CallAddress to) implements Addressed {}

    /** The call must bind all callees of its original, which its handler finds. */
    @Tag(44)
    record Activate(CallAddress to) implements Addressed {}

    /** A child request, which its sender knows as {@code childId}, requests a {@link BindChild}. */
    @Tag(42)
    record RegisterChild(CallAddress to, CallAddress child, CallOrigin origin, long childId) implements Addressed {}

    /** The call must be evaluated. It has a record of {@code epoch} or later, or else may have a revision. */
    @Tag(5)
    record Load(CallAddress to, int epoch) implements Addressed {}

    /**
     * No record names a caller's key, so the group that has the caller's records turns this into a {@link
     * Register}.
     *
     * @param group the only receiver, which asks all others if it lacks the caller
     */
    @Tag(6)
    record FindCaller(CallAddress callee, int group) implements Broadcast {
        public static final int ANY_GROUP = -1;
    }

    /** The sender has further records, so a {@link FindCaller} may succeed now. */
    @Tag(7)
    record HistoryExtended() implements Broadcast {}

    /**
     * The receivers should not fold beyond {@code timestamp}. The sender has no work before {@code
     * oldestTimestamp}.
     */
    @Tag(8)
    record WindowLimit(long timestamp, long oldestTimestamp) implements Broadcast {}

    /** See {@code RetentionCheck}. */
    @Tag(9)
    record StartTimes(MemberBatch batch) implements Broadcast {}

    /** The pass has removed a request of the sender that stopped at {@code timestamp}, and none that stopped later. */
    @Tag(14)
    record LastStop(int pass, long timestamp) implements Broadcast {}

    /** What the call {@code path} of a request does to its emits with {@code emitId}, by delay. Nothing if empty. */
    @Tag(20)
    record EmitChanged(long requestId, String path, long emitId, List<EmitOrders> orders) implements Broadcast {}

    /** The request joins the removed ones. */
    @Tag(10)
    record Join(long requestId, Removal removal) implements RequestUpdate {}

    /** The new child request is held while the cut is not after {@code wakeTimestamp}. */
    @Tag(30)
    record Sleeping(long requestId, long wakeTimestamp) implements RequestUpdate {}

    /**
     * Whether the corrected history has the child request.
     *
     * @param existed the history before this repair has the child, or its delivery, in a form that ends
     */
    @Tag(11)
    record Sent(long requestId, long senderId, ChildStatus status, boolean existed) implements RequestUpdate {
        public boolean isNew() {
            return status == ChildStatus.DUE || status == ChildStatus.HELD;
        }

        /** Unlike a {@link Join}, this is withdrawn if the send gets another timestamp. */
        public boolean isSelected() {
            return status == ChildStatus.MARKED || status == ChildStatus.RETAINED;
        }
    }

    /** Takes back the {@link Sent} of a failed engine. */
    @Tag(43)
    record SentWithdrawal(long requestId) implements RequestUpdate {}

    /** One call has found a reason why its request cannot run again, or takes it back. */
    @Tag(12)
    record Obstacle(long requestId, StopReason reason, boolean present) implements RequestUpdate {}

    /**
     * No code reproduces a call, so it does not know its callees, and they must find it.
     *
     * @param stops the call must run again
     */
    @Tag(15)
    record Unreproduced(long requestId, HandlerVersion handler, boolean stops) implements RequestUpdate {}

    /** The sender of a child request must bind it. */
    @Tag(13)
    record LoadSender(long requestId) implements RequestUpdate {}

    /** Some group has a call of a removed request that an accepted loss may have dropped. */
    @Tag(45)
    record Found(long requestId) implements RequestUpdate {}
}
