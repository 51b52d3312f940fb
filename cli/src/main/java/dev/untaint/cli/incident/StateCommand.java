package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.UsageException;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint state}. */
@Command(name = "state", description = "Lists, exports, imports and follows the state of a service, in JSON Lines.")
public final class StateCommand {
    private static final int FULL_BATCH_BYTES = 4 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Command(name = "scan", description = "Prints one page of keys with their fields.")
    void scanKeys(
            @Mixin ConnectionOptions options,
            @Parameters(paramLabel = "SERVICE") String service,
            @Option(names = "--prefix", paramLabel = "TEXT", description = "Of the keys.") @Nullable String prefix,
            @Option(names = "--limit", paramLabel = "N", defaultValue = "100", description = "Default: 100.") int limit,
            @Option(names = "--cursor", paramLabel = "CURSOR", description = "Of a page.") @Nullable String cursor)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            String next = cursor;
            int remainingCount = limit;
            do {
                JsonNode page = admin.get(createQuery(service, prefix)
                        .add("limit", remainingCount)
                        .add("cursor", next)
                        .toString());
                page.path("items").forEach(options::printJson);
                remainingCount -= page.path("items").size();
                next = page.path("next_cursor").stringValue(null);
            } while (next != null && remainingCount > 0);
            if (next != null) {
                options.printNote("More keys may follow: --cursor " + next);
            }
        }
    }

    @Command(name = "export", description = "Writes all keys, and then prints the cursor of the changes that follow.")
    void exportKeys(
            @Mixin ConnectionOptions options,
            @Parameters(paramLabel = "SERVICE") String service,
            @Option(names = "--prefix", paramLabel = "TEXT", description = "Of the keys.") @Nullable String prefix,
            @Option(names = "--output", paramLabel = "FILE", description = "Default: stdout.") @Nullable Path output)
            throws InterruptedException {
        if (output != null && ListExport.isCsv(output)) {
            throw new UsageException(
                    "state export writes only JSON Lines, so --output must not end in .csv, but is " + output);
        }
        try (AdminClient admin = options.createAdminClient()) {
            String cursor =
                    admin.readChanges(service, "now").path("next_cursor").asString();
            String path = createQuery(service, prefix).toString();
            if (output == null) {
                ListExport.printLines(options, admin, path, line -> line);
            } else {
                ListExport.writeFile(options, admin, path, output);
            }
            options.printNote("Changes since: --cursor " + cursor);
        }
    }

    @Command(name = "changes", description = "Prints the changes after a cursor, and then the next cursor.")
    void printChanges(
            @Mixin ConnectionOptions options,
            @Parameters(paramLabel = "SERVICE") String service,
            @Option(
                            names = "--cursor",
                            paramLabel = "CURSOR",
                            defaultValue = "start",
                            description = "Or start, the default, or now.")
                    String cursor,
            @Option(names = "--follow", description = "Keeps printing new changes.") boolean follows)
            throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            String next = cursor;
            for (boolean hasMore = true;
                    (hasMore || follows) && !options.getOut().checkError() && !System.out.checkError(); ) {
                Thread.sleep(hasMore ? Duration.ZERO : POLL_INTERVAL);
                JsonNode page = admin.readChanges(service, next);
                page.path("items").forEach(options::printJson);
                next = page.path("next_cursor").asString();
                hasMore = page.path("has_more").asBoolean();
                if (!hasMore && (!follows || !page.path("items").isEmpty())) {
                    options.printNote("Changes since: --cursor " + next);
                }
            }
        }
    }

    @Command(name = "import", description = "Sets the fields that FILE names. Other fields and keys stay.")
    void importKeys(
            @Mixin ConnectionOptions options,
            @Parameters(paramLabel = "SERVICE") String service,
            @Parameters(paramLabel = "FILE", description = "JSON Lines in UTF-8, or - for standard input.") Path file,
            @Option(names = "--from-line", paramLabel = "N", defaultValue = "1", description = "Skips earlier lines.")
                    long fromLine,
            @Option(
                            names = "--import-id",
                            paramLabel = "ID",
                            description = "Resumes that import, and skips the fields that it has set.")
                    @Nullable String resumedId)
            throws InterruptedException {
        var attempt = new FileImport(file, Math.max(1, fromLine), FULL_BATCH_BYTES);
        ImportId id = resumedId == null ? ImportId.create(Instant.now()) : ImportId.parse(resumedId);
        if (resumedId == null) {
            options.printNote("This is a new import. To resume it, add --import-id " + id);
        }
        try (AdminClient admin = options.createAdminClient()) {
            FileImport.BatchSink sink = (lines, firstLine, endLine) -> {
                if (resumedId != null) {
                    id.requireResumable(Instant.now());
                }
                admin.importState(service, lines, firstLine, id.toString());
                options.printNote(
                        (endLine <= fromLine ? "Checked" : "Imported") + " up to line " + (endLine - 1) + ".");
            };
            if (!(resumedId == null ? attempt.sendAllFields(sink) : attempt.sendLastValues(sink))) {
                options.printNote(file + " has no line " + attempt.getResumeLine() + ", so nothing was imported.");
            }
        } catch (IOException error) {
            throw new UncheckedIOException(
                    "cannot read " + file + ": " + error + describeResumption(attempt.getResumeLine(), id), error);
        } catch (ApiException error) {
            String advice = error.getStatus() == HttpURLConnection.HTTP_GONE
                    ? "\nAn import that a repair has undone cannot be resumed."
                            + " To set all its keys again, omit --from-line and --import-id."
                    : describeResumption(attempt.getResumeLine(), id);
            throw new IllegalArgumentException(error.getMessage() + advice, error);
        }
    }

    private static String describeResumption(long line, ImportId id) {
        return "\nTo resume, repeat the command with --from-line " + line + " --import-id " + id;
    }

    private static Query createQuery(String service, @Nullable String prefix) {
        return new Query(AdminClient.getServicePath(service) + "/state").add("prefix", prefix);
    }
}
