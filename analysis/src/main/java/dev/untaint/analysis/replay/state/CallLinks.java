package dev.untaint.analysis.replay.state;

import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.SendBinding;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.StopReason;
import dev.untaint.protocol.task.ReplyShift;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a call has exchanged with its caller or sender, its callees and its children. One thread uses it at a time. */
public final class CallLinks {
    /**
     * A call that this call makes, or has made.
     *
     * @param bindHash that of the last binding sent, or 0
     * @param shift how the reply has moved at the last change of the input
     */
    public record Callee(
            long calleeId,
            String service,
            String key,
            long bindHash,
            @Nullable CallReport report,
            @Nullable ReplyShift shift) {}

    /**
     * A child request that the call sends, or has sent.
     *
     * @param childId what {@code send} returns
     * @param requestId that of the last binding, or 0
     * @param held from the child's report
     */
    public record Child(
            long childId, long requestId, String service, String key, String handler, long bindHash, boolean held) {}

    /** The encoded form. */
    public record Packed(
            @Nullable CallBinding binding,
            @Nullable SendBinding sendBinding,
            List<Callee> callees,
            List<Child> children,
            long reportHash,
            EngineMessage.@Nullable Sent announced,
            @Nullable StopReason obstacle,
            List<EngineMessage.EmitChanged> emitChanges) {}

    public final Map<Long, Callee> callees = new LinkedHashMap<>();
    public final Map<Long, Child> children = new LinkedHashMap<>();

    public @Nullable CallBinding binding;
    public @Nullable SendBinding sendBinding;

    /** Of the last report to the caller or the sender, or 0. */
    public long reportHash;

    public EngineMessage.@Nullable Sent announced;

    /** The one that this call has announced. */
    public @Nullable StopReason obstacle;

    /** Those that this call has announced, and not taken back. */
    public List<EngineMessage.EmitChanged> emitChanges = List.of();

    public @Nullable CallReport findReport(long calleeId) {
        Callee callee = callees.get(calleeId);
        return callee == null ? null : callee.report;
    }

    /** Returns whether the callee has not reported since it is invoked with the input of {@code call}. */
    public boolean isAwaited(OutgoingCall call) {
        CallReport report = findReport(call.calleeId());
        return report == null || report.state() == CallReport.State.NOT_INVOKED || !CallReport.isCurrent(report, call);
    }

    Packed pack() {
        return new Packed(
                binding,
                sendBinding,
                List.copyOf(callees.values()),
                List.copyOf(children.values()),
                reportHash,
                announced,
                obstacle,
                emitChanges);
    }

    void unpack(Packed packed) {
        binding = packed.binding;
        sendBinding = packed.sendBinding;
        packed.callees.forEach(callee -> callees.put(callee.calleeId, callee));
        packed.children.forEach(child -> children.put(child.childId, child));
        reportHash = packed.reportHash;
        announced = packed.announced;
        obstacle = packed.obstacle;
        emitChanges = packed.emitChanges;
    }
}
