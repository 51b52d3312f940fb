package dev.untaint.commands;

import dev.untaint.benchmarks.Benchmark;
import dev.untaint.benchmarks.BenchmarkResult;
import dev.untaint.benchmarks.RunResult;
import dev.untaint.benchmarks.breakdown.RemoteMachines;
import dev.untaint.benchmarks.generation.NodeDataGenerator;
import dev.untaint.benchmarks.host.RemoteLogHosts;
import dev.untaint.benchmarks.layout.BalancedLayout;
import dev.untaint.benchmarks.ordinary.OrdinaryResult;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code untaint bench}. */
@Command(name = "bench", description = "Runs the Tamberlo benchmark. Exits with 1 unless the result is verified.")
public final class BenchCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    BenchmarkOptions options = new BenchmarkOptions();

    @Option(names = "--profile", required = true, paramLabel = "FILE", description = "Such as profiles/small.yaml.")
    Path profileFile;

    @Option(names = "--output", paramLabel = "FILE", description = "Where to write the JSON result.")
    @Nullable Path outputFile;

    @Option(
            names = "--no-tracking",
            description = "Measures the cluster without dependency records, and runs no repair.")
    boolean noTracking;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Uses the new, running cluster of this cluster.json.")
    @Nullable Path clusterFile;

    @Option(
            names = "--generators",
            split = ",",
            paramLabel = "URL",
            description = "With --cluster: the bench-agent processes that send the load. Default: this process.")
    List<URI> generatorUrls = new ArrayList<>();

    @Option(
            names = "--log-agent-port",
            paramLabel = "PORT",
            description = "With --cluster and a generated history: the port of bench-agent log on each log host.")
    @Nullable Integer logAgentPort;

    @Option(
            names = "--sample-agent-port",
            paramLabel = "PORT",
            description = "With --cluster: the port of bench-agent sample on each service and log host.")
    @Nullable Integer sampleAgentPort;

    @Option(
            names = "--submit-time-file",
            paramLabel = "FILE",
            description = "Waits under live traffic for a line of epoch milliseconds, and submits the repair then.")
    @Nullable Path submitTimeFile;

    @ArgGroup(
            exclusive = false,
            heading = "To write the profile's cluster files for other hosts into --dir, and exit:%n")
    @Nullable Hosts hosts;

    static final class Hosts {
        @Option(
                names = "--service-hosts",
                required = true,
                split = ",",
                paramLabel = "HOST",
                description = "For the shards.")
        List<String> forServices = List.of();

        @Option(
                names = "--log-hosts",
                required = true,
                split = ",",
                paramLabel = "HOST",
                description = "For the log nodes.")
        List<String> forLogNodes = List.of();
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (ProfileReader.isOrdinary(profileFile)) {
            return runOrdinary();
        }
        Profile profile = ProfileReader.read(profileFile, options.overrides);
        PrintWriter out = command.commandLine().getOut();
        if (hosts != null) {
            if (options.directory == null) {
                throw new ParameterException(command.commandLine(), "--service-hosts needs --dir");
            }
            ClusterSpec spec = options.createSpec(profile, !noTracking)
                    .hosts(hosts.forServices, hosts.forLogNodes)
                    .build();
            ClusterDirectory directory = ClusterDirectory.create(
                    options.directory,
                    spec,
                    file -> BalancedLayout.create(
                            profile, spec, file, command.commandLine().getErr()::println));
            if (profile.history().generated()) {
                NodeDataGenerator.writeEndTime(directory.readClusterFile());
            }
            out.println(directory.getClusterFilePath());
            return ExitCode.OK;
        }
        Path output = requireOutputFile();
        if (clusterFile == null && !generatorUrls.isEmpty()) {
            throw new ParameterException(command.commandLine(), "--generators needs --cluster");
        }
        if (clusterFile == null && sampleAgentPort != null) {
            throw new ParameterException(command.commandLine(), "--sample-agent-port needs --cluster");
        }
        if ((logAgentPort != null) != (clusterFile != null && profile.history().generated())) {
            throw new ParameterException(
                    command.commandLine(),
                    "--log-agent-port must be given exactly with --cluster and history.generated");
        }
        var printer = new BenchmarkPrinter(out);
        BenchmarkResult result = clusterFile == null
                ? options.runLocally(profile, !noTracking, new FileRunListener(printer, output, submitTimeFile, null))
                : runOnCluster(profile, readCluster(clusterFile), printer, output);
        printer.printResult(result);
        return writeResult(result, output);
    }

    private int runOrdinary() throws IOException, InterruptedException {
        if (hosts != null
                || clusterFile != null
                || noTracking
                || logAgentPort != null
                || sampleAgentPort != null
                || !generatorUrls.isEmpty()) {
            throw new ParameterException(
                    command.commandLine(),
                    profileFile + " runs only on a local cluster that bench starts, with tracking");
        }
        Path output = requireOutputFile();
        var printer = new BenchmarkPrinter(command.commandLine().getOut());
        OrdinaryResult result =
                options.runOrdinary(ProfileReader.readOrdinary(profileFile, options.overrides), printer);
        printer.printOrdinaryResult(result);
        return writeResult(result, output);
    }

    private Path requireOutputFile() {
        if (outputFile == null) {
            throw new ParameterException(command.commandLine(), "Missing required option: '--output=FILE'");
        }
        Path outputDirectory = outputFile.toAbsolutePath().getParent();
        if (outputDirectory == null || !Files.isWritable(outputDirectory) || Files.isDirectory(outputFile)) {
            throw new ParameterException(command.commandLine(), "--output " + outputFile + " is not a writable file");
        }
        return outputFile;
    }

    private static int writeResult(RunResult result, Path outputFile) {
        try {
            Files.writeString(outputFile, result.toJson());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + outputFile + ": " + e, e);
        }
        return result.verified() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private BenchmarkResult runOnCluster(Profile profile, ClusterFile cluster, BenchmarkPrinter printer, Path output)
            throws InterruptedException {
        try (RemoteLogHosts logHosts = logAgentPort == null ? null : new RemoteLogHosts(cluster, logAgentPort);
                RemoteMachines machines = sampleAgentPort == null
                        ? null
                        : new RemoteMachines(cluster.readAdminToken(), sampleAgentPort)) {
            var listener = new FileRunListener(printer, output, submitTimeFile, machines);
            return Benchmark.runOn(profile, cluster, generatorUrls, logHosts, listener);
        }
    }

    private ClusterFile readCluster(Path file) {
        ClusterFile cluster = ClusterFile.read(file);
        if (cluster.settings().trackingEnabled() == noTracking) {
            throw new ParameterException(
                    command.commandLine(),
                    "--no-tracking must be given exactly if tracking_enabled is false in " + file);
        }
        return cluster;
    }
}
