package dev.untaint.simulator.replay;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import dev.untaint.oracle.replay.Action;
import dev.untaint.oracle.replay.Handler;
import dev.untaint.oracle.replay.MissingCodeException;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.oracle.replay.StepAccess;
import dev.untaint.oracle.replay.StepEnd;
import dev.untaint.oracle.replay.Target;
import dev.untaint.simulator.workload.Instruction;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs service code on the oracle's state. {@code execution} must end each step before its resume returns. */
public record ExecutionHandler(Execution execution) implements Handler {
    @Override
    public StepEnd runStep(StepAccess step) {
        Context context = new Context(step);
        execution.resume(context);
        return switch (context.result) {
            case StepResult.Return end -> RecordConverter.convertReply(Outcome.OK, end.output());
            case StepResult.Fail(Outcome outcome, String message) ->
                RecordConverter.convertReply(outcome, message.getBytes(StandardCharsets.UTF_8));
            case StepResult.Sleep(long millis) -> new StepEnd.Sleep(millis);
            case StepResult.Call(List<CallTarget> targets) ->
                new StepEnd.Wait(targets.stream()
                        .map(target -> new StepEnd.OutgoingCall(
                                Target.of(target.service(), target.key(), target.handler()),
                                RecordConverter.convertBytes(target.input())))
                        .toList());
            case null, default ->
                throw new IllegalStateException("the oracle cannot end a step with " + context.result);
        };
    }

    @Override
    public void close() {
        execution.abort();
    }

    private static final class Context implements StepContext {
        private final StepAccess step;
        private @Nullable StepResult result;

        Context(StepAccess step) {
            this.step = step;
        }

        @Override
        public List<CallOutput> getCallOutputs() {
            return step.getReplies().stream()
                    .map(reply -> new CallOutput(
                            reply.status() == Reply.Status.INTERRUPTED
                                    ? Outcome.UNAVAILABLE
                                    : Outcome.valueOf(reply.status().name()),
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
            return RecordConverter.restoreValue(step.get(field));
        }

        @Override
        public NavigableMap<String, Value> getAll() {
            return RecordConverter.restoreFields(step.getAll());
        }

        @Override
        public boolean atLeast(String field, long threshold) {
            return step.atLeast(field, threshold);
        }

        @Override
        public void put(String field, Value value) {
            step.write(new Action.Put(field, RecordConverter.convertValue(value)));
        }

        @Override
        public void add(String field, long delta) {
            step.write(new Action.Add(field, delta));
        }

        @Override
        public void apply(String field, String operation, Value argument) {
            step.write(new Action.Apply(field, operation, RecordConverter.convertValue(argument)));
        }

        @Override
        public long send(String service, String key, String handler, byte[] input, long delayMillis) {
            return step.send(Target.of(service, key, handler), RecordConverter.convertBytes(input), delayMillis);
        }

        @Override
        public long emit(String type, byte[] payload, long delayMillis) {
            if (type.equals(Instruction.EmitRemovedType.TYPE)) {
                throw new MissingCodeException("the service has no effect type " + type);
            }
            return step.emit(type, RecordConverter.convertBytes(payload), delayMillis);
        }

        @Override
        public void end(StepResult stepResult) {
            result = stepResult;
        }
    }
}
