package dev.untaint.testkit.security;

import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ServiceClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.script.ScriptApplication;
import dev.untaint.launcher.ClusterSpec;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** What the security tests share: a cluster of the {@code script} application with TLS, and calls to it. */
final class Scripts {
    static final String GET_ALL = "{\"ops\": [{\"op\": \"get_all\"}]}";

    private Scripts() {}

    /** The services are {@code s0}, {@code s1} and {@code s2}. */
    static ClusterSpec.Builder createSpec(int firstShardCount) {
        return ClusterSpec.builder(ScriptApplication.NAME)
                .applicationSettings(Map.of("service_count", "3"))
                .settings(ClusterSpec.DEVELOPMENT_TLS_SETTINGS)
                .service("s0", firstShardCount)
                .service("s1", 1)
                .service("s2", 1);
    }

    static String formatSet(String value) {
        return "{\"ops\": [{\"op\": \"set\", \"field\": \"f\", \"value\": \"" + value + "\"}]}";
    }

    static void setValue(ServiceClient client, String principal, String key, String value) throws InterruptedException {
        client.callWithJson(principal, "s0", key, "command", formatSet(value)).requireSuccess();
    }

    /** Returns the value that {@link #setValue} wrote, or an empty string. */
    static String getValue(ServiceClient client, String key) throws InterruptedException {
        return client.callWithJson("auditor", "s0", key, "query", GET_ALL)
                .requireSuccess()
                .body()
                .at("/results/0/f")
                .asString("");
    }

    static String getLeaderName(AdminClient admin, ClusterFile cluster, String shardName) throws InterruptedException {
        return admin.getClusterStatus()
                .path("log_leaders")
                .path(cluster.getServiceNode(shardName).logGroup())
                .asString();
    }

    /** A timeout is no refusal. */
    static void assertConnectionClosed(ThrowingCallable call) {
        assertThatIOException()
                .isThrownBy(call)
                .isNotInstanceOfAny(SocketTimeoutException.class, ConnectException.class);
    }
}
