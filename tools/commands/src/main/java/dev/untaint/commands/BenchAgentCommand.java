package dev.untaint.commands;

import dev.untaint.benchmarks.FaultInjector;
import dev.untaint.benchmarks.breakdown.LocalMachine;
import dev.untaint.benchmarks.breakdown.MachineServer;
import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.host.LocalLogHost;
import dev.untaint.benchmarks.host.LogHostServer;
import dev.untaint.benchmarks.load.GeneratorServer;
import dev.untaint.benchmarks.load.LoadGenerator;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.cli.connection.DirectoryOption;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code untaint bench-agent}. */
@Command(name = "bench-agent", description = "Does one host's part of a benchmark on several machines.")
public final class BenchAgentCommand {
    @Spec
    CommandSpec command;

    @Command(name = "load", description = "Sends load for one run of bench --generators, until SIGTERM.")
    void generateLoad(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "HOST") String host,
            @Parameters(paramLabel = "PORT") int port)
            throws IOException, InterruptedException {
        ClusterFile cluster = directory.openCluster().getClusterFile();
        try (var server = new GeneratorServer(
                new InetSocketAddress(host, port),
                cluster.readAdminToken(),
                (profile, slice) -> LoadGenerator.create(
                        new Workload(profile), slice, profile.traffic().generatorThreads(), cluster))) {
            getOut().printf("The load generator listens on %s.%n", server.getAddress());
            Thread.currentThread().join();
        }
    }

    @Command(name = "generate", description = "Writes the generated history for this host's nodes, before they start.")
    void generateHistory(
            @Mixin DirectoryOption directory,
            @Option(names = "--profile", required = true, paramLabel = "FILE", description = "As for bench.")
                    Path profileFile,
            @Nullable @Option(names = "--set", paramLabel = "NAME=VALUE", description = "As for bench.")
                    Map<String, String> overrides,
            @Parameters(paramLabel = "HOST") String host)
            throws IOException, InterruptedException {
        var printer = new BenchmarkPrinter(getOut());
        NodeDataGenerator.generate(
                ProfileReader.read(profileFile, overrides == null ? Map.of() : overrides),
                directory.openCluster().getClusterFile(),
                node -> node.host().equals(host),
                printer::printProgress);
        printer.printProgress("The nodes of " + host + " have their data");
    }

    @Command(
            name = "log",
            description =
                    "Evicts, measures and verifies this host's log nodes for bench --log-agent-port, until SIGTERM.")
    void serveLogNodes(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "HOST") String host,
            @Parameters(paramLabel = "PORT") int port)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        var logHost = new LocalLogHost(
                cluster.getClusterFile(), cluster::findProcess, new BenchmarkPrinter(getOut())::printProgress);
        try (var server = new LogHostServer(new InetSocketAddress(host, port), cluster.getClusterFile(), logHost)) {
            getOut().printf("The log agent listens on %s.%n", server.getAddress());
            Thread.currentThread().join();
        }
    }

    @Command(name = "sample", description = "Samples this host for bench --sample-agent-port, until SIGTERM.")
    void sampleHost(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "HOST") String host,
            @Parameters(paramLabel = "PORT") int port)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        ClusterFile file = cluster.getClusterFile();
        try (var server =
                new MachineServer(host, port, file.readAdminToken(), new LocalMachine(file, cluster::findProcess))) {
            getOut().printf("The sampling agent listens on %s.%n", server.getAddress());
            Thread.currentThread().join();
        }
    }

    @Command(name = "faults", description = "Waits for the repair, then kills and restarts the victims on this host.")
    void injectFaults(
            @Mixin DirectoryOption directory,
            @Option(names = "--profile", required = true, paramLabel = "FILE", description = "As for bench.")
                    Path profileFile,
            @Nullable @Option(names = "--set", paramLabel = "NAME=VALUE", description = "As for bench.")
                    Map<String, String> overrides,
            @Parameters(paramLabel = "HOST") String host)
            throws InterruptedException {
        FaultInjector.runOnHost(
                ProfileReader.read(profileFile, overrides == null ? Map.of() : overrides),
                directory.openCluster(),
                host,
                getOut()::println);
    }

    private PrintWriter getOut() {
        return command.commandLine().getOut();
    }
}
