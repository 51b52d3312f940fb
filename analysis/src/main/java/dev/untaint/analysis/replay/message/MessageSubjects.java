package dev.untaint.analysis.replay.message;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.DerivedIds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Defines which messages of one sender replace each other, and what undoes each. A sequence of messages has the effect
 * of the last one about each subject, except that obstacles are counted.
 */
public final class MessageSubjects {
    private enum Kind {
        BINDING,
        REPORT,
        CHILD_BINDING,
        CHILD_REPORT,
        SENT,
        EMIT,
        OBSTACLE,
        CONTENT
    }

    private MessageSubjects() {}

    /** A message that no other replaces is its own subject. */
    public static byte[] getSubject(EngineMessage message) {
        return switch (message) {
            case EngineMessage.Bind bind -> getBindingSubject(bind.to());
            case EngineMessage.Unbind unbind -> getBindingSubject(unbind.to());
            case EngineMessage.Report report -> encodeSubject(Kind.REPORT, report.to(), report.calleeId());
            case EngineMessage.BindChild bind -> encodeSubject(Kind.CHILD_BINDING, bind.to(), 0);
            case EngineMessage.UnbindChild unbind -> encodeSubject(Kind.CHILD_BINDING, unbind.to(), 0);
            case EngineMessage.ChildReport report -> encodeSubject(Kind.CHILD_REPORT, report.to(), report.requestId());
            case EngineMessage.Sent sent -> encodeSubject(Kind.SENT, sent.requestId(), "", 0);
            case EngineMessage.SentWithdrawal sent -> encodeSubject(Kind.SENT, sent.requestId(), "", 0);
            case EngineMessage.EmitChanged emit ->
                encodeSubject(Kind.EMIT, emit.requestId(), emit.path(), emit.emitId());
            case EngineMessage.Obstacle obstacle ->
                encodeSubject(
                        Kind.OBSTACLE,
                        obstacle.requestId(),
                        "",
                        obstacle.reason().ordinal());
            case EngineMessage.Register _,
                    EngineMessage.RegisterChild _,
                    EngineMessage.Activate _,
                    EngineMessage.Load _,
                    EngineMessage.FindCaller _,
                    EngineMessage.HistoryExtended _,
                    EngineMessage.WindowLimit _,
                    EngineMessage.StartTimes _,
                    EngineMessage.LastStop _,
                    EngineMessage.Join _,
                    EngineMessage.Sleeping _,
                    EngineMessage.Unreproduced _,
                    EngineMessage.Found _,
                    EngineMessage.LoadSender _ -> {
                ByteWriter writer = new ByteWriter();
                writer.writeByte(Kind.CONTENT.ordinal());
                EngineMessage.CODEC.write(writer, message);
                yield writer.toByteArray();
            }
        };
    }

    /** Returns whether a later message can replace one about {@code subject}. */
    public static boolean isReplaceable(byte[] subject) {
        return subject[0] != Kind.CONTENT.ordinal();
    }

    public static byte[] getBindingSubject(CallAddress callee) {
        return encodeSubject(Kind.BINDING, callee, 0);
    }

    /** Returns the subject of the reports that answer {@code message}, or null unless that is a binding. */
    public static byte @Nullable [] findReportSubject(EngineMessage message) {
        return switch (message) {
            case EngineMessage.Bind(CallAddress to, var _, CallBinding binding) ->
                encodeSubject(Kind.REPORT, binding.caller(), DerivedIds.parseCalleeId(to.path()));
            case EngineMessage.BindChild(CallAddress to, var _, SendBinding sent) ->
                sent == null
                        ? null
                        : encodeSubject(Kind.CHILD_REPORT, sent.binding().sender(), to.requestId());
            default -> null;
        };
    }

    /** Returns the one message with the effect of both. A call keeps the origin of the binding that has created it. */
    public static EngineMessage merge(EngineMessage previous, EngineMessage next) {
        if (previous instanceof EngineMessage.Bind first && next instanceof EngineMessage.Bind last) {
            return new EngineMessage.Bind(last.to(), mergeOrigins(first.origin(), last.origin()), last.binding());
        } else if (previous instanceof EngineMessage.BindChild first && next instanceof EngineMessage.BindChild last) {
            return new EngineMessage.BindChild(last.to(), mergeOrigins(first.origin(), last.origin()), last.binding());
        }
        return next;
    }

    /**
     * Returns the message that leaves its receiver as if it had not got {@code message}, or null if none is needed. A
     * report needs none, since the callee answers the binding that its engine has got from the caller's log.
     */
    public static @Nullable EngineMessage findWithdrawal(EngineMessage message) {
        return switch (message) {
            case EngineMessage.Bind bind -> new EngineMessage.Unbind(bind.to());
            case EngineMessage.BindChild bind -> new EngineMessage.UnbindChild(bind.to());
            case EngineMessage.ChildReport report
            when report.held() ->
                new EngineMessage.ChildReport(report.to(), report.childId(), report.requestId(), false);
            case EngineMessage.Sent sent -> new EngineMessage.SentWithdrawal(sent.requestId());
            case EngineMessage.EmitChanged emit
            when !emit.orders().isEmpty() ->
                new EngineMessage.EmitChanged(emit.requestId(), emit.path(), emit.emitId(), List.of());
            case EngineMessage.Obstacle obstacle ->
                new EngineMessage.Obstacle(obstacle.requestId(), obstacle.reason(), false);
            default -> null;
        };
    }

    private static CallOrigin mergeOrigins(CallOrigin first, CallOrigin last) {
        return new CallOrigin(
                first.request(), first.handler(), first.keyedRun(), Math.min(first.firstEpoch(), last.firstEpoch()));
    }

    private static byte[] encodeSubject(Kind kind, CallAddress call, long id) {
        ByteWriter writer = startSubject(kind, call.requestId(), call.path(), id);
        writer.writeString(call.service());
        writer.writeString(call.key());
        return writer.toByteArray();
    }

    private static byte[] encodeSubject(Kind kind, long requestId, String path, long id) {
        return startSubject(kind, requestId, path, id).toByteArray();
    }

    private static ByteWriter startSubject(Kind kind, long requestId, String path, long id) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(kind.ordinal());
        writer.writeUnsigned(requestId);
        writer.writeString(path);
        writer.writeUnsigned(id);
        return writer;
    }
}
