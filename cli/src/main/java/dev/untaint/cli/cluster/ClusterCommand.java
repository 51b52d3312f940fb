package dev.untaint.cli.cluster;

import dev.untaint.cli.connection.AdminOptions;
import dev.untaint.cli.connection.DirectoryOption;
import dev.untaint.cli.incident.AcceptLossCommand;
import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.NodeConfig;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.LocalCluster;
import dev.untaint.server.replica.LogFormatter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code untaint cluster}. */
@Command(
        name = "cluster",
        subcommands = AcceptLossCommand.class,
        description = "Runs a development cluster on this machine, and grows any cluster.")
public final class ClusterCommand extends GrowthCommands {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Command(name = "up", description = "Creates or resumes a cluster, and returns when all nodes serve.")
    void startCluster(@Mixin DirectoryOption directory, @Mixin ClusterOptions options) throws InterruptedException {
        ClusterSpec existing = ClusterDirectory.exists(directory.path)
                ? ClusterDirectory.open(directory.path).readSpec()
                : null;
        LocalCluster cluster = LocalCluster.create(directory.path, options.toSpec(existing));
        cluster.up();
        getOut().printf(
                        "%d nodes are serving.%nCluster file: %s%nAdmin URL: %s%n",
                        cluster.getClusterFile().nodes().size(),
                        cluster.getDirectory().getClusterFilePath(),
                        cluster.getClusterFile().getAdminUrls().getFirst());
    }

    @Command(
            name = "format",
            description = "Creates the empty logs of new log nodes on this machine. Existing logs stay.")
    void formatNodes(
            @Option(names = "--config", paramLabel = "FILE", required = true, description = "The cluster file.")
                    Path clusterFile,
            @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names) {
        ClusterFile file = ClusterFile.read(clusterFile);
        for (NodeConfig node : names.stream().map(file::getLogNode).toList()) {
            getOut().println(
                            LogFormatter.formatNode(node)
                                    ? "Formatted " + node.name() + "."
                                    : node.name() + " is already formatted.");
        }
    }

    @Command(name = "start-host", description = "Starts the stopped nodes of one host, and returns when they serve.")
    void startHost(@Mixin DirectoryOption directory, @Parameters(paramLabel = "HOST") String host)
            throws InterruptedException {
        LocalCluster cluster = directory.openCluster();
        Predicate<NodeConfig> isOnHost = node -> node.host().equals(host);
        long nodeCount =
                cluster.getClusterFile().nodes().stream().filter(isOnHost).count();
        if (nodeCount == 0) {
            throw new InvalidConfigException("the cluster file has no node with host " + host);
        }
        cluster.up(isOnHost);
        getOut().printf("%d nodes are serving on %s.%n", nodeCount, host);
        if (cluster.hasUncheckedLog(isOnHost)) {
            getOut().println("A restarted log has not been checked for a loss yet, so its group may still stop."
                    + " Start the other hosts, and then run `untaint cluster status`.");
        }
    }

    @Command(name = "start-node", description = "Starts a stopped node, and returns without waiting for it to serve.")
    void startNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NAME") String name) {
        getOut().printf(
                        "Started %s with pid %d.%n",
                        name, directory.openCluster().startNode(name));
    }

    @Command(
            name = "status",
            description = "Lists the nodes, their failures, each shard's process, and the last moves.")
    void printStatus(@Mixin DirectoryOption directory) throws InterruptedException {
        LocalCluster cluster = directory.openCluster();
        Map<String, ProcessHandle> processes = cluster.findProcesses();
        Map<String, String> states = cluster.probeNodes(node -> !processes.containsKey(node.name()));
        Table table = new Table("NODE", "PID", "URL");
        for (NodeConfig node : cluster.getClusterFile().nodes()) {
            ProcessHandle process = processes.get(node.name());
            table.addRow(
                    node.name(),
                    process == null ? Objects.requireNonNull(states.get(node.name())) : String.valueOf(process.pid()),
                    node.getBaseUrl());
        }
        table.print(getOut());
        ClusterFile file = cluster.getClusterFile();
        try (AdminClient admin = new AdminClient(file, file.readAdminToken(), STATUS_TIMEOUT)) {
            HealthPrinter.printHealth(admin.get("/v1/health"), getOut());
            PlacementPrinter.printPlacement(admin.getPlacement(), getOut());
        } catch (ApiException | InvalidConfigException e) {
            getOut().println(TerminalText.escape("The placement of the shards is unknown: " + e.getMessage()));
        }
    }

    @Command(name = "drain", description = "Moves all shards off a process, and returns when it has none.")
    void drainProcess(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--remove", description = "Then removes it from the cluster. Only for a joined process.")
                    boolean remove)
            throws InterruptedException {
        if (remove
                && ClusterDirectory.open(options.directory.path).readClusterFile().nodes().stream()
                        .anyMatch(node -> node.name().equals(name))) {
            throw new IllegalArgumentException(
                    name + " is a node of the cluster file, which can only be drained; omit --remove");
        }
        try (AdminClient admin = options.createAdminClient()) {
            admin.setProcessState(name, "draining");
            command.commandLine()
                    .getErr()
                    .println("Waiting for its shards to move; `untaint cluster status` shows the progress.");
            while (admin.getPlacement().isAssigned(name)) {
                Thread.sleep(POLL_INTERVAL);
            }
            if (remove) {
                admin.setProcessState(name, "removed");
            }
        }
        getOut().printf("%s has no shards, and can be stopped.%n", name);
    }

    @Command(name = "activate", description = "Lets a drained process get shards again.")
    void activateProcess(@Mixin AdminOptions options, @Parameters(paramLabel = "NAME") String name)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            admin.setProcessState(name, "active");
        }
        getOut().printf("%s is active.%n", name);
    }

    @Command(name = "down", description = "Stops the cluster. Its data stays.")
    void stopCluster(@Mixin DirectoryOption directory) throws InterruptedException {
        directory.openCluster().down();
        getOut().println("The cluster is stopped.");
    }
}
