package dev.untaint.benchmarks.workload;

import dev.untaint.examples.tamberlo.Requests;

/**
 * A request to the gateway.
 *
 * @param user the gateway's key, and the principal
 */
public record UserRequest(RequestKind kind, String user, Requests.Request body) {
    /** Returns the number of synchronous calls, with the root. In a command, each of them records a step. */
    public int countCalls() {
        Requests.Envelope envelope = body.envelope();
        int listingCalls = body instanceof Requests.NewShop request
                ? 2 * request.shop().listings().size()
                : 0;
        return kind.getCallCount()
                + listingCalls
                + (envelope.checksTerms() ? 1 : 0)
                + envelope.tree().size()
                - 1;
    }

    /** Returns the number of calls on the longest path of the call tree. */
    public int getDepth() {
        return Math.max(kind.getDepth(), body.envelope().tree().depth());
    }
}
