package dev.untaint.commands;

import dev.untaint.benchmarks.BenchmarkResult;
import dev.untaint.benchmarks.RunListener;
import dev.untaint.benchmarks.profile.BenchmarkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes the unverified result to {@code outputFile}, and reads epoch milliseconds from {@code submitTimeFile}. */
record FileRunListener(
        BenchmarkPrinter printer, Path outputFile, @Nullable Path submitTimeFile) implements RunListener {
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
