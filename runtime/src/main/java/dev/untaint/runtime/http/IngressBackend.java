package dev.untaint.runtime.http;

import dev.untaint.metrics.MetricsPage;
import java.util.Optional;
import java.util.function.Consumer;

/** What the {@link Ingress} needs of its shard. Every method is called on the shard's event loop. */
public interface IngressBackend {
    /**
     * Runs a request, and calls {@code respond} exactly once on the event loop.
     *
     * @throws dev.untaint.api.UntaintException instead, if the request is not admitted
     */
    void submit(CallRequest request, Consumer<CallResponse> respond);

    /** Returns why the shard cannot serve requests now, or empty if it is ready. */
    Optional<String> findReadinessError();

    /** Returns how many handler invocations have started in this process. */
    long getCallCount();

    MetricsPage createMetricsPage();
}
