package dev.untaint.config;

import dev.untaint.model.id.NodeIds;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** A log node that holds nothing until it replaces a replica of any group. Its members are those of a log node. */
public record SpareNodeConfig(
        String name,
        String host,
        int port,
        URI adminUrl,
        int replicationPort,
        int metadataPort,
        Path dataDirectory,
        Path pidFile)
        implements NodeConfig {
    /** Returns this node in the position of {@code replaced}. */
    LogNodeConfig toLogNode(LogNodeConfig replaced) {
        return new LogNodeConfig(
                name,
                replaced.group(),
                replaced.replica(),
                host,
                port,
                adminUrl,
                replicationPort,
                replaced.runsMetadataGroup() ? metadataPort : 0,
                dataDirectory,
                pidFile);
    }

    /** Returns an id that addresses no node. */
    @Override
    public int getNodeId() {
        return NodeIds.FIRST_JOINED_NODE + NodeIds.JOINED_NODE_ID_COUNT;
    }

    @Override
    public URI getBaseUrl() {
        return adminUrl;
    }

    @Override
    public List<Integer> getPorts() {
        return List.of(port, adminUrl.getPort(), replicationPort, replicationPort + 1, metadataPort, metadataPort + 1);
    }
}
