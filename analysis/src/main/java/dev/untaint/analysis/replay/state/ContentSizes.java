package dev.untaint.analysis.replay.state;

import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.SendBinding;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OriginalOutline;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.step.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that the inputs, outputs, values and payloads of a call or a message take. */
public final class ContentSizes {
    private static final int OP_BYTES = 64;

    private ContentSizes() {}

    public static long countBytes(EngineMessage message) {
        return switch (message) {
            case EngineMessage.Bind bind -> countBytes(bind.binding());
            case EngineMessage.BindChild bind -> countBytes(bind.binding());
            case EngineMessage.Report report -> countBytes(report.report());
            default -> 0;
        };
    }

    /** Does not count the records. */
    @SuppressWarnings("ReferenceEquality")
    static long countBytes(CallData data) {
        CallExecution base = data.revision == null ? null : data.revision.execution();
        long byteCount = countBytes(data.rerun)
                + countBytes(base)
                + countBytes(data.outline)
                + (data.chosen == data.rerun || data.chosen == base ? 0 : countBytes(data.chosen))
                + countBytes(data.links.binding)
                + countBytes(data.links.sendBinding);
        for (CallLinks.Callee callee : data.links.callees.values()) {
            byteCount += countBytes(callee.report());
        }
        byteCount += data.revision == null || data.revision.binding() == null
                ? 0
                : countBytes(data.revision.binding().input());
        return byteCount
                + (data.difference == null
                        ? 0
                        : countBytes(data.difference.recorded()) + countBytes(data.difference.corrected()));
    }

    private static long countBytes(@Nullable CallExecution execution) {
        if (execution == null) {
            return 0;
        }
        long byteCount = countBytes(execution.input()) + countBytes(execution.output());
        for (ExecutedStep step : execution.steps()) {
            byteCount += countInputBytes(step.calls());
            for (RecordedOutput reply : step.replies()) {
                byteCount += countBytes(reply);
            }
            for (Op op : step.ops()) {
                byteCount += OP_BYTES + countBytes(op);
            }
            for (ResumePoint.ObservedField observed : step.observedFields()) {
                byteCount += countBytes(observed.value());
            }
        }
        return byteCount;
    }

    private static long countBytes(Op op) {
        return switch (op) {
            case Op.Put put -> countBytes(put.before()) + countBytes(put.after());
            case Op.Apply apply ->
                countBytes(apply.before()) + countBytes(apply.argument()) + countBytes(apply.after());
            case Op.Send send -> send.input().length;
            case Op.Emit emit -> emit.payload().length;
            default -> 0;
        };
    }

    private static long countInputBytes(List<OutgoingCall> calls) {
        long byteCount = 0;
        for (OutgoingCall call : calls) {
            byteCount += call.target() == null ? 0 : call.target().input().length;
        }
        return byteCount;
    }

    private static long countBytes(@Nullable OriginalOutline outline) {
        return outline == null ? 0 : countInputBytes(outline.calls());
    }

    private static long countBytes(@Nullable CallBinding binding) {
        return binding == null
                ? 0
                : countBytes(binding.input())
                        + countBytes(binding.originalInput())
                        + countBytes(binding.originalReply());
    }

    private static long countBytes(@Nullable SendBinding sent) {
        return sent == null ? 0 : countBytes(sent.binding().input());
    }

    private static long countBytes(@Nullable CallReport report) {
        return report == null ? 0 : countBytes(report.output());
    }

    private static long countBytes(@Nullable RecordedOutput output) {
        return output == null ? 0 : output.body().length;
    }

    private static long countBytes(Value value) {
        return Limits.getValueBytes(value);
    }

    private static long countBytes(byte @Nullable [] content) {
        return content == null ? 0 : content.length;
    }
}
