package dev.untaint.commands;

import dev.untaint.benchmarks.Benchmark;
import dev.untaint.benchmarks.BenchmarkResult;
import dev.untaint.benchmarks.ManagedCluster;
import dev.untaint.benchmarks.RunListener;
import dev.untaint.benchmarks.RunResult;
import dev.untaint.benchmarks.ordinary.OrdinaryBenchmark;
import dev.untaint.benchmarks.ordinary.OrdinaryResult;
import dev.untaint.benchmarks.profile.OrdinaryProfile;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.launcher.ClusterLayout;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code bench} and {@code demo} share, and the local run that they describe. */
final class BenchmarkOptions {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "A new directory for the cluster. Default: a temporary one, deleted after a verified run.")
    @Nullable Path directory;

    @Option(names = "--base-port", paramLabel = "P", description = "The first port. Default: a range that is free.")
    @Nullable Integer basePort;

    @Option(names = "--tls", description = "Creates certificates, and uses TLS on every connection.")
    boolean tls;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a profile parameter, such as seed=2.")
    Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--setting",
            paramLabel = "NAME=VALUE",
            description = "A cluster setting, such as max_call_depth=32.")
    Map<String, String> settings = new LinkedHashMap<>();

    ClusterSpec.Builder createSpec(Profile profile, boolean tracking) {
        return applyOptions(ManagedCluster.createSpec(profile, tracking));
    }

    private ClusterSpec.Builder applyOptions(ClusterSpec.Builder spec) {
        spec.settings(tls ? ClusterSpec.DEVELOPMENT_TLS_SETTINGS : Map.of()).settings(settings);
        return basePort == null ? spec : spec.basePort(basePort);
    }

    BenchmarkResult runLocally(Profile profile, boolean tracking, RunListener listener) throws InterruptedException {
        return runInDirectory(
                createSpec(profile, tracking),
                listener,
                (spec, path) -> Benchmark.runLocally(profile, spec, path, listener));
    }

    OrdinaryResult runOrdinary(OrdinaryProfile profile, BenchmarkPrinter printer)
            throws IOException, InterruptedException {
        try (var benchmark = new OrdinaryBenchmark(profile, printer::printProgress)) {
            return runInDirectory(applyOptions(benchmark.createSpec()), printer::printProgress, benchmark::runLocally);
        }
    }

    private interface LocalRun<R> {
        R run(ClusterSpec spec, Path directory) throws IOException, InterruptedException;
    }

    private <R extends RunResult> R runInDirectory(ClusterSpec.Builder spec, RunListener listener, LocalRun<R> run)
            throws InterruptedException {
        try {
            Path path = directory == null ? Files.createTempDirectory("untaint-") : directory;
            if (basePort == null) {
                int portCount = ClusterLayout.createClusterFile(spec.build(), path.toAbsolutePath()).nodes().stream()
                        .mapToInt(node -> node.getPorts().size())
                        .sum();
                spec.basePort(Ports.findFreeRange(portCount));
            }
            listener.printProgress("The cluster's data and logs are in " + path);
            R result = run.run(spec.build(), path);
            if (directory == null && result.verified()) {
                PathUtils.deleteDirectory(path);
            }
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot use the cluster's directory: " + e, e);
        }
    }
}
