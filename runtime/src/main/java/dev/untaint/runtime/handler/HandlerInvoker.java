package dev.untaint.runtime.handler;

import dev.untaint.api.CommandContext;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.core.shard.Invocation;
import dev.untaint.core.shard.StepResult;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Decodes a call's input, runs its handler, and turns the output or the exception into a step result. Thread-safe. */
final class HandlerInvoker {
    private static final int MAX_MESSAGE_LENGTH = 2_000;
    private static final StepResult ABORTED = createFailure(ErrorCode.UNAVAILABLE, "the call was aborted");

    private final FailureLog failures = new FailureLog();

    StepResult invoke(HandlerDefinition<?, ?> definition, Invocation invocation, CommandContext context) {
        try {
            return new StepResult.Return(JsonCodec.encode(runHandler(definition, invocation.input(), context)));
        } catch (UntaintException e) {
            return createFailure(e.code(), String.valueOf(e.getMessage()));
        } catch (CallAbortedError e) {
            return ABORTED;
        } catch (Exception | Error e) {
            // The exception's own message may hold data that the client must not see.
            String description = "handler '%s' of service '%s' threw %s"
                    .formatted(
                            invocation.handler(),
                            definition.ref().service(),
                            e.getClass().getName());
            failures.record(description, e);
            return createFailure(ErrorCode.HANDLER_FAILED, description);
        }
    }

    private static <I, O> @Nullable O runHandler(
            HandlerDefinition<I, O> definition, byte[] json, CommandContext context) {
        I input = decodeInput(json, definition.ref().inputType());
        return switch (definition) {
            case HandlerDefinition.Query<I, O> query -> query.handler().handle(context, input);
            case HandlerDefinition.Command<I, O> command -> command.handler().handle(context, input);
        };
    }

    /** Returns null only for {@code Void}. */
    @SuppressWarnings("NullAway")
    private static <I> I decodeInput(byte[] json, Class<I> type) {
        try {
            I input = JsonCodec.decode(json, type);
            if (input == null && type != Void.class) {
                throw new InvalidRequestException("invalid input: it must not be null");
            }
            return input;
        } catch (JacksonException e) {
            String pointer = e.getPath().stream()
                    .map(member -> "/" + Objects.requireNonNullElse(member.getPropertyName(), member.getIndex()))
                    .collect(Collectors.joining());
            throw new InvalidRequestException(
                    "invalid JSON input" + (pointer.isEmpty() ? "" : " at " + pointer) + ": " + e.getOriginalMessage());
        }
    }

    private static StepResult createFailure(ErrorCode code, String message) {
        return new StepResult.Fail(
                Outcomes.toOutcome(code), message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }
}
