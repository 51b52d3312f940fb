package dev.untaint.simulator.replay;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.oracle.replay.Action;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.Order;
import dev.untaint.oracle.replay.RecordedStep;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.oracle.replay.Request;
import dev.untaint.oracle.replay.Target;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Translates records into the oracle's own types, whose names are qualified where they collide with those of core. */
public final class RecordConverter {
    private RecordConverter() {}

    public static RecordedStep convertStep(String service, StreamRecord.Step step) {
        return convertStep(service, step, step.ops());
    }

    /** Converts {@code step} as if it had {@code ops}. */
    static RecordedStep convertStep(String service, StreamRecord.Step step, List<Op> ops) {
        StepDetails details = step.details();

        byte[] input = step.input() != null ? step.input() : details.calleeInput();
        Outcome outcome = details.callOutcome();
        List<List<Reply>> replies = details.suspensions().stream()
                .map(suspension -> suspension.replies().stream()
                        .map(reply -> convertReply(reply.outcome(), reply.body()))
                        .toList())
                .toList();
        return new RecordedStep(
                convertRequest(step.request()),
                step.callPath(),
                Target.of(service, step.key(), step.handler()),
                details.stepIndex(),
                new Order(step.epoch(), step.timestamp()),
                step.timeMillis(),
                input == null ? null : convertBytes(input),
                details.randomSeed() == 0 ? null : details.randomSeed(),
                details.incomplete() ? null : replies,
                ops.stream().map(RecordConverter::convertOp).toList(),
                outcome == null ? null : convertReply(outcome, details.output()));
    }

    public static Request convertRequest(RequestInfo request) {
        return new Request(
                request.id(),
                request.parentId(),
                request.principal(),
                request.traceId().toString());
    }

    public static Reply convertReply(Outcome outcome, byte @Nullable [] body) {
        Reply.Status status = switch (outcome) {
            case OK -> Reply.Status.OK;
            case INVALID_REQUEST -> Reply.Status.INVALID_REQUEST;
            case HANDLER_FAILED -> Reply.Status.HANDLER_FAILED;
            case REQUEST_UNDONE, OVERLOADED, UNAVAILABLE, PRINCIPAL_CONTAINED, OUTCOME_UNKNOWN ->
                Reply.Status.INTERRUPTED;
        };
        return new Reply(status, body == null ? null : convertBytes(body));
    }

    /** {@code pairing} must have an emit. */
    public static RepairResult.Emit convertEmit(String service, EffectPairing pairing) {
        EffectPairing.Emit emit = Objects.requireNonNull(pairing.emit());
        return new RepairResult.Emit(
                emit.request().id(),
                new Key(service, pairing.key()),
                pairing.type(),
                convertBytes(emit.payload()),
                pairing.kind().delayMillis());
    }

    public static Action.Send convertSend(Op.Send send) {
        return new Action.Send(
                send.childId(),
                Target.of(send.service(), send.key(), send.handler()),
                convertBytes(send.input()),
                send.delayMillis());
    }

    public static dev.untaint.oracle.Value.Bytes convertBytes(byte[] bytes) {
        return new dev.untaint.oracle.Value.Bytes(bytes);
    }

    public static dev.untaint.oracle.Value convertValue(Value value) {
        return switch (value) {
            case Value.Absent _ -> dev.untaint.oracle.Value.ABSENT;
            case Value.Int(long number) -> dev.untaint.oracle.Value.of(number);
            case Value.Bytes(byte[] bytes) -> convertBytes(bytes);
        };
    }

    public static Value restoreValue(dev.untaint.oracle.Value value) {
        return switch (value) {
            case dev.untaint.oracle.Value.Absent _ -> Value.ABSENT;
            case dev.untaint.oracle.Value.Int(long number) -> new Value.Int(number);
            case dev.untaint.oracle.Value.Bytes(byte[] bytes) -> new Value.Bytes(bytes);
        };
    }

    public static NavigableMap<String, Value> restoreFields(Map<String, dev.untaint.oracle.Value> fields) {
        NavigableMap<String, Value> restored = new TreeMap<>();
        fields.forEach((field, value) -> restored.put(field, restoreValue(value)));
        return restored;
    }

    /** A derived read loses its updates, so the result observes no more than {@code action}. */
    static Op restoreOp(Action action) {
        return switch (action) {
            case Action.Get get -> new Op.Get(get.field(), 0);
            case Action.DerivedRead read -> new Op.DerivedRead(read.field(), 0, List.of());
            case Action.GetAll _ -> new Op.GetAll();
            case Action.AtLeast guard -> new Op.AtLeast(guard.field(), guard.threshold(), false);
            case Action.Put put -> new Op.Put(put.field(), Value.ABSENT, restoreValue(put.value()));
            case Action.Add add -> new Op.Add(add.field(), Value.ABSENT, add.delta());
            case Action.Apply apply ->
                new Op.Apply(
                        apply.field(), Value.ABSENT, apply.operation(), restoreValue(apply.argument()), Value.ABSENT);
            case Action.Send(long id, Target(Key key, String handler), var input, long delayMillis) ->
                new Op.Send(id, key.service(), key.name(), handler, input.bytes(), delayMillis);
            case Action.Emit emit ->
                new Op.Emit(emit.effectId(), emit.type(), emit.payload().bytes(), emit.delayMillis());
        };
    }

    private static Action convertOp(Op op) {
        return switch (op) {
            case Op.Get get -> new Action.Get(get.field());
            case Op.DerivedRead read -> convertDerivedRead(read);
            case Op.GetAll _ -> new Action.GetAll();
            case Op.AtLeast guard -> new Action.AtLeast(guard.field(), guard.threshold());
            case Op.Put put -> new Action.Put(put.field(), convertValue(put.after()));
            case Op.Add add -> new Action.Add(add.field(), add.delta());
            case Op.Apply apply -> new Action.Apply(apply.field(), apply.operation(), convertValue(apply.argument()));
            case Op.Send send -> convertSend(send);
            case Op.Emit emit ->
                new Action.Emit(emit.effectId(), emit.type(), convertBytes(emit.payload()), emit.delayMillis());
        };
    }

    private static Action convertDerivedRead(Op.DerivedRead read) {
        return Action.DerivedRead.fromOp(new dev.untaint.oracle.Op.DerivedRead(
                read.field(),
                read.version(),
                read.updates().stream().map(RecordConverter::convertUpdate).toList()));
    }

    private static dev.untaint.oracle.Op.DiscardedUpdate convertUpdate(Op.DiscardedUpdate update) {
        Value readValue = update.readValue();
        return new dev.untaint.oracle.Op.DiscardedUpdate(
                update.operation(),
                convertValue(update.argument()),
                update.checks().stream()
                        .map(check ->
                                new dev.untaint.oracle.Op.AtLeast(check.field(), check.threshold(), check.result()))
                        .toList(),
                readValue == null ? null : convertValue(readValue));
    }
}
