package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Query;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.Objects;

/** Copies a whole list from the server to a file or to the terminal, in bounded memory. */
final class ListExport {
    private ListExport() {}

    /** The file appears only once it is complete, and only its owner can read it, since rows hold users' data. */
    static void writeFile(ConnectionOptions options, AdminClient admin, String path, Path file)
            throws InterruptedException {
        boolean csv = file.toString().toLowerCase(Locale.ROOT).endsWith(".csv");
        try {
            Path partial = Files.createTempFile(
                    Objects.requireNonNull(file.toAbsolutePath().getParent()), "untaint-", ".partial");
            try (InputStream rows = openRows(
                            options,
                            admin,
                            new Query(path).add("format", csv ? "csv" : null).toString());
                    OutputStream out = Files.newOutputStream(partial)) {
                long byteCount = rows.transferTo(out);
                Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
                options.printNote("Wrote %,d bytes to %s.".formatted(byteCount, file));
            } finally {
                Files.deleteIfExists(partial);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot export to " + file + ": " + e, e);
        }
    }

    static void printLines(ConnectionOptions options, AdminClient admin, String path) throws InterruptedException {
        try (BufferedReader rows =
                new BufferedReader(new InputStreamReader(openRows(options, admin, path), StandardCharsets.UTF_8))) {
            rows.lines().map(TerminalText::escape).forEach(options.getOut()::println);
        } catch (IOException e) {
            throw new UncheckedIOException("the list " + path + " is incomplete: " + e, e);
        }
    }

    private static InputStream openRows(ConnectionOptions options, AdminClient admin, String path)
            throws InterruptedException {
        HttpResponse<InputStream> response = admin.openListResponse(path);
        if (response.headers().allValues("Untaint-Incomplete").contains("true")) {
            options.printNote("warning: " + ReportPrinter.INCOMPLETE_EXPOSED);
        }
        return response.body();
    }
}
