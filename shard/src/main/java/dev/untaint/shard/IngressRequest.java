package dev.untaint.shard;

import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.StepException;
import dev.untaint.protocol.message.CallMessage;
import org.jspecify.annotations.Nullable;

/**
 * A client's request for a key of this shard's service.
 *
 * @param principal empty if there is none
 * @param inputDigest identifies the input in a repetition of the idempotency key; 0 if its bytes do
 * @param resent the cluster, not the client, repeats a request that may have started, so it never starts a new run
 * @param cause from a verified token; a query ignores it
 */
public record IngressRequest(
        String key,
        String handler,
        String principal,
        TraceId traceId,
        byte[] input,
        @Nullable String idempotencyKey,
        long inputDigest,
        boolean resent,
        @Nullable Cause cause) {
    private static final HandlerInfo UNKNOWN_HANDLER = new HandlerInfo(false, false, false);

    public IngressRequest(
            String key,
            String handler,
            String principal,
            TraceId traceId,
            byte[] input,
            @Nullable String idempotencyKey) {
        this(key, handler, principal, traceId, input, idempotencyKey, 0, false, null);
    }

    public IngressRequest(String key, String handler, String principal, TraceId traceId, byte[] input) {
        this(key, handler, principal, traceId, input, null);
    }

    /**
     * Returns the handler. Throws {@link StepException} if that is not public, or the request exceeds a limit. With an
     * idempotency key it returns {@link #UNKNOWN_HANDLER} instead, since another version may have run the command.
     */
    public HandlerInfo validate(String service, ServiceCode code, Limits limits) {
        limits.checkName("key", key);
        limits.checkName("handler name", handler);
        limits.checkInput("input", input);
        limits.checkName("principal", principal);
        if (principal.equals(RequestInfo.RECONCILER_PRINCIPAL) || principal.equals(RequestInfo.IMPORT_PRINCIPAL)) {
            throw new StepException(Outcome.INVALID_REQUEST, "the principal " + principal + " is reserved");
        }
        if (idempotencyKey != null) {
            checkIdempotencyKey(idempotencyKey, limits);
        }
        HandlerInfo info = findPublicHandler(code);
        if (!info.exposed() && idempotencyKey == null) {
            throw new StepException(Outcome.INVALID_REQUEST, describeUnknownHandler(service));
        }
        return info;
    }

    private HandlerInfo findPublicHandler(ServiceCode code) {
        HandlerInfo info = code.findHandler(handler);
        return info != null && info.exposed() ? info : UNKNOWN_HANDLER;
    }

    String describeUnknownHandler(String service) {
        return "service " + service + " has no public handler " + handler;
    }

    /** HTTP servers decode a header as ISO 8859-1, so each character of such a key stands for one byte. */
    private static void checkIdempotencyKey(String key, Limits limits) {
        if (key.isEmpty()) {
            throw new StepException(Outcome.INVALID_REQUEST, "Idempotency-Key must not be empty");
        }
        if (key.chars().anyMatch(unit -> unit > 0xFF)) {
            limits.checkName("Idempotency-Key", key);
        } else {
            limits.checkNameBytes("Idempotency-Key", key.length());
        }
    }

    public IngressRequest markResent() {
        return new IngressRequest(key, handler, principal, traceId, input, idempotencyKey, inputDigest, true, cause);
    }

    CallMessage.Forward createForward(long callId) {
        return new CallMessage.Forward(
                callId, key, handler, principal, traceId, input, idempotencyKey, inputDigest, resent, cause);
    }

    public boolean isKeyedCommand(ServiceCode code) {
        return idempotencyKey != null && !findPublicHandler(code).query();
    }

    /**
     * Returns the response of a process that cannot see the journal of the request's key. {@code outcome} promises that
     * the request has written nothing, which an earlier attempt with its idempotency key may have done.
     */
    public IngressResponse createRefusal(ServiceCode code, Outcome outcome, String reason) {
        return IngressResponse.createFailure(isKeyedCommand(code) ? Outcome.OUTCOME_UNKNOWN : outcome, reason);
    }
}
