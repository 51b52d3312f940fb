package dev.untaint.runtime.handler;

import dev.untaint.api.ExternalService;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.json.JsonCodec;
import dev.untaint.json.StoredJson;
import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One call of an {@link ExternalService}. The handler sees only the recorded event, so it behaves the same when it is
 * resumed or replayed.
 */
final class ExternalCall<I, O> {
    private static final int MAX_RESPONSE_BYTES = 1 << 20;
    private static final int MAX_NAME_LENGTH = 256;
    private static final long MIN_RETRY_MILLIS = 500;
    private static final long MAX_RETRY_MILLIS = 60_000;
    private static final FailureLog FAILURES = new FailureLog();

    private final ExternalService<I, O> service;
    private final CallSteps thread;
    private final Executor loop;
    private final Invocation invocation;

    ExternalCall(ExternalService<I, O> service, CallSteps thread, Executor loop, Invocation invocation) {
        this.service = service;
        this.thread = thread;
        this.loop = loop;
        this.invocation = invocation;
    }

    /** It sends again after a crash has lost the response. A child request also does after an outage. */
    @SuppressWarnings("NullAway") // The result is null only if the client has returned null.
    O run(I request, CallMemory.Account memory) {
        byte[] body = PassedValues.encodeCallInput(thread.getStep(), request, service.requestType());
        if (body.length > ExternalRequest.MAX_BODY_BYTES || service.name().length() > MAX_NAME_LENGTH) {
            throw new InvalidRequestException(
                    "an external request exceeds %d bytes, or its service's name %d characters"
                            .formatted(ExternalRequest.MAX_BODY_BYTES, MAX_NAME_LENGTH));
        }
        for (long retryMillis = MIN_RETRY_MILLIS; ; retryMillis = Math.min(retryMillis * 9 / 8, MAX_RETRY_MILLIS)) {
            CallOutput response = awaitResponse(body);
            if (response.outcome() == Outcome.OK) {
                memory.reserve(response.body().length);
                return decodeResponse(response.body());
            } else if (!StepResult.Await.isRepeatedAfter(response.outcome(), invocation.request())) {
                throw new UntaintException(Outcomes.toErrorCode(response.outcome()), response.getMessage());
            } else if (response.outcome() == Outcome.UNAVAILABLE) {
                thread.suspend(new StepResult.Sleep(retryMillis));
            }
        }
    }

    private @Nullable O decodeResponse(byte[] json) {
        try {
            return JsonCodec.decode(json, service.responseType());
        } catch (JacksonException error) {
            if (invocation.resumable()) {
                thread.suspend(
                        new StepResult.Defer("this version cannot parse the recorded response of " + service.name()));
            }
            throw error;
        }
    }

    private CallOutput awaitResponse(byte[] body) {
        var response = new CompletableFuture<CallOutput>();
        var sender = new ClientThread(() -> response.complete(sendRequest(body)));
        Consumer<Consumer<CallOutput>> start = next -> {
            var _ = response.completeOnTimeout(
                            createFailure(Outcome.UNAVAILABLE, "a timeout"),
                            HttpExchange.TIMEOUT_MILLIS,
                            TimeUnit.MILLISECONDS)
                    .thenAcceptAsync(next, loop);
            sender.start();
        };
        try {
            return thread.suspend(new StepResult.Await(start, false, new ExternalRequest(service.name(), body)))
                    .getCallOutputs()
                    .getFirst();
        } finally {
            sender.interrupt();
        }
    }

    /**
     * The client gets a copy from the recorded JSON. A failure has no message of the client's, which may hold secrets.
     */
    @SuppressWarnings("NullAway") // The request is null only if the handler has passed null.
    private CallOutput sendRequest(byte[] body) {
        try {
            O response = service.client().send(JsonCodec.decode(body, service.requestType()));
            byte[] json = StoredJson.encodeCallInput(response, service.responseType());
            return json.length <= MAX_RESPONSE_BYTES
                    ? new CallOutput(Outcome.OK, json)
                    : createFailure(Outcome.HANDLER_FAILED, "a response of over " + MAX_RESPONSE_BYTES + " bytes");
        } catch (Exception | Error error) {
            FAILURES.record("external service " + service.name(), error);
            return createFailure(
                    HttpExchange.isCausedByOutage(error) ? Outcome.UNAVAILABLE : Outcome.HANDLER_FAILED,
                    error.getClass().getName());
        }
    }

    private CallOutput createFailure(Outcome outcome, String cause) {
        return CallOutput.createFailure(outcome, "external service " + service.name() + " failed with " + cause);
    }
}
