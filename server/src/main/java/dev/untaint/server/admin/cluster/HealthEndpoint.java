package dev.untaint.server.admin.cluster;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.SpareNodeConfig;
import dev.untaint.control.coordinator.PlacementStatus;
import dev.untaint.control.health.HealthFinding;
import dev.untaint.control.health.LogNodeHealth;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.MemberReport;
import dev.untaint.protocol.health.HealthJudge;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import dev.untaint.server.admin.routing.LocalReplicas;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Lists the partial failures and the zones. Any node responds with what the leaders that it reaches know. */
final class HealthEndpoint {
    private static final String GROUP_PATH = AccessControl.INTERNAL_PATH + "group-health";
    private static final String COORDINATOR_PATH = AccessControl.INTERNAL_PATH + "coordinator-health";

    private record ProcessHealth(int nodeId, String name, String zone, boolean up, long cpuDelayMillis) {}

    /** What the leader of one log knows. Only the coordinator has {@code processes}. */
    private record Part(List<HealthFinding> findings, List<ProcessHealth> processes, String error) {}

    private record Failure(
            String kind,
            String node,
            @Nullable String peer,
            @Nullable Long delayMillis) {}

    private record Zone(String name, long logNodes, long readyLogNodes, long processes, long liveProcesses) {}

    private record ClusterHealth(List<String> unavailableLogs, List<Failure> failures, List<Zone> zones) {}

    private final AdminServices services;

    HealthEndpoint(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        LocalReplicas local = services.local();
        LogNodeHealth health = services.replicas().getHealth();
        routes.get("/v1/health", this::respondWithHealth);
        routes.get(
                GROUP_PATH,
                context -> Json.respond(
                        context, local.readGroup(_ -> new Part(health.listFindings(local.getGroup()), List.of(), ""))));
        routes.get(
                COORDINATOR_PATH,
                context -> Json.respond(
                        context,
                        local.readCoordinator(coordinator -> new Part(
                                health.listFindings(LogIds.METADATA),
                                listProcesses(coordinator.getPlacementStatus()),
                                ""))));
    }

    private static List<ProcessHealth> listProcesses(PlacementStatus status) {
        return status.state().table().members().stream()
                .filter(member -> member.state() != Member.State.REMOVED)
                .map(member -> {
                    MemberReport report = status.reports().get(member.nodeId());
                    return new ProcessHealth(
                            member.nodeId(),
                            member.name(),
                            member.failureDomain(),
                            report != null || status.awaitsHeartbeats(),
                            report == null ? 0 : report.cpuDelayMillis());
                })
                .toList();
    }

    private void respondWithHealth(Context context) {
        List<Part> parts;
        Map<String, Boolean> readinessByName;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Part>> calls = IntStream.range(
                            LogIds.METADATA, services.routing().getGroupCount())
                    .mapToObj(logId -> CompletableFuture.supplyAsync(() -> fetchPart(logId), executor))
                    .toList();
            readinessByName = services.leaders().probeLogNodes();
            parts = calls.stream().map(CompletableFuture::join).toList();
        }
        List<ProcessHealth> processes = parts.getFirst().processes;
        Json.respond(
                context,
                new ClusterHealth(
                        parts.stream()
                                .map(Part::error)
                                .filter(error -> !error.isEmpty())
                                .toList(),
                        listFailures(parts, processes, readinessByName),
                        listZones(processes, readinessByName)));
    }

    private Part fetchPart(int logId) {
        boolean isMetadata = logId == LogIds.METADATA;
        try (InputStream body = services.leaders()
                .get(
                        isMetadata ? LeaderClient.COORDINATOR : logId,
                        isMetadata ? COORDINATOR_PATH : GROUP_PATH,
                        LeaderClient.SHORT_TIMEOUT)) {
            return Json.MAPPER.readValue(body, Part.class);
        } catch (ApiException error) {
            return new Part(List.of(), List.of(), Objects.toString(error.getMessage()));
        } catch (IOException | JacksonException error) {
            return new Part(List.of(), List.of(), LogIds.getName(logId) + " did not answer (" + error + ")");
        }
    }

    private List<Failure> listFailures(
            List<Part> parts, List<ProcessHealth> processes, Map<String, Boolean> readinessByName) {
        Map<Integer, String> namesById = new HashMap<>();
        services.cluster().get().nodes().stream()
                .filter(node -> !(node instanceof SpareNodeConfig))
                .forEach(node -> namesById.put(node.getNodeId(), node.name()));
        processes.forEach(process -> namesById.put(process.nodeId, process.name));
        IntFunction<String> getName = nodeId -> namesById.getOrDefault(nodeId, "node " + nodeId);
        Set<Failure> failures = new LinkedHashSet<>();
        readinessByName.forEach((name, isReady) -> {
            if (!isReady) {
                failures.add(new Failure("not_ready", name, null, null));
            }
        });
        for (ProcessHealth process : processes) {
            if (!process.up) {
                failures.add(new Failure("down", process.name, null, null));
            } else if (process.cpuDelayMillis >= HealthJudge.SLOW_MILLIS) {
                String kind = Json.formatConstant(HealthFinding.Kind.STARVED_CPU);
                failures.add(new Failure(kind, process.name, null, process.cpuDelayMillis));
            }
        }
        for (Part part : parts) {
            for (HealthFinding finding : part.findings) {
                boolean isLink = finding.kind() == HealthFinding.Kind.BROKEN_LINK;
                failures.add(new Failure(
                        Json.formatConstant(finding.kind()),
                        getName.apply(finding.nodeId()),
                        isLink ? getName.apply(finding.observerNodeId()) : null,
                        isLink ? null : finding.delayMillis()));
            }
        }
        return List.copyOf(failures);
    }

    private List<Zone> listZones(List<ProcessHealth> processes, Map<String, Boolean> readinessByName) {
        ClusterFile file = services.cluster().get();
        if (file.hostZones().isEmpty()) {
            return List.of();
        }
        Set<String> names = new TreeSet<>(file.hostZones().values());
        processes.forEach(process -> names.add(process.zone));
        List<Zone> zones = new ArrayList<>();
        for (String name : names) {
            List<Boolean> logNodes = file.getLogNodes().stream()
                    .filter(node -> file.getZone(node).equals(name))
                    .map(node -> readinessByName.getOrDefault(node.name(), false))
                    .toList();
            List<Boolean> members = processes.stream()
                    .filter(process -> process.zone.equals(name))
                    .map(ProcessHealth::up)
                    .toList();
            zones.add(new Zone(
                    name,
                    logNodes.size(),
                    Collections.frequency(logNodes, true),
                    members.size(),
                    Collections.frequency(members, true)));
        }
        return zones;
    }
}
