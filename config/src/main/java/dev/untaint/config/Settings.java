package dev.untaint.config;

import static dev.untaint.config.InvalidConfigException.require;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/**
 * The cluster-wide settings. A member that the cluster file omits has the value in {@link #DEFAULTS}.
 *
 * @param retentionSeconds how long history is kept, and so how far back a repair can reach
 * @param trackingEnabled false omits dependency records, so nothing can be undone; only for measuring their cost
 * @param maxClosureRequests a repair whose closure exceeds this many requests is refused
 * @param maxKeyBytes the limit for a key, and for a field name
 * @param allowInsecureNetwork permits unauthenticated plain-text listeners on hosts other than loopback
 * @param tlsEnabled every listener uses TLS, and nodes authenticate each other
 * @param tlsDirectory holds the certificates; a relative path starts in the directory of the admin token file
 * @param trustedGateways with TLS, the names of the certificates whose holders may set a call's principal
 * @param exposeDevelopmentHandlers with TLS, makes the handlers reachable that are public only in development
 * @param unixSocketsEnabled nodes with the same host exchange messages over Unix domain sockets, and shards without
 *     TLS over shared memory, which saves about a quarter of their CPU (journal/shared-memory.md). It is off because
 *     firewalls, proxies and packet captures do not see that traffic. Turn it on where many nodes share a host.
 * @param replicaReplacementSeconds how long a log node must be unreachable before a spare replaces it
 * @param abandonOldResubmission opens data in which release 0.2.0 or an earlier one has left a resubmission unfinished
 * @param bindHost the address on which every node listens; empty for each node's own host
 */
public record Settings(
        long retentionSeconds,
        boolean trackingEnabled,
        long maxClosureRequests,
        int maxKeyBytes,
        int maxValueBytes,
        int maxRequestBodyBytes,
        int maxFieldsPerKey,
        int maxCallsPerRequest,
        int maxCallDepth,
        boolean allowInsecureNetwork,
        boolean tlsEnabled,
        String tlsDirectory,
        List<String> trustedGateways,
        boolean exposeDevelopmentHandlers,
        boolean unixSocketsEnabled,
        long replicaReplacementSeconds,
        boolean abandonOldResubmission,
        String bindHost) {
    public static final Settings DEFAULTS = new Settings(
            Duration.ofDays(30).toSeconds(),
            true,
            100_000_000,
            1 << 10,
            1 << 20,
            8 << 20,
            100_000,
            10_000,
            64,
            false,
            false,
            "tls",
            List.of(),
            false,
            false,
            Duration.ofMinutes(5).toSeconds(),
            false,
            "");

    public Settings {
        requirePositive("retention_seconds", retentionSeconds);
        requirePositive("max_closure_requests", maxClosureRequests);
        requirePositive("max_key_bytes", maxKeyBytes);
        requirePositive("max_value_bytes", maxValueBytes);
        requirePositive("max_request_body_bytes", maxRequestBodyBytes);
        requirePositive("max_fields_per_key", maxFieldsPerKey);
        requirePositive("max_calls_per_request", maxCallsPerRequest);
        requirePositive("max_call_depth", maxCallDepth);
        requirePositive("replica_replacement_seconds", replicaReplacementSeconds);
        require(!(tlsEnabled && allowInsecureNetwork), "tls_enabled and allow_insecure_network exclude each other");
        require(
                bindHost.isEmpty()
                        || tlsEnabled
                        || allowInsecureNetwork
                        || NodeValidator.LOOPBACK.matcher(bindHost).matches(),
                "bind_host %s is not loopback, which requires tls_enabled or allow_insecure_network",
                bindHost);
        trustedGateways = List.copyOf(trustedGateways);
        for (String gateway : trustedGateways) {
            require(
                    NodeValidator.NAME.matcher(gateway).matches(),
                    "trusted_gateways: '%s' must match %s",
                    gateway,
                    NodeValidator.NAME);
        }
    }

    /** Returns a suffix for handshakes, with each setting that never changes and is not at its default. */
    public String describeFixedSettings() {
        return trackingEnabled ? "" : " with tracking_enabled=false";
    }

    /** Returns the address on which {@code node} listens. */
    public String getBindHost(NodeConfig node) {
        return bindHost.isEmpty() ? node.host() : bindHost;
    }

    /** Returns the scheme of every node's URL. */
    public String getUrlScheme() {
        return tlsEnabled ? "https" : "http";
    }

    /** A cluster without TLS is on loopback, or has been declared insecure. */
    public boolean servesDevelopmentHandlers() {
        return !tlsEnabled || exposeDevelopmentHandlers;
    }

    /** Gives the member {@code settings} of {@code parent} the default of each setting that it omits. */
    public static ObjectNode addDefaults(ObjectNode parent) {
        parent.putIfAbsent("settings", parent.objectNode());
        if (parent.get("settings") instanceof ObjectNode overrides) {
            parent.set("settings", ConfigJson.toObject(DEFAULTS).setAll(overrides));
        }
        return parent;
    }

    /** Returns a copy with the given members replaced. Names are those of the file, such as {@code max_call_depth}. */
    public Settings withOverrides(Map<String, ?> overrides) {
        ObjectNode members = ConfigJson.MAPPER.valueToTree(this);
        members.setAll(ConfigJson.MAPPER.<ObjectNode>valueToTree(overrides));
        return ConfigJson.convert(members, Settings.class);
    }

    private static void requirePositive(String name, long value) {
        require(value > 0, "%s must be positive, but is %d", name, value);
    }
}
