package dev.untaint.analysis.replay;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Value.Bytes;
import dev.untaint.oracle.replay.Action;
import dev.untaint.oracle.replay.Application;
import dev.untaint.oracle.replay.CallSite;
import dev.untaint.oracle.replay.Handler;
import dev.untaint.oracle.replay.Order;
import dev.untaint.oracle.replay.RecordedStep;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.oracle.replay.Request;
import dev.untaint.oracle.replay.StepAccess;
import dev.untaint.oracle.replay.StepEnd;
import dev.untaint.oracle.replay.Target;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Presents {@link TestCode} and step records to the oracle, which has types of its own. */
record OracleCode(TestCode code) implements Application, OperationEvaluator {
    static RecordedStep convert(String service, StreamRecord.Step step) {
        StepDetails details = step.details();
        byte[] input = step.input() != null ? step.input() : details.calleeInput();
        return new RecordedStep(
                new Request(
                        step.request().id(),
                        step.request().parentId(),
                        step.request().principal(),
                        ""),
                step.callPath(),
                Target.of(service, step.key(), step.handler()),
                details.stepIndex(),
                new Order(step.epoch(), step.timestamp()),
                step.timeMillis(),
                input == null ? null : new Bytes(input),
                details.randomSeed() == 0 ? null : details.randomSeed(),
                details.suspensions().stream()
                        .map(wait -> wait.replies().stream()
                                .map(reply -> convert(reply.outcome(), reply.body()))
                                .toList())
                        .toList(),
                step.ops().stream().map(OracleCode::convert).toList(),
                details.callOutcome() == null ? null : convert(details.callOutcome(), details.output()));
    }

    private static Reply convert(Outcome outcome, byte @Nullable [] body) {
        return new Reply(Reply.Status.valueOf(outcome.name()), body == null ? null : new Bytes(body));
    }

    private static Action convert(Op op) {
        return switch (op) {
            case Op.Get get -> new Action.Get(get.field());
            case Op.GetAll _ -> new Action.GetAll();
            case Op.DerivedRead read -> convert(read);
            case Op.AtLeast check -> new Action.AtLeast(check.field(), check.threshold());
            case Op.Put put -> new Action.Put(put.field(), convert(put.after()));
            case Op.Add add -> new Action.Add(add.field(), add.delta());
            case Op.Apply apply -> new Action.Apply(apply.field(), apply.operation(), convert(apply.argument()));
            case Op.Send send ->
                new Action.Send(
                        send.childId(),
                        Target.of(send.service(), send.key(), send.handler()),
                        new Bytes(send.input()),
                        send.delayMillis());
            case Op.Emit emit ->
                new Action.Emit(emit.effectId(), emit.type(), new Bytes(emit.payload()), emit.delayMillis());
        };
    }

    private static Action convert(Op.DerivedRead read) {
        List<Action.FieldAction> actions = new ArrayList<>();
        for (Op.DiscardedUpdate update : read.updates()) {
            String operation = update.operation();
            actions.add(
                    operation == null
                            ? new Action.Add(read.field(), ((Value.Int) update.argument()).value())
                            : new Action.Apply(read.field(), operation, convert(update.argument())));
            update.checks().forEach(check -> actions.add(new Action.AtLeast(read.field(), check.threshold())));
            if (update.readValue() != null) {
                actions.add(new Action.Get(read.field()));
            }
        }
        return new Action.DerivedRead(read.field(), actions);
    }

    static dev.untaint.oracle.Value convert(Value value) {
        return switch (value) {
            case Value.Absent _ -> dev.untaint.oracle.Value.ABSENT;
            case Value.Int(long number) -> dev.untaint.oracle.Value.of(number);
            case Value.Bytes(byte[] bytes) -> new Bytes(bytes);
        };
    }

    private static Value convertBack(dev.untaint.oracle.Value value) {
        return switch (value) {
            case dev.untaint.oracle.Value.Absent _ -> Value.ABSENT;
            case dev.untaint.oracle.Value.Int(long number) -> new Value.Int(number);
            case Bytes(byte[] bytes) -> new Value.Bytes(bytes);
        };
    }

    @Override
    public dev.untaint.oracle.Value evaluate(
            String service, String operation, dev.untaint.oracle.Value current, dev.untaint.oracle.Value argument) {
        return convert(code.applyOperation(operation, convertBack(current), convertBack(argument)));
    }

    @Override
    public boolean isReplayable(Target root) {
        return Objects.requireNonNull(code.findHandler(root.handler())).resubmittable();
    }

    @Override
    public Handler createHandler(CallSite call, Bytes input) {
        Request request = call.request();
        TestCode.Steps steps = code.createSteps(new Invocation(
                new RequestInfo(request.id(), request.senderId(), request.principal(), TraceId.NONE),
                getPath(call),
                call.target().key().name(),
                call.target().handler(),
                input.bytes(),
                Objects.requireNonNullElse(call.originalSeed(), Digests.deriveSeed(request.id(), getPath(call)))));
        return step -> switch (steps.runStep(new Context(step))) {
            case StepResult.Return end -> convert(Outcome.OK, end.output());
            case StepResult.Fail(Outcome outcome, String message) ->
                convert(outcome, message.getBytes(StandardCharsets.UTF_8));
            case StepResult.Call(List<CallTarget> targets) ->
                new StepEnd.Wait(targets.stream()
                        .map(target -> new StepEnd.OutgoingCall(
                                Target.of(target.service(), target.key(), target.handler()), new Bytes(target.input())))
                        .toList());
            case StepResult.Sleep(long millis) -> new StepEnd.Sleep(millis);
            default -> new StepEnd.Sleep(0);
        };
    }

    private static String getPath(CallSite call) {
        if (call.caller() == null) {
            return "";
        }
        Target target = call.target();
        return call.originalPath() != null
                ? call.originalPath()
                : DerivedIds.createCalleePath(
                        getPath(Objects.requireNonNull(call.caller())),
                        DerivedIds.deriveCalleeId(
                                target.key().service(), target.key().name(), target.handler(), call.occurrence()));
    }

    @Override
    public long deriveChildId(CallSite call, Target target, long delayMillis, int occurrence) {
        return DerivedIds.deriveChildId(
                call.request().id(),
                getPath(call),
                target.key().service(),
                target.key().name(),
                target.handler(),
                delayMillis,
                occurrence);
    }

    @Override
    public long deriveWakeTimestamp(long predecessor, long durationMillis, long requestId) {
        return Timestamps.deriveWakeup(predecessor, durationMillis, requestId);
    }

    @Override
    public long deriveReplacementId(long abortedId) {
        return DerivedIds.deriveReplacementId(abortedId);
    }

    @Override
    public long deriveEffectId(CallSite call, String type, int occurrence) {
        return DerivedIds.deriveEffectId(call.request().id(), getPath(call), type, occurrence);
    }

    private record Context(StepAccess step) implements StepContext {
        @Override
        public List<CallOutput> getCallOutputs() {
            return step.getReplies().stream()
                    .map(reply -> new CallOutput(
                            Outcome.valueOf(reply.status().name()),
                            Objects.requireNonNull(reply.body()).bytes()))
                    .toList();
        }

        @Override
        public boolean needsConfirmations() {
            return false;
        }

        @Override
        public long getTimeMillis() {
            return step.getTimeMillis();
        }

        @Override
        public Value get(String field) {
            return convertBack(step.get(field));
        }

        @Override
        public NavigableMap<String, Value> getAll() {
            NavigableMap<String, Value> values = new TreeMap<>();
            step.getAll().forEach((field, value) -> values.put(field, convertBack(value)));
            return values;
        }

        @Override
        public boolean atLeast(String field, long threshold) {
            return step.atLeast(field, threshold);
        }

        @Override
        public void put(String field, Value value) {
            step.write(new Action.Put(field, convert(value)));
        }

        @Override
        public void add(String field, long delta) {
            step.write(new Action.Add(field, delta));
        }

        @Override
        public void apply(String field, String operation, Value argument) {
            step.write(new Action.Apply(field, operation, convert(argument)));
        }

        @Override
        public long send(String service, String key, String handler, byte[] input, long delayMillis) {
            return step.send(Target.of(service, key, handler), new Bytes(input), delayMillis);
        }

        @Override
        public long emit(String type, byte[] payload, long delayMillis) {
            return step.emit(type, new Bytes(payload), delayMillis);
        }

        @Override
        public void end(StepResult result) {
            throw new UnsupportedOperationException("the steps of TestCode return their result");
        }
    }
}
