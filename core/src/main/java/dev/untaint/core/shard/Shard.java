package dev.untaint.core.shard;

import dev.untaint.core.cluster.Environment;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.message.Message;
import dev.untaint.core.store.Store;
import java.util.function.Consumer;

/** The state machine of a service shard. Every method and callback runs on the owner thread. */
public final class Shard {
    public Shard(ShardInfo info, Topology topology, ShardOptions options, Environment environment, Store store, ServiceCode code) {}

    /** Starts to open the stream. */
    public void start() {}

    public void onMessage(int senderNodeId, Message message) {}

    /** Reports that messages to or from {@code nodeId} may have been lost. */
    public void onDisconnect(int nodeId) {}

    /** Runs or forwards a client's request. {@code onResponse} is called once, possibly before this returns. */
    public void submit(IngressRequest request, Consumer<IngressResponse> onResponse) {
        throw new UnsupportedOperationException();
    }

    /** Returns whether the shard has recovered, knows the repair state and holds a lease. */
    public boolean isServing() {
        return false;
    }

    /** Finishes the running calls, releases the stream and stops using the store; all within a bounded time. */
    public void stop(Runnable onStopped) {
        throw new UnsupportedOperationException();
    }

    public ShardMetrics getMetrics() {
        throw new UnsupportedOperationException();
    }
}
