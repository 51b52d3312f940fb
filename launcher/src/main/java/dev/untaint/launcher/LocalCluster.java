package dev.untaint.launcher;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.control.lineage.LogIds;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Starts, signals and stops the nodes of a cluster as detached processes on this machine. All state is in the cluster
 * directory, so any process can open it later, and the nodes outlive the caller.
 */
public final class LocalCluster {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration START_PROGRESS_TIMEOUT = Duration.ofMinutes(3);
    /** A shard still reports that its group has stopped while that resumes. */
    private static final Duration STOPPED_GROUP_TIMEOUT = Duration.ofSeconds(15);

    /** The nodes that check a restarted log may be on hosts that have yet to start. */
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_CONCURRENT_PROBES = 256;
    /** Bounds the shards that start at once, so that each of a thousand JVMs still starts in seconds. */
    private static final int MAX_STARTING_SHARDS =
            Math.max(16, 2 * Runtime.getRuntime().availableProcessors());

    private final ClusterDirectory directory;
    private final ClusterFile clusterFile;

    private LocalCluster(ClusterDirectory directory) {
        this.directory = directory;
        this.clusterFile = directory.readClusterFile();
    }

    /** Writes the cluster's files, or opens them if they match {@code spec}. Starts no node. */
    public static LocalCluster create(Path directory, ClusterSpec spec) {
        return create(directory, spec, UnaryOperator.identity());
    }

    /** As {@link #create(Path, ClusterSpec)}. {@code adjustLayout} may change a new cluster's file. */
    public static LocalCluster create(Path directory, ClusterSpec spec, UnaryOperator<ClusterFile> adjustLayout) {
        // Before anything is written, so that the same directory can be tried again with another base port.
        if (!ClusterDirectory.exists(directory)) {
            ClusterLayout.createClusterFile(spec, directory.toAbsolutePath())
                    .nodes()
                    .forEach(Ports::requireFree);
        }
        return new LocalCluster(ClusterDirectory.create(directory, spec, adjustLayout));
    }

    public static LocalCluster open(Path directory) {
        return new LocalCluster(ClusterDirectory.open(directory));
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    public ClusterFile getClusterFile() {
        return clusterFile;
    }

    /**
     * Starts every stopped node and returns when all serve. On failure it kills the nodes that it started, unless a log
     * group has stopped for a loss: accepting that needs them.
     */
    public void up() throws InterruptedException {
        up(node -> true);
    }

    /** Like {@link #up()}, for the selected nodes only, such as those of one host. */
    public void up(Predicate<NodeConfig> selection) throws InterruptedException {
        up(selection, new Readiness(clusterFile)::findError);
    }

    /** {@code probe} returns why a node is not ready. */
    void up(Predicate<NodeConfig> selection, Function<NodeConfig, Optional<String>> probe) throws InterruptedException {
        List<ProcessHandle> started = new ArrayList<>();
        Optional<String> stopReason;
        try {
            stopReason = startAndAwait(
                    clusterFile.nodes().stream().filter(selection).toList(),
                    node -> probeWithPeers(node, selection, probe),
                    started);
        } catch (RuntimeException | InterruptedException e) {
            killAll(started);
            throw e;
        }
        if (stopReason.isPresent()) {
            throw new LaunchException("the nodes keep running, but " + stopReason.get());
        }
    }

    /** Returns whether the log group of a selected node may yet stop for a loss, although {@link #up} has returned. */
    public boolean hasUncheckedLog(Predicate<NodeConfig> selection) {
        var readiness = new Readiness(clusterFile);
        return clusterFile.getLogNodes().stream()
                .filter(selection)
                .flatMap(node -> probeWithPeers(node, selection, readiness::findError).stream())
                .anyMatch(Readiness.UNCHECKED_ERROR::equals);
    }

    /** Only its leader knows whether a log has been checked for a loss, and that may be a node of another host. */
    private Optional<String> probeWithPeers(
            NodeConfig node, Predicate<NodeConfig> selection, Function<NodeConfig, Optional<String>> probe) {
        return probe.apply(node)
                .or(() -> clusterFile.getLogNodes().stream()
                        .filter(peer -> node instanceof LogNodeConfig own && own.group() == peer.group())
                        .filter(selection.negate())
                        .flatMap(peer -> probe.apply(peer).stream())
                        .filter(error ->
                                error.equals(Readiness.UNCHECKED_ERROR) || error.contains(LogIds.ACCEPT_LOSS_COMMAND))
                        .findFirst());
    }

    /** Starts a stopped node and returns its pid without waiting for it to serve. */
    public long startNode(String name) {
        return getProcess(name).start(directory.readSpec()).pid();
    }

    /** Sends SIGKILL and waits for the process to exit. Does nothing if the node is stopped. */
    public void kill(String name) throws InterruptedException {
        killAll(findProcess(name).stream().toList());
    }

    /** Sends SIGTERM and waits for the process to exit. Does nothing if the node is stopped. */
    public void stop(String name) throws InterruptedException {
        stopAll(List.of(clusterFile.getNode(name)));
    }

    /** Sends SIGSTOP, and returns false if the node is not running. */
    public boolean pause(String name) throws InterruptedException {
        return getProcess(name).sendSignal("STOP");
    }

    /** Sends SIGCONT, and returns false if the node is not running. */
    public boolean resume(String name) throws InterruptedException {
        return getProcess(name).sendSignal("CONT");
    }

    /** Stops the shards, which drain into the log, and then the log nodes. The data stays. */
    public void down() throws InterruptedException {
        stopAll(clusterFile.getServiceNodes());
        stopAll(clusterFile.nodes().stream()
                .filter(NodeConfig::isLogNodeOrSpare)
                .toList());
    }

    /** Returns the process of the node, with its pid and CPU time, or empty if the node is stopped. */
    public Optional<ProcessHandle> findProcess(String name) {
        return getProcess(name).find();
    }

    /** Returns the processes of the running nodes by node name. */
    public Map<String, ProcessHandle> findProcesses() {
        Map<String, ProcessHandle> processes = new LinkedHashMap<>();
        for (NodeConfig node : clusterFile.nodes()) {
            new NodeProcess(directory, node).find().ifPresent(process -> processes.put(node.name(), process));
        }
        return processes;
    }

    /**
     * Returns by name the state of each selected node, which has no process on this machine. One that has been started
     * here is not probed, since another cluster may have its port now.
     */
    public Map<String, String> probeNodes(Predicate<NodeConfig> selection) {
        return clusterFile.nodes().stream()
                .filter(selection)
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_PROBES,
                        node -> Map.entry(
                                node.name(),
                                new NodeProcess(directory, node).hasRunHere()
                                        ? Readiness.STOPPED
                                        : Readiness.probePort(node))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private NodeProcess getProcess(String name) {
        return new NodeProcess(directory, clusterFile.getNode(name));
    }

    /** Returns empty when all {@code nodes} serve, or else the reason of a log group that has stopped for a loss. */
    private Optional<String> startAndAwait(
            List<NodeConfig> nodes, Function<NodeConfig, Optional<String>> probe, List<ProcessHandle> started)
            throws InterruptedException {
        ClusterSpec spec = directory.readSpec();
        // Log nodes wait for each other and shards wait for them, so they start first and all at once.
        Queue<NodeConfig> queued = new ArrayDeque<>(nodes.stream()
                .sorted(Comparator.comparing(node -> !node.isLogNodeOrSpare()))
                .toList());
        Map<NodeProcess, ProcessHandle> starting = new LinkedHashMap<>();
        Map<NodeProcess, ProcessHandle> ready = new LinkedHashMap<>();
        Instant progressTime = Instant.now();
        Instant checkDeadline = Instant.MAX;
        while (!queued.isEmpty() || !starting.isEmpty()) {
            while (!queued.isEmpty()
                    && (queued.element().isLogNodeOrSpare() || starting.size() < MAX_STARTING_SHARDS)) {
                NodeProcess node = new NodeProcess(directory, queued.remove());
                starting.put(node, node.find().orElseGet(() -> {
                    started.add(node.start(spec));
                    return started.getLast();
                }));
            }
            Thread.sleep(POLL_INTERVAL);
            starting.forEach(LocalCluster::requireAlive);
            for (NodeProcess node : List.copyOf(starting.keySet())) {
                Optional<String> error =
                        probe.apply(node.getNode()).filter(text -> !text.equals(Readiness.UNCHECKED_ERROR));
                if (error.isEmpty()) {
                    ready.put(node, Objects.requireNonNull(starting.remove(node)));
                    progressTime = Instant.now();
                } else if (error.get().contains(LogIds.ACCEPT_LOSS_COMMAND)
                        && Instant.now().isAfter(progressTime.plus(STOPPED_GROUP_TIMEOUT))) {
                    return error;
                }
            }
            if (Instant.now().isAfter(progressTime.plus(START_PROGRESS_TIMEOUT))) {
                NodeProcess node = starting.keySet().iterator().next();
                throw new LaunchException("node %s did not become ready within %d s; %s"
                        .formatted(node.getNode().name(), START_PROGRESS_TIMEOUT.toSeconds(), node.describeLogTail()));
            }
            if (queued.isEmpty() && starting.isEmpty()) {
                // A log node is ready before the metadata group has checked it, and its group may have no shard.
                checkDeadline =
                        checkDeadline.equals(Instant.MAX) ? Instant.now().plus(CHECK_TIMEOUT) : checkDeadline;
                boolean awaitsChecks = Instant.now().isBefore(checkDeadline);
                ready.forEach((node, process) -> {
                    String error = node.getNode().isLogNodeOrSpare()
                            ? probe.apply(node.getNode()).orElse("")
                            : "";
                    if (error.contains(LogIds.ACCEPT_LOSS_COMMAND)
                            || (awaitsChecks && error.equals(Readiness.UNCHECKED_ERROR))) {
                        starting.put(node, process);
                    }
                });
            }
        }
        return Optional.empty();
    }

    private static void requireAlive(NodeProcess node, ProcessHandle process) {
        if (NodeProcess.hasExited(process)) {
            throw new LaunchException(
                    "node " + node.getNode().name() + " exited at start-up; " + node.describeLogTail());
        }
    }

    private void stopAll(List<? extends NodeConfig> nodes) throws InterruptedException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (NodeConfig config : nodes) {
            NodeProcess node = new NodeProcess(directory, config);
            node.find().ifPresent(processes::add);
            if (node.find().filter(NodeProcess::isPaused).isPresent()) {
                node.sendSignal("CONT");
            }
        }
        processes.forEach(ProcessHandle::destroy);
        if (!awaitExit(processes)) {
            killAll(processes);
        }
    }

    private static void killAll(Collection<ProcessHandle> processes) throws InterruptedException {
        processes.forEach(ProcessHandle::destroyForcibly);
        if (!awaitExit(processes)) {
            throw new LaunchException("some of the processes " + processes + " did not exit after SIGKILL");
        }
    }

    private static boolean awaitExit(Collection<ProcessHandle> processes) throws InterruptedException {
        Instant deadline = Instant.now().plus(STOP_TIMEOUT);
        while (!processes.stream().allMatch(NodeProcess::hasExited)) {
            if (Instant.now().isAfter(deadline)) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
