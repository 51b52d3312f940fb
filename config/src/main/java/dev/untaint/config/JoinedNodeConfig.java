package dev.untaint.config;

import java.net.URI;
import java.nio.file.Path;

/** A process without a home shard, whose {@code nodeId} the metadata group has assigned. Only its own file lists it. */
public record JoinedNodeConfig(
        String name, String service, int nodeId, String host, int port, URI httpUrl, Path dataDirectory, Path pidFile)
        implements ServiceProcessConfig {
    @Override
    public int getNodeId() {
        return nodeId;
    }
}
