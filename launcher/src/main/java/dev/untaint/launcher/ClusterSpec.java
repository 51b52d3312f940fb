package dev.untaint.launcher;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.config.Settings;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The shape of a cluster, from which {@link ClusterLayout} derives names, ids, ports and paths.
 *
 * @param shardCounts the number of shards per service; shard ids follow the iteration order
 * @param basePort the first port on each host
 * @param serviceHosts the hosts over which shards are spread, round robin
 * @param logHosts the hosts over which log nodes are spread, round robin
 * @param serviceJvmOptions appended to the default JVM options of a shard, so they take precedence
 * @param logJvmOptions appended to the default JVM options of a log node, so they take precedence
 */
public record ClusterSpec(
        String application,
        Map<String, String> applicationSettings,
        Settings settings,
        Map<String, Integer> shardCounts,
        int logGroupCount,
        int logSpareCount,
        int basePort,
        List<String> serviceHosts,
        List<String> logHosts,
        List<String> serviceJvmOptions,
        List<String> logJvmOptions) {
    public static final int DEFAULT_BASE_PORT = 7000;

    /** The settings that turn on TLS for development and tests, with one gateway certificate for the clients. */
    public static final Map<String, Object> DEVELOPMENT_TLS_SETTINGS =
            Map.of("tls_enabled", true, "trusted_gateways", List.of("gateway"), "expose_development_handlers", true);

    public ClusterSpec {
        applicationSettings = Collections.unmodifiableMap(new TreeMap<>(applicationSettings));
        shardCounts = Collections.unmodifiableMap(new LinkedHashMap<>(shardCounts));
        serviceHosts = List.copyOf(serviceHosts);
        logHosts = List.copyOf(logHosts);
        serviceJvmOptions = List.copyOf(serviceJvmOptions);
        logJvmOptions = List.copyOf(logJvmOptions);
        shardCounts.forEach((service, count) ->
                require(count > 0, "service %s needs at least one shard, but has %d", service, count));
        require(logGroupCount > 0, "a cluster needs at least one log group, but has %d", logGroupCount);
        require(logSpareCount >= 0, "the number of spare log nodes must not be negative, but is %d", logSpareCount);
        require(!serviceHosts.isEmpty() && !logHosts.isEmpty(), "serviceHosts and logHosts must not be empty");
    }

    /** Returns a builder for a loopback cluster with one log group and the default settings. */
    public static Builder builder(String application) {
        return new Builder(application);
    }

    /** Builds a {@link ClusterSpec}. */
    public static final class Builder {
        private static final List<String> LOOPBACK = List.of("127.0.0.1");

        private final String application;
        private final Map<String, String> applicationSettings = new TreeMap<>();
        private final Map<String, Integer> shardCounts = new LinkedHashMap<>();
        private Settings settings = Settings.DEFAULTS;
        private int logGroupCount = 1;
        private int logSpareCount;
        private int basePort = DEFAULT_BASE_PORT;
        private List<String> serviceHosts = LOOPBACK;
        private List<String> logHosts = LOOPBACK;
        private List<String> serviceJvmOptions = List.of();
        private List<String> logJvmOptions = List.of();

        private Builder(String application) {
            this.application = application;
        }

        public Builder applicationSettings(Map<String, String> values) {
            applicationSettings.putAll(values);
            return this;
        }

        /** Overrides settings by their names in the cluster file, such as {@code tracking_enabled}. */
        public Builder settings(Map<String, ?> overrides) {
            settings = settings.withOverrides(overrides);
            return this;
        }

        public Builder service(String name, int shardCount) {
            shardCounts.put(name, shardCount);
            return this;
        }

        public Builder logGroupCount(int count) {
            logGroupCount = count;
            return this;
        }

        public Builder logSpareCount(int count) {
            logSpareCount = count;
            return this;
        }

        public Builder basePort(int port) {
            basePort = port;
            return this;
        }

        /** Hosts other than loopback also need the setting {@code tls_enabled} or {@code allow_insecure_network}. */
        public Builder hosts(List<String> forServices, List<String> forLogNodes) {
            serviceHosts = forServices;
            logHosts = forLogNodes;
            return this;
        }

        public Builder serviceJvmOptions(List<String> options) {
            serviceJvmOptions = options;
            return this;
        }

        public Builder logJvmOptions(List<String> options) {
            logJvmOptions = options;
            return this;
        }

        public ClusterSpec build() {
            return new ClusterSpec(
                    application,
                    applicationSettings,
                    settings,
                    shardCounts,
                    logGroupCount,
                    logSpareCount,
                    basePort,
                    serviceHosts,
                    logHosts,
                    serviceJvmOptions,
                    logJvmOptions);
        }
    }
}
