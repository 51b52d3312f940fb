package dev.untaint.runtime.handler;

import dev.untaint.api.CommandContext;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerDefinition;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.json.EmbeddedOutput;
import dev.untaint.json.InputJson;
import dev.untaint.json.JsonCodec;
import dev.untaint.json.JsonFailures;
import dev.untaint.json.StoredJson;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepResult;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Decodes a call's input, runs its handler, and turns the output or the exception into a step result. Thread-safe. */
final class HandlerInvoker {
    private record HandlerOutput(@Nullable Object value, boolean isResponse) implements StepResult.OutputValue {
        @Override
        public byte[] encodeInHashOrder() {
            return JsonCodec.encodeInHashOrder(value, isResponse);
        }

        @Override
        public byte[] encodeWithOrderMarks() {
            return JsonCodec.encodeWithOrderMarks(value, isResponse);
        }
    }

    private static final int MAX_MESSAGE_LENGTH = 2_000;
    private static final int MAX_CAUSE_DEPTH = 16;
    private static final StepResult ABORTED = createFailure(ErrorCode.UNAVAILABLE, "the call was aborted");

    /** The input does not fit the type that this version of the handler declares. */
    private static final class UnparsableInputException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnparsableInputException(String message) {
            super(message, null, false, false);
        }
    }

    private final BiConsumer<String, Throwable> onException;
    private final boolean isEmbedded;

    /** With {@code isEmbedded}, the caller of a root call gets an object instead of JSON. */
    HandlerInvoker(BiConsumer<String, Throwable> onException, boolean isEmbedded) {
        this.isEmbedded = isEmbedded;
        this.onException = onException;
    }

    static boolean hasClient(RequestInfo request) {
        return request.parentId() == Ids.NONE && request.rerun() == null;
    }

    StepResult invoke(
            HandlerDefinition<?, ?> definition,
            Invocation invocation,
            CallMemory.Account memory,
            CommandContext context) {
        boolean isClientCall =
                hasClient(invocation.request()) && invocation.callPath().isEmpty();
        try {
            Object output = runHandler(definition, invocation.input(), isClientCall, memory, context);
            byte[] json = isClientCall ? encodeResponse(output, definition) : JsonCodec.encodeOutput(output);
            if (!invocation.callPath().isEmpty()) {
                StoredJson.verifyCallValue(output, json, definition.ref().outputType());
            }
            memory.resize(json.length);
            return new StepResult.Return(json, new HandlerOutput(output, isClientCall));
        } catch (UnparsableInputException e) {
            PassedValues.reportRefusal();
            String message = String.valueOf(e.getMessage());
            return canAwaitDeployment(invocation.request(), invocation.callPath())
                    ? new StepResult.Defer(message)
                    : createFailure(ErrorCode.INVALID_REQUEST, message);
        } catch (UntaintException e) {
            return createFailure(e.code(), String.valueOf(e.getMessage()));
        } catch (CallAbortedError e) {
            return ABORTED;
        } catch (Exception | Error e) {
            if (isCausedByOutOfMemory(e)) {
                return StepResult.Defer.OUT_OF_MEMORY;
            }
            // The exception's own message may hold data that the client must not see.
            String description = "handler '%s' of service '%s' threw %s"
                    .formatted(
                            invocation.handler(),
                            definition.ref().service(),
                            e.getClass().getName());
            onException.accept(description, e);
            return createFailure(ErrorCode.HANDLER_FAILED, description);
        }
    }

    /**
     * A service has encoded the input of a child request's call, so another version may parse it. A client has encoded
     * that of a resubmitted root.
     */
    private static boolean canAwaitDeployment(RequestInfo request, String callPath) {
        return request.parentId() != Ids.NONE && !(request.isResubmitted() && callPath.isEmpty());
    }

    private static <I, O> @Nullable O runHandler(
            HandlerDefinition<I, O> definition,
            byte[] json,
            boolean isClientCall,
            CallMemory.Account memory,
            CommandContext context) {
        I input = decodeInput(json, definition.ref().inputType(), isClientCall, memory);
        return switch (definition) {
            case HandlerDefinition.Query<I, O> query -> query.handler().handle(context, input);
            case HandlerDefinition.Command<I, O> command -> command.handler().handle(context, input);
        };
    }

    /** Returns null only for {@code Void}. */
    @SuppressWarnings("NullAway")
    private static <I> I decodeInput(byte[] json, Class<I> type, boolean isClientCall, CallMemory.Account memory) {
        memory.reserve(json.length);
        try {
            I input = isClientCall ? InputJson.decode(json, type, memory::reserve) : JsonCodec.decode(json, type);
            if (input == null && type != Void.class) {
                throw new InvalidRequestException("invalid input: it must not be null");
            }
            return input;
        } catch (JacksonException e) {
            throw new UnparsableInputException(
                    isClientCall
                            ? "invalid JSON input" + JsonFailures.formatLocation(e) + ": " + e.getOriginalMessage()
                            : "invalid JSON input: " + JsonFailures.describeWithoutValue(e));
        }
    }

    private byte[] encodeResponse(@Nullable Object output, HandlerDefinition<?, ?> definition) {
        return isEmbedded
                ? EmbeddedOutput.encode(output, definition.ref().outputType())
                : JsonCodec.encodeResponse(output);
    }

    /** Libraries wrap it, such as a future that the handler joins. */
    private static boolean isCausedByOutOfMemory(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_DEPTH)
                .anyMatch(OutOfMemoryError.class::isInstance);
    }

    private static StepResult createFailure(ErrorCode code, String message) {
        return new StepResult.Fail(
                Outcomes.toOutcome(code), message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }
}
