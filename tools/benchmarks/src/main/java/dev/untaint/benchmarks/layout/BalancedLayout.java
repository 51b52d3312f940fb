package dev.untaint.benchmarks.layout;

import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.ShardLoads;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.launcher.ClusterSpec;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives hosts their zones, and balances the shards: over the hosts by their calls, and over the log groups by their
 * bytes. Each assignment is greedy, from the heaviest shard on. Arrays are indexed by shard id.
 */
public final class BalancedLayout {
    /** A process without load costs this share of a mean one, for its timers, its compiler and its memory. */
    private static final double IDLE_PROCESS_SHARE = 0.25;

    /** A host keeps room for this share of the calls of each shard whose standby it has. */
    private static final double STANDBY_SHARE = 0.5;

    /** A shard with more calls than a mean host counts this many times, so that its one thread keeps a core. */
    private static final double HOT_SHARD_FACTOR = 2;

    private final ClusterFile file;
    private final ClusterSpec spec;
    private final List<ServiceNodeConfig> shards;
    private final ShardLoads loads;
    private final int zoneCount;

    private BalancedLayout(Profile profile, ClusterSpec spec, ClusterFile file) {
        this.file = file;
        this.spec = spec;
        shards = file.getServiceNodes();
        loads = new ShardLoads(profile, file.toTopology());
        zoneCount = profile.cluster().zoned() ? Profile.Cluster.ZONES.size() : 1;
    }

    /** Throws unless each zone of {@code profile} gets the same number of the hosts of {@code spec}. */
    private static Map<String, String> assignHostZones(Profile profile, ClusterSpec spec) {
        Map<String, String> hostZones = new TreeMap<>();
        if (!profile.cluster().zoned()) {
            return hostZones;
        }
        List<String> zones = Profile.Cluster.ZONES;
        for (List<String> hosts : List.of(spec.serviceHosts(), spec.logHosts())) {
            if (hosts.size() % zones.size() != 0) {
                throw new BenchmarkException("cluster.zoned needs a multiple of 3 hosts, but got " + hosts);
            }
            for (int index = 0; index < hosts.size(); index++) {
                String zone = zones.get(index % zones.size());
                String otherZone = hostZones.put(hosts.get(index), zone);
                if (otherZone != null && !otherZone.equals(zone)) {
                    throw new BenchmarkException(
                            "host %s is listed in both %s and %s".formatted(hosts.get(index), otherZone, zone));
                }
            }
        }
        return hostZones;
    }

    /** Returns {@code file}, which was created from {@code spec}, with zones and with its shards assigned anew. */
    public static ClusterFile create(Profile profile, ClusterSpec spec, ClusterFile file, Consumer<String> progress) {
        return new BalancedLayout(profile, spec, file).createFile(assignHostZones(profile, spec), progress);
    }

    private ClusterFile createFile(Map<String, String> hostZones, Consumer<String> progress) {
        int[] hosts = assignHosts(assignZones());
        int[] groups = assignGroups();
        List<NodeConfig> nodes = new ArrayList<>(file.getLogNodes());
        Map<String, Integer> lastPorts = new HashMap<>();
        nodes.forEach(node -> node.getPorts().forEach(port -> lastPorts.merge(node.host(), port, Math::max)));
        for (ServiceNodeConfig shard : shards) {
            String host = spec.serviceHosts().get(hosts[shard.shardId()]);
            int port = lastPorts.getOrDefault(host, spec.basePort() - 1) + 1;
            lastPorts.put(host, port + 1);
            String urlHost = host.contains(":") ? "[" + host + "]" : host;
            nodes.add(new ServiceNodeConfig(
                    shard.name(),
                    shard.service(),
                    shard.shard(),
                    shard.shardId(),
                    groups[shard.shardId()],
                    host,
                    port,
                    URI.create(shard.httpUrl().getScheme() + "://" + urlHost + ":" + (port + 1)),
                    shard.dataDirectory(),
                    shard.pidFile()));
        }
        progress.accept("The busiest service host has %.2f times the mean calls, and the largest log group %.2f times"
                        .formatted(
                                computeImbalance(hosts, spec.serviceHosts().size(), loads::getCalls),
                                computeImbalance(groups, spec.logGroupCount(), loads::getHistoryBytes))
                + " the mean bytes");
        var balanced = new ClusterFile(
                file.clusterId(),
                file.application(),
                file.applicationSettings(),
                file.settings(),
                file.adminTokenFile(),
                nodes,
                List.of(),
                hostZones,
                List.of(),
                file.copyId());
        balanced.validateZones();
        return balanced;
    }

    /** The shards of a service take turns among the zones, from the zone that keeps the calls most even. */
    private int[] assignZones() {
        int[] zones = new int[shards.size()];
        double[] zoneCalls = new double[zoneCount];
        List<List<ServiceNodeConfig>> services = shards.stream()
                .collect(Collectors.groupingBy(ServiceNodeConfig::service, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingDouble(service -> -service.stream()
                        .mapToDouble(shard -> loads.getCalls(shard.shardId()))
                        .max()
                        .orElseThrow()))
                .toList();
        for (List<ServiceNodeConfig> service : services) {
            int firstZone = findMinimum(
                    IntStream.range(0, zoneCount),
                    first -> service.stream()
                            .mapToDouble(shard ->
                                    loads.getCalls(shard.shardId()) * zoneCalls[(first + shard.shard()) % zoneCount])
                            .sum());
            for (ServiceNodeConfig shard : service) {
                zones[shard.shardId()] = (firstZone + shard.shard()) % zoneCount;
                zoneCalls[zones[shard.shardId()]] += loads.getCalls(shard.shardId());
            }
        }
        return zones;
    }

    /** Returns indexes of the service hosts. */
    private int[] assignHosts(int[] zones) {
        double totalCalls =
                IntStream.range(0, shards.size()).mapToDouble(loads::getCalls).sum();
        double meanHostCalls = totalCalls / spec.serviceHosts().size();
        double[] weights = new double[shards.size()];
        Arrays.setAll(
                weights,
                shardId -> loads.getCalls(shardId) * (loads.getCalls(shardId) > meanHostCalls ? HOT_SHARD_FACTOR : 1)
                        + IDLE_PROCESS_SHARE * totalCalls / shards.size());
        Standbys.select(shards, shard -> Integer.toString(zones[shard.shardId()]))
                .forEach((shardId, standby) -> weights[standby.shardId()] += STANDBY_SHARE * loads.getCalls(shardId));
        int[] hosts = new int[shards.size()];
        double[] hostWeights = new double[spec.serviceHosts().size()];
        for (int shardId : sortDescending(id -> weights[id])) {
            hosts[shardId] = findMinimum(
                    IntStream.range(0, hostWeights.length).filter(host -> host % zoneCount == zones[shardId]),
                    host -> hostWeights[host]);
            hostWeights[hosts[shardId]] += weights[shardId];
        }
        return hosts;
    }

    /**
     * A repair's work is in the core services, so each of them is spread evenly, and the supporting ones then level the
     * bytes. A stream of more than half a mean group, such as the fee counter's, gets the last group, and no other core
     * shard there: it alone takes as long to repair as another group.
     */
    private int[] assignGroups() {
        int groupCount = spec.logGroupCount();
        List<Integer> shardIds = sortDescending(loads::getHistoryBytes);
        int largestId = shardIds.getFirst();
        double meanBytes = shardIds.stream().mapToDouble(loads::getHistoryBytes).sum() / groupCount;
        boolean isolatesLargest = groupCount > 1 && 2 * loads.getHistoryBytes(largestId) > meanBytes;
        int coreGroupCount = isolatesLargest ? groupCount - 1 : groupCount;
        int[] groups = new int[shards.size()];
        double[] groupBytes = new double[groupCount];
        Map<String, int[]> shardCounts = new HashMap<>();
        for (int shardId : shardIds.stream()
                .sorted(Comparator.comparing(this::isSupporting))
                .toList()) {
            // The first group also has the coordinator, so it loses each tie.
            IntStream candidates = IntStream.range(0, groupCount).map(index -> groupCount - 1 - index);
            if (isolatesLargest && shardId == largestId) {
                groups[shardId] = groupCount - 1;
            } else if (isSupporting(shardId)) {
                groups[shardId] = findMinimum(candidates, group -> groupBytes[group]);
            } else {
                int[] counts = shardCounts.computeIfAbsent(shards.get(shardId).service(), _ -> new int[coreGroupCount]);
                int minCount = Arrays.stream(counts).min().orElseThrow();
                groups[shardId] = findMinimum(
                        candidates.filter(group -> group < coreGroupCount && counts[group] == minCount),
                        group -> groupBytes[group]);
                counts[groups[shardId]]++;
            }
            groupBytes[groups[shardId]] += loads.getHistoryBytes(shardId);
        }
        return groups;
    }

    private boolean isSupporting(int shardId) {
        return shards.get(shardId).service().startsWith("support");
    }

    private List<Integer> sortDescending(IntToDoubleFunction getWeight) {
        return IntStream.range(0, shards.size())
                .boxed()
                .sorted(Comparator.comparingDouble(shardId -> -getWeight.applyAsDouble(shardId)))
                .toList();
    }

    private static int findMinimum(IntStream candidates, IntToDoubleFunction getCost) {
        return candidates
                .boxed()
                .min(Comparator.comparingDouble(getCost::applyAsDouble))
                .orElseThrow();
    }

    private static double computeImbalance(int[] bins, int binCount, IntToDoubleFunction getWeight) {
        double[] sums = new double[binCount];
        for (int shardId = 0; shardId < bins.length; shardId++) {
            sums[bins[shardId]] += getWeight.applyAsDouble(shardId);
        }
        return Arrays.stream(sums).max().orElseThrow()
                * binCount
                / Arrays.stream(sums).sum();
    }
}
