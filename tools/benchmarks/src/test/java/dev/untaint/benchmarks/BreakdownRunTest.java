package dev.untaint.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.benchmarks.breakdown.Breakdown;
import dev.untaint.benchmarks.breakdown.BreakdownRecorder;
import dev.untaint.benchmarks.breakdown.LocalMachine;
import dev.untaint.benchmarks.breakdown.MachineServer;
import dev.untaint.benchmarks.breakdown.RemoteMachines;
import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.AdminClient;
import dev.untaint.config.ClusterFile;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BreakdownRunTest {
    @Test
    void recordsEveryShardOfARepairAndSurvivesTheLossOfAnAgent(@TempDir Path directory) throws Exception {
        Profile profile =
                ProfileReader.readPackaged("demo", Map.of("history.generated", "true", "repair.mode", "remove"));
        ClusterDirectory files = ClusterDirectory.create(
                directory,
                ManagedCluster.createSpec(profile, true)
                        .basePort(Ports.findFreeRange(50))
                        .build());
        ClusterFile cluster = files.readClusterFile();
        NodeDataGenerator.writeEndTime(cluster);
        NodeDataGenerator.generate(profile, cluster, _ -> true, _ -> {});
        String host = cluster.getLogNodes().getFirst().host();
        var machine = new LocalMachine(cluster, _ -> Optional.of(ProcessHandle.current()));
        List<Breakdown> breakdowns = new ArrayList<>();
        var agent = new MachineServer(host, 0, cluster.readAdminToken(), machine);

        try (agent;
                var nodes = InProcessCluster.start(files, new Tamberlo());
                var admin = new AdminClient(nodes.getClusterFile());
                var machines = new RemoteMachines(
                        cluster.readAdminToken(), agent.getAddress().getPort())) {
            var recorder = new BreakdownRecorder(cluster, machines, breakdowns::add);
            recorder.measureHardware();
            recorder.startSampling(admin);
            RepairRun repair = RepairRun.run(
                    admin,
                    profile.repair().createRequest(Workload.ATTACKER),
                    profile.repair().listConfirmations(),
                    Duration.ofMinutes(2),
                    _ -> {});
            long startNanos = repair.interval().startNanos();
            recorder.finish(
                    startNanos,
                    repair.interval().endNanos(),
                    repair.sweptInterval().endNanos());
            agent.close();
            recorder.finish(startNanos, null, System.nanoTime());

            JsonNode json = JsonMapper.shared().readTree(breakdowns.getFirst().toJson());
            assertThat(json.required("failures")).isEmpty();
            List<JsonNode> sweeps = json.required("timelines").findParents("step").stream()
                    .filter(step -> step.required("step").stringValue().equals("SWEPT"))
                    .toList();
            assertThat(sweeps)
                    .hasSize(cluster.getServiceNodes().size())
                    .allMatch(step -> step.required("end_millis").isNumber());
            assertThat(sweeps.stream()
                            .mapToLong(step -> step.required("work").longValue())
                            .sum())
                    .isEqualTo(repair.status().getChangedFields());
            assertThat(json.required("machines")
                            .required(host)
                            .required("growths")
                            .propertyNames())
                    .contains("cpu_user_millis", "services/other_run_millis");
            assertThat(breakdowns.getFirst().toMarkdown())
                    .contains("| marked search |", "| fenced |", "| committed |", "| log machines' disks |");
            assertThat(breakdowns.getLast().toMarkdown())
                    .contains("Missing measurements: 1,", "samples of " + host, "| swept |");
        }
    }
}
