package dev.untaint.model.record;

import static dev.untaint.model.record.StreamRecordCodec.EXTENDED_OUTCOME_CODE;
import static dev.untaint.model.record.StreamRecordCodec.HAS_DUE_TIME;
import static dev.untaint.model.record.StreamRecordCodec.HAS_INPUT;
import static dev.untaint.model.record.StreamRecordCodec.HAS_PARENT;
import static dev.untaint.model.record.StreamRecordCodec.HAS_TRACE;
import static dev.untaint.model.record.StreamRecordCodec.OUTCOME_SHIFT;
import static dev.untaint.model.record.StreamRecordCodec.STEP;

import dev.untaint.model.id.Ids;

/**
 * Reduces a step to what a repair needs of a member, which is a row of a column. The result is a valid step.
 *
 * <ul>
 *   <li>It keeps the request id, the key, the handler and the outcome.
 *   <li>In {@link StepColumn#WRITES}, a write keeps its kind, its field and its delta, a send its child id, and an emit
 *       everything. A {@linkplain OpCursor#isCreation creation} stays one, with its value's length. Reads are
 *       omitted. A step with a send keeps its {@link RequestInfo}.
 *   <li>In {@link StepColumn#STARTS}, a step keeps its {@link RequestInfo}, an empty input and no operations. That of a
 *       child request keeps its time and its due time.
 * </ul>
 */
public final class WriteProjection {
    private WriteProjection() {}

    /** Replaces the content of {@code output}, and moves the step's cursor. Returns whether it has a creation. */
    public static boolean projectStep(RecordView step, StepColumn column, RecordTemplate output) {
        boolean isStart = column == StepColumn.STARTS;
        int writeCount = 0;
        boolean sends = false;
        boolean creates = false;
        for (OpCursor op = step.rewindOps(); !isStart && op.next(); ) {
            writeCount += op.getKind().isRead() ? 0 : 1;
            sends |= op.getKind() == OpCursor.Kind.SEND;
            creates |= op.isCreation();
        }
        output.clear();
        addHeader(step, isStart, isStart || sends, output);
        output.getLiterals().writeUnsigned(writeCount);
        for (OpCursor op = step.rewindOps(); !isStart && op.next(); ) {
            if (!op.getKind().isRead()) {
                addOp(op, step.getRequestId(), output);
            }
        }
        output.finish();
        return creates;
    }

    private static void addHeader(RecordView step, boolean isStart, boolean keepsRequest, RecordTemplate output) {
        boolean hasInput = isStart && step.hasInput();
        boolean hasDueTime = isStart && step.isChildMarker();
        Outcome outcome = step.getOutcome();
        Rerun rerun = keepsRequest ? step.getRerun() : null;
        TraceId traceId = keepsRequest ? step.getTraceId() : TraceId.NONE;
        boolean hasParent = rerun != null || (keepsRequest && step.getParentId() != Ids.NONE);
        boolean hasTrace = !traceId.equals(TraceId.NONE);
        int header = STEP
                | (hasParent ? HAS_PARENT : 0)
                | (hasTrace ? HAS_TRACE : 0)
                | (hasInput ? HAS_INPUT : 0)
                | (hasDueTime ? HAS_DUE_TIME : 0)
                | (outcome == null ? 0 : EXTENDED_OUTCOME_CODE << OUTCOME_SHIFT);
        output.getLiterals().writeByte(header);
        if (outcome != null) {
            StreamRecordCodec.OUTCOME_CODEC.write(output.getLiterals(), outcome);
        }
        output.addRequestId();
        if (rerun != null) {
            output.getLiterals().writeSigned(0);
            StreamRecordCodec.RERUN_CODEC.write(output.getLiterals(), rerun);
        }
        if (hasParent) {
            output.addSigned(step.getRequestId() - step.getParentId());
        }
        if (hasTrace) {
            output.addFixedLong(traceId.high());
            output.addFixedLong(traceId.low());
        }
        if (hasDueTime) {
            output.addSigned(step.getTimeMillis() - Ids.getTimeMillis(step.getRequestId()));
            output.addSigned(step.getTimeMillis() - step.getChildDueMillis());
        } else {
            omitComponents(1, output);
        }
        // The epoch precedes the principal, and the call path follows it.
        omitComponents(1, output);
        if (keepsRequest) {
            output.addText(step.getPrincipal());
        }
        omitComponents(keepsRequest ? 1 : 2, output);
        output.addKey(step.getKey());
        step.getHandler().writeTo(output.getLiterals());
        omitComponents(hasInput ? 1 : 0, output);
    }

    private static void addOp(OpCursor op, long requestId, RecordTemplate output) {
        output.getLiterals()
                .writeByte(
                        op.isCreation()
                                ? OpCursor.getCreationHeader()
                                : op.getKind().ordinal());
        if (op.getKind().hasField()) {
            output.addName(op.getField());
        } else {
            output.addSigned(op.getCreatedId() - requestId);
        }
        switch (op.getKind()) {
            case ADD -> output.addSigned(op.getNumber());
            // The operation's name and the type of its argument.
            case APPLY -> omitComponents(2, output);
            // The service, key, handler, input and delay.
            case SEND -> omitComponents(5, output);
            case EMIT -> {
                op.getName().writeTo(output.getLiterals());
                output.addText(op.getPayload());
                output.getLiterals().writeUnsigned(op.getNumber());
            }
            case PUT -> {
                if (op.isCreation()) {
                    output.addZeros(op.getAfterLength());
                }
            }
            case GET, GET_ALL, AT_LEAST -> {}
        }
    }

    /** A zero byte encodes the number 0, an empty string and the type of an absent value. */
    private static void omitComponents(int count, RecordTemplate output) {
        output.getLiterals().writeFixed(0, count);
    }
}
