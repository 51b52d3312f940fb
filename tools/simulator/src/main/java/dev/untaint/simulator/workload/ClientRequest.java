package dev.untaint.simulator.workload;

import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.TraceId;
import dev.untaint.shard.IngressResponse;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request as its client saw it. */
public final class ClientRequest {
    private final Program program;
    private final String principal;
    private final TraceId traceId;
    private final @Nullable String idempotencyKey;
    private final @Nullable Cause cause;
    private final SimulatedProcess server;
    private final long startTimestamp;
    private @Nullable IngressResponse response;
    private List<ExecutedStep> steps = List.of();
    private long endTimestamp = DurableState.NEVER;
    private long endMillis;

    ClientRequest(
            Program program,
            String principal,
            TraceId traceId,
            @Nullable String idempotencyKey,
            @Nullable Cause cause,
            SimulatedProcess server,
            long startTimestamp) {
        this.cause = cause;
        this.program = program;
        this.principal = principal;
        this.traceId = traceId;
        this.idempotencyKey = idempotencyKey;
        this.server = server;
        this.startTimestamp = startTimestamp;
    }

    void complete(IngressResponse received, List<ExecutedStep> reportedSteps, EventQueue events) {
        if (response != null) {
            throw new IllegalStateException("a second response " + received + " to " + this);
        }
        response = received;
        steps = reportedSteps;
        endTimestamp = events.createTimestamp();
        endMillis = events.getMillis();
    }

    public Program getProgram() {
        return program;
    }

    public String getPrincipal() {
        return principal;
    }

    public long getEndMillis() {
        return endMillis;
    }

    public @Nullable String getIdempotencyKey() {
        return idempotencyKey;
    }

    public @Nullable Cause getCause() {
        return cause;
    }

    public TraceId getTraceId() {
        return traceId;
    }

    /** Returns whether the client still waits: it has no response, and its server has not crashed. */
    public boolean isPending() {
        return response == null && !server.isCrashed();
    }

    public boolean isAcknowledged() {
        return response != null && response.output().outcome() == Outcome.OK;
    }

    public boolean isUndone() {
        return response != null && response.output().outcome() == Outcome.REQUEST_UNDONE;
    }

    /** Returns whether the response promises that the request writes, sends and emits nothing. */
    public boolean isRefused() {
        return response != null
                && switch (response.output().outcome()) {
                    case OVERLOADED, UNAVAILABLE, PRINCIPAL_CONTAINED -> true;
                    default -> false;
                };
    }

    /** The request must have been answered. */
    public IngressResponse getResponse() {
        return Objects.requireNonNull(response, "the request has no response");
    }

    /** Returns the steps that an acknowledgement reports. */
    public List<ExecutedStep> getSteps() {
        return steps;
    }

    public long getStartTimestamp() {
        return startTimestamp;
    }

    public long getEndTimestamp() {
        return endTimestamp;
    }

    @Override
    public String toString() {
        String request = (program.isQuery() ? "query " : "command ") + traceId.low() + " on " + program.target();
        if (response == null) {
            return request;
        }
        String outcome = isAcknowledged()
                ? "OK"
                : response.output().outcome() + " " + response.output().getMessage();
        return request + " (id " + response.requestId() + ", " + outcome + ", epoch " + response.epoch()
                + (response.underRepair() ? ", under repair)" : ")");
    }
}
