package dev.untaint.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.client.Selector;
import dev.untaint.config.NodeConfig;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsTest {
    @Test
    void servesEveryMetricThatTheExampleAlertsUse(@TempDir Path directory) throws IOException, InterruptedException {
        StringBuilder pages = new StringBuilder();
        try (ScriptCluster script = ScriptCluster.start(directory, 1);
                HttpClient http = HttpClient.newHttpClient()) {
            script.runCommand("attacker", "k", Op.add("count", 1));
            script.cluster().repair(Selector.ofPrincipal("attacker"));
            for (NodeConfig node : script.cluster().getClusterFile().nodes()) {
                var request = HttpRequest.newBuilder(node.getBaseUrl().resolve("/metrics"))
                        .build();
                String page =
                        http.send(request, HttpResponse.BodyHandlers.ofString()).body();
                assertThat(page).as(node.name()).contains("# TYPE untaint_ready gauge");
                assertThat(page.lines().filter(line -> line.startsWith("# TYPE ")))
                        .allSatisfy(line -> assertThat(page).contains("# HELP " + line.split(" ", -1)[2] + " "));
                pages.append(page);
            }
        }

        assertThat(pages.toString().lines())
                .contains(
                        "untaint_repairs{state=\"done\"} 1.0",
                        "untaint_fields_compensated_total 1.0",
                        "untaint_repair_epoch 1.0",
                        "untaint_handler_duration_seconds_count{handler=\"command\"} 1",
                        "untaint_handler_errors_total{handler=\"command\"} 0.0");
        List<String> alertMetrics = Pattern.compile("untaint_\\w+")
                .matcher(Files.readString(Path.of("../docs/alerts.yaml")))
                .results()
                .map(MatchResult::group)
                // It needs TLS, so CertificateRenewalTest checks it.
                .filter(name -> !name.equals("untaint_certificate_expiry_timestamp_seconds"))
                // It is absent before the first backup, so BackupTest checks it.
                .filter(name -> !name.equals("untaint_backup_lag_seconds"))
                .toList();
        assertThat(alertMetrics)
                .isNotEmpty()
                .allSatisfy(name -> assertThat(pages).contains("# TYPE " + name + " "));
    }
}
