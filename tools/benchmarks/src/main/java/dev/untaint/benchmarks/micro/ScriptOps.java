package dev.untaint.benchmarks.micro;

import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Builds the cluster and the operations of the {@code script} application. */
final class ScriptOps {
    private ScriptOps() {}

    /** Writes the files of a cluster with one shard of {@code s0} and one of {@code s1}, and starts no node. */
    static LocalCluster createCluster(Path directory, int logGroupCount) {
        ClusterSpec.Builder spec = ClusterSpec.builder("script")
                .applicationSettings(Map.of("service_count", "2"))
                .service("s0", 1)
                .service("s1", 1)
                .logGroupCount(logGroupCount);
        return LocalCluster.create(
                directory, spec.basePort(Ports.findFreeRange(spec.build())).build());
    }

    static Map<String, Object> createGet(String field) {
        return Map.of("op", "get", "field", field);
    }

    static Map<String, Object> createGetAll() {
        return Map.of("op", "get_all");
    }

    static Map<String, Object> createSet(String field, Object value) {
        return Map.of("op", "set", "field", field, "value", value);
    }

    static Map<String, Object> createIncrement(String field) {
        return Map.of("op", "add", "field", field, "delta", 1);
    }

    static Map<String, Object> createCall(String service, String key, Map<String, Object> op) {
        return Map.of("op", "call", "service", service, "key", key, "ops", List.of(op));
    }

    static Map<String, Object> createSend(String service, String key, Map<String, Object> op) {
        return Map.of("op", "send", "service", service, "key", key, "ops", List.of(op));
    }
}
