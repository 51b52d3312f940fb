package dev.untaint.config;

import dev.untaint.model.id.NodeIds;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/**
 * One replica of a log group.
 *
 * @param replicationPort the first of two consecutive ports for the log group's replication
 * @param metadataPort the first of two consecutive ports for the metadata group's replication; 0 outside group 0
 * @param incarnation identifies the addition of the group, or is empty. Data of another one is set aside.
 */
public record LogNodeConfig(
        String name,
        int group,
        int replica,
        String host,
        int port,
        URI adminUrl,
        int replicationPort,
        int metadataPort,
        Path dataDirectory,
        Path pidFile,
        String incarnation)
        implements NodeConfig {
    /** Creates a node without an incarnation. */
    public LogNodeConfig(
            String name,
            int group,
            int replica,
            String host,
            int port,
            URI adminUrl,
            int replicationPort,
            int metadataPort,
            Path dataDirectory,
            Path pidFile) {
        this(name, group, replica, host, port, adminUrl, replicationPort, metadataPort, dataDirectory, pidFile, "");
    }

    public LogNodeConfig withIncarnation(String other) {
        return new LogNodeConfig(
                name,
                group,
                replica,
                host,
                port,
                adminUrl,
                replicationPort,
                metadataPort,
                dataDirectory,
                pidFile,
                other);
    }

    public boolean runsMetadataGroup() {
        return group == NodeIds.METADATA_GROUP;
    }

    @Override
    public int getNodeId() {
        return NodeIds.ofLogNode(group, replica);
    }

    @Override
    public URI getBaseUrl() {
        return adminUrl;
    }

    @Override
    public List<Integer> getPorts() {
        return runsMetadataGroup()
                ? List.of(
                        port, adminUrl.getPort(), replicationPort, replicationPort + 1, metadataPort, metadataPort + 1)
                : List.of(port, adminUrl.getPort(), replicationPort, replicationPort + 1);
    }
}
