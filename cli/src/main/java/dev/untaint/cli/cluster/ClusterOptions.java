package dev.untaint.cli.cluster;

import static dev.untaint.config.InvalidConfigException.require;
import static java.util.Objects.requireNonNullElse;

import dev.untaint.api.Service;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.launcher.Applications;
import dev.untaint.launcher.ClusterSpec;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a cluster. For an existing cluster, an omitted option keeps its stored value. */
final class ClusterOptions {
    @Option(names = "--app", paramLabel = "NAME", description = "script, tamberlo, or your own application.")
    @Nullable String application;

    @Option(names = "--services", paramLabel = "N", description = "Default: 2 for script, 12 for tamberlo.")
    @Nullable Integer serviceCount;

    @Option(names = "--shards", paramLabel = "N", description = "Shards per service. Default: 1.")
    @Nullable Integer shardCount;

    @Option(names = "--log-groups", paramLabel = "N", description = "Each has 3 replicas. Default: 1.")
    @Nullable Integer logGroupCount;

    @Option(names = "--log-spares", paramLabel = "N", description = "Each replaces a lost log node. Default: 0.")
    @Nullable Integer logSpareCount;

    @Option(names = "--base-port", paramLabel = "P", description = "The first port. Default: 7000.")
    @Nullable Integer basePort;

    @Option(names = "--effect-url", paramLabel = "URL", description = "Where the example applications post effects.")
    @Nullable URI effectUrl;

    @Option(names = "--tls", description = "Creates certificates, and uses TLS on every connection.")
    boolean tls;

    @Option(names = "--setting", paramLabel = "NAME=VALUE", description = "A setting, such as retention_seconds=3600.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--service-jvm-option", paramLabel = "OPTION", description = "For each shard, such as -Xmx1g.")
    @Nullable List<String> serviceJvmOptions;

    @Option(names = "--log-jvm-option", paramLabel = "OPTION", description = "For each log node.")
    @Nullable List<String> logJvmOptions;

    ClusterSpec toSpec(@Nullable ClusterSpec existing) {
        ClusterSpec base = existing == null ? createDefaultSpec() : existing;
        String name = requireNonNullElse(application, base.application());
        Map<String, String> applicationSettings = new TreeMap<>(base.applicationSettings());
        if (serviceCount != null) {
            require(serviceCount > 0, "--services must be positive, but is %d", serviceCount);
            applicationSettings.put("service_count", serviceCount.toString());
        }
        if (effectUrl != null) {
            applicationSettings.put("effect_url", effectUrl.toString());
        }
        Map<String, Integer> shardCounts = new LinkedHashMap<>();
        for (Service service : Applications.load(name).services(applicationSettings)) {
            int storedCount = base.shardCounts().getOrDefault(service.name(), 1);
            shardCounts.put(service.name(), requireNonNullElse(shardCount, storedCount));
        }
        if (existing != null) {
            // The spec has the initial services. A later one needs add-service, which writes only the cluster file.
            shardCounts.keySet().retainAll(existing.shardCounts().keySet());
        }
        return new ClusterSpec(
                name,
                applicationSettings,
                base.settings()
                        .withOverrides(tls ? ClusterSpec.DEVELOPMENT_TLS_SETTINGS : Map.of())
                        .withOverrides(settings),
                shardCounts,
                requireNonNullElse(logGroupCount, base.logGroupCount()),
                requireNonNullElse(logSpareCount, base.logSpareCount()),
                requireNonNullElse(basePort, base.basePort()),
                base.serviceHosts(),
                base.logHosts(),
                requireNonNullElse(serviceJvmOptions, base.serviceJvmOptions()),
                requireNonNullElse(logJvmOptions, base.logJvmOptions()));
    }

    private ClusterSpec createDefaultSpec() {
        if (application == null) {
            throw new InvalidConfigException("a new cluster needs --app");
        }
        return ClusterSpec.builder(application).build();
    }
}
