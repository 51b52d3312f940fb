package dev.untaint.config;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** One node of the cluster file. The JSON member {@code role} selects the subtype. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "role")
@JsonSubTypes({
    @JsonSubTypes.Type(value = LogNodeConfig.class, name = "log"),
    @JsonSubTypes.Type(value = SpareNodeConfig.class, name = "spare"),
    @JsonSubTypes.Type(value = JoinedNodeConfig.class, name = "joined"),
    @JsonSubTypes.Type(value = ServiceNodeConfig.class, name = "service")
})
public sealed interface NodeConfig permits LogNodeConfig, SpareNodeConfig, ServiceProcessConfig {
    /** Throws {@link InvalidConfigException} unless a node may have {@code name}. */
    static void requireValidName(String name) {
        InvalidConfigException.require(
                NodeValidator.NAME.matcher(name).matches(), "node name '%s' must match %s", name, NodeValidator.NAME);
    }

    String name();

    /** The address that the node's peers connect to. See {@link Settings#getBindHost} for the one that it binds. */
    String host();

    /** The port for node-to-node messages. */
    int port();

    /** Holds all of the node's state and none of its configuration. */
    Path dataDirectory();

    Path pidFile();

    /** Returns the id that addresses this node in messages: see {@link dev.untaint.model.id.NodeIds}. */
    int getNodeId();

    /** Returns the base URL of the node's HTTP server: the ingress of a shard, or the admin API of a log node. */
    URI getBaseUrl();

    /** Returns every port that the node listens on. */
    List<Integer> getPorts();

    /** Returns the resolved address for node-to-node messages. */
    default InetSocketAddress getAddress() {
        return new InetSocketAddress(host(), port());
    }

    /** Returns the resolved address of the node's HTTP server. */
    default InetSocketAddress getHttpAddress() {
        return new InetSocketAddress(host(), getBaseUrl().getPort());
    }

    /**
     * Creates {@link #dataDirectory} with mode 700, because it holds the services' keys and values unencrypted. An
     * existing directory keeps its mode. Parents get the default mode, since nodes of other users may share them.
     */
    default void createDataDirectory() {
        // RocksDB gets paths in JNI's modified UTF-8, which names another file for such a character.
        InvalidConfigException.require(
                dataDirectory().toAbsolutePath().toString().codePoints().allMatch(Character::isBmpCodePoint),
                "data_directory %s has a character above U+FFFF, which RocksDB does not support",
                dataDirectory());
        try {
            Files.createDirectories(dataDirectory().resolveSibling(""));
            Files.createDirectories(
                    dataDirectory(),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create data_directory " + dataDirectory() + ": " + e, e);
        }
        try {
            dataDirectory()
                    .getFileSystem()
                    .provider()
                    .checkAccess(dataDirectory(), AccessMode.WRITE, AccessMode.EXECUTE);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "data_directory %s is not writable by user %s: %s"
                            .formatted(dataDirectory(), System.getProperty("user.name"), e),
                    e);
        }
    }

    default boolean isLogNodeOrSpare() {
        return this instanceof LogNodeConfig || this instanceof SpareNodeConfig;
    }

    default boolean isOnLoopback() {
        return NodeValidator.LOOPBACK.matcher(host()).matches();
    }
}
