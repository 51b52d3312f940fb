package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.UsageException;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.Query;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The options of a command that prints the first rows of a list, or exports all of them. */
final class ListOptions {
    static final int MAX_PAGE_ROWS = 1_000;

    @Option(names = "--limit", paramLabel = "N", defaultValue = "50", description = "Rows to print. Default: 50.")
    int limit;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "Exports all rows: as CSV if FILE ends in .csv, else as JSON Lines.")
    @Nullable Path output;

    /** Exports the list at {@code path}, or passes its first rows to {@code printer}. Returns whether it has any. */
    boolean printList(ConnectionOptions options, AdminClient admin, String path, Consumer<List<JsonNode>> printer)
            throws InterruptedException {
        if (limit < 1) {
            throw new UsageException("--limit must be at least 1, but is " + limit);
        }
        if (output != null) {
            return ListExport.writeFile(options, admin, path, output).hasRows();
        }
        List<JsonNode> rows = readRows(admin, path);
        if (!rows.isEmpty()) {
            printer.accept(rows.subList(0, Math.min(limit, rows.size())));
        }
        if (rows.size() > limit) {
            options.printNote("There are more rows. Raise --limit, or export all with --output FILE.");
        }
        return !rows.isEmpty();
    }

    /** Reads a stream, which is audited as an export, only after a stale cursor. */
    private List<JsonNode> readRows(AdminClient admin, String path) throws InterruptedException {
        try {
            return readPages(admin, path);
        } catch (ApiException e) {
            if (e.getStatus() != HttpURLConnection.HTTP_CONFLICT) {
                throw e;
            }
            List<JsonNode> rows = new ArrayList<>();
            ListExport.readLines(admin, path, limit + 1L, line -> rows.add(AdminClient.parseLine(line)));
            return rows;
        }
    }

    private List<JsonNode> readPages(AdminClient admin, String path) throws InterruptedException {
        List<JsonNode> rows = new ArrayList<>();
        String cursor = null;
        do {
            // One row past the limit tells whether there are more.
            int pageRows = (int) Math.min(MAX_PAGE_ROWS, limit + 1L - rows.size());
            JsonNode page = admin.get(
                    new Query(path).add("limit", pageRows).add("cursor", cursor).toString());
            page.path("items").forEach(rows::add);
            cursor = page.hasNonNull("next_cursor") ? page.path("next_cursor").asString() : null;
        } while (cursor != null && rows.size() <= limit);
        return rows;
    }
}
