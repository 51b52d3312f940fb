package dev.untaint.core.shard;

import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.step.HandlerInfo;
import dev.untaint.core.step.Limits;
import dev.untaint.core.step.ServiceCode;
import dev.untaint.core.step.StepException;
import org.jspecify.annotations.Nullable;

/** A client's request for a key of this shard's service. {@code principal} is empty if there is none. */
public record IngressRequest(
        String key,
        String handler,
        String principal,
        TraceId traceId,
        byte[] input,
        @Nullable String idempotencyKey) {
    public IngressRequest(String key, String handler, String principal, TraceId traceId, byte[] input) {
        this(key, handler, principal, traceId, input, null);
    }

    /** Returns the handler. Throws {@link StepException} if that is not public, or the request exceeds a limit. */
    public HandlerInfo validate(String service, ServiceCode code, Limits limits) {
        limits.checkName("key", key);
        limits.checkName("handler name", handler);
        limits.checkInput("input", input);
        limits.checkName("principal", principal);
        if (principal.equals(RequestInfo.RECONCILER_PRINCIPAL)) {
            throw new StepException(Outcome.INVALID_REQUEST, "the principal " + principal + " is reserved");
        }
        if (idempotencyKey != null && limits.checkName("Idempotency-Key", idempotencyKey) == 0) {
            throw new StepException(Outcome.INVALID_REQUEST, "Idempotency-Key must not be empty");
        }
        HandlerInfo info = code.findHandler(handler);
        if (info == null || !info.exposed()) {
            throw new StepException(
                    Outcome.INVALID_REQUEST, "service " + service + " has no public handler " + handler);
        }
        return info;
    }
}
