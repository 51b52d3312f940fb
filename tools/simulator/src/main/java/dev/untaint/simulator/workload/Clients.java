package dev.untaint.simulator.workload;

import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.CallOutput;
import dev.untaint.shard.IngressRequest;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Submits requests to shards, and keeps every request with its response. */
public final class Clients {
    private final EventQueue events;
    private final CallRegistry registry;
    private final List<ClientRequest> requests = new ArrayList<>();
    private int scheduledCount;

    public Clients(EventQueue events, CallRegistry registry) {
        this.events = events;
        this.registry = registry;
    }

    /** {@code server} is a process of any shard of the program's service. */
    public ClientRequest submit(ShardNode.Instance server, String principal, Program program) {
        return submit(server, principal, program, null);
    }

    /** Each attempt with one {@code idempotencyKey} is a request of its own, with its own trace id. */
    public ClientRequest submit(
            ShardNode.Instance server, String principal, Program program, @Nullable String idempotencyKey) {
        return submit(server, principal, program, idempotencyKey, null);
    }

    /** Submits a request that names {@code cause}. */
    public ClientRequest submit(
            ShardNode.Instance server,
            String principal,
            Program program,
            @Nullable String idempotencyKey,
            @Nullable Cause cause) {
        TraceId traceId = new TraceId(1, requests.size());
        ClientRequest request = new ClientRequest(
                program, principal, traceId, idempotencyKey, cause, server.process(), events.createTimestamp());
        requests.add(request);
        events.log(() -> principal + " submits " + request + (cause == null ? "" : " with " + cause) + ": "
                + program.instructions());
        byte[] input = registry.encode(program, 0);
        var ingress = new IngressRequest(
                program.target().key(),
                program.getHandler(),
                principal,
                traceId,
                input,
                idempotencyKey,
                0,
                false,
                cause);
        server.process()
                .executeAfter(
                        0,
                        () -> server.host().submit(ingress, response -> {
                            CallOutput output = response.output();
                            List<ExecutedStep> steps = output.outcome() == Outcome.OK
                                    ? registry.listAcknowledgedSteps(response)
                                    : List.of();
                            request.complete(response, steps, events);
                            events.log(() -> "response to " + request);
                        }));
        return request;
    }

    /** Runs {@code repetition} later. Until then, the run has not converged. */
    void scheduleRepetition(long delayMicros, Runnable repetition) {
        scheduledCount++;
        events.schedule(delayMicros, () -> {
            scheduledCount--;
            repetition.run();
        });
    }

    public boolean hasScheduledRepetitions() {
        return scheduledCount > 0;
    }

    public List<ClientRequest> getRequests() {
        return requests;
    }
}
