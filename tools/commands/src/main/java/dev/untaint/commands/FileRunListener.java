package dev.untaint.commands;

import dev.untaint.benchmarks.BenchmarkResult;
import dev.untaint.benchmarks.RunListener;
import dev.untaint.benchmarks.breakdown.Breakdown;
import dev.untaint.benchmarks.breakdown.BreakdownRecorder;
import dev.untaint.benchmarks.breakdown.Machines;
import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes the unverified result to {@code outputFile} and the breakdown beside it, and reads epoch milliseconds from
 * {@code submitTimeFile}.
 */
record FileRunListener(
        BenchmarkPrinter printer,
        Path outputFile,
        @Nullable Path submitTimeFile,
        @Nullable Machines remoteMachines) implements RunListener {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    @Override
    public void printProgress(String message) {
        printer.printProgress(message);
    }

    @Override
    public void saveUnverifiedResult(BenchmarkResult result) {
        try {
            Files.writeString(outputFile, result.toJson());
            printProgress("Wrote the unverified figures to " + outputFile);
        } catch (IOException e) {
            printProgress("Cannot write the unverified figures to " + outputFile + ": " + e);
        }
    }

    @Override
    public BreakdownRecorder createRecorder(ClusterFile cluster, @Nullable Machines localMachine) {
        return new BreakdownRecorder(
                cluster, localMachine != null ? localMachine : remoteMachines, this::saveBreakdown);
    }

    private void saveBreakdown(Breakdown breakdown) {
        String prefix = outputFile.toString().replaceFirst("\\.json$", "") + ".breakdown";
        try {
            Files.writeString(Path.of(prefix + ".json"), breakdown.toJson());
            String markdown = breakdown.toMarkdown();
            Files.writeString(Path.of(prefix + ".md"), markdown);
            printer.printText(markdown);
            printProgress("Wrote " + prefix + ".json and " + prefix + ".md");
        } catch (IOException | RuntimeException e) {
            // The run goes on to its verdict.
            printProgress("Cannot write the breakdown to " + prefix + ".*: " + e);
        }
    }

    @Override
    public Optional<Instant> awaitSubmitTime() throws InterruptedException {
        if (submitTimeFile == null) {
            return Optional.empty();
        }
        printProgress("Waiting for the time of the submission in " + submitTimeFile);
        try {
            while (!Files.exists(submitTimeFile)
                    || !Files.readString(submitTimeFile).endsWith("\n")) {
                Thread.sleep(POLL_INTERVAL);
            }
            return Optional.of(Instant.ofEpochMilli(
                    Long.parseLong(Files.readString(submitTimeFile).strip())));
        } catch (IOException | NumberFormatException e) {
            throw new BenchmarkException("cannot read epoch milliseconds from " + submitTimeFile + ": " + e, e);
        }
    }
}
