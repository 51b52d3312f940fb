package dev.untaint.benchmarks.breakdown;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Measures the machine on which this process runs. Thread-safe. */
public final class LocalMachine implements Machines {
    private final ClusterFile cluster;
    private final Function<String, Optional<ProcessHandle>> findProcess;
    private final Map<String, Sampler> samplers = new ConcurrentHashMap<>();

    /** {@code findProcess} takes the name of a node. */
    public LocalMachine(ClusterFile cluster, Function<String, Optional<ProcessHandle>> findProcess) {
        this.cluster = cluster;
        this.findProcess = findProcess;
    }

    @Override
    public DiskSpeed measureDisk(String host) throws IOException {
        NodeConfig node = listNodes(host).stream()
                .filter(NodeConfig::isLogNodeOrSpare)
                .findFirst()
                .orElseThrow(() -> new IOException("host " + host + " has no log node"));
        return DiskSpeed.measure(node.dataDirectory().toRealPath().resolveSibling(""));
    }

    @Override
    public void startSampling(String host) throws IOException, InterruptedException {
        Sampler previous =
                samplers.put(host, Sampler.start(MachineCounters.create(host), listNodes(host), findProcess));
        if (previous != null) {
            previous.stop();
        }
    }

    @Override
    public Samples stopSampling(String host, long fromMicros) throws IOException, InterruptedException {
        Sampler sampler = samplers.remove(host);
        if (sampler == null) {
            throw new IOException("host " + host + " is not being sampled");
        }
        return sampler.stop().selectSince(fromMicros);
    }

    private List<NodeConfig> listNodes(String host) {
        return cluster.nodes().stream().filter(node -> node.host().equals(host)).toList();
    }
}
