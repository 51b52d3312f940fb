package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Query;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Copies a whole list from the server to a file or to the terminal, in bounded memory. */
final class ListExport {
    private static final int MAX_HEADER_BYTES = 4 << 10;

    private ListExport() {}

    /** {@code isComplete} is false, after a warning, if the server says that the list may lack rows. */
    record Result(boolean isComplete, boolean hasRows) {}

    static boolean isCsv(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".csv");
    }

    /** The file appears only once it has all rows, and only its owner can read it, since rows hold users' data. */
    static Result writeFile(ConnectionOptions options, AdminClient admin, String path, Path file)
            throws InterruptedException {
        HttpResponse<InputStream> response = admin.openListResponse(
                new Query(path).add("format", isCsv(file) ? "csv" : null).toString());
        try (InputStream rows = new BufferedInputStream(response.body())) {
            boolean hasRows = peekRow(rows, isCsv(file));
            options.printNote("Wrote %,d bytes to %s.".formatted(copyToFile(rows, file), file));
            return new Result(checkComplete(options, path, findIncompleteReasons(response)), hasRows);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot export to " + file + ": " + e, e);
        }
    }

    /** Returns whether {@code rows} has a byte after its header line, if any, and consumes nothing. */
    private static boolean peekRow(InputStream rows, boolean hasHeader) throws IOException {
        rows.mark(MAX_HEADER_BYTES);
        byte[] start = rows.readNBytes(MAX_HEADER_BYTES);
        rows.reset();
        int headerBytes = hasHeader ? new String(start, StandardCharsets.ISO_8859_1).indexOf('\n') + 1 : 0;
        return start.length > headerBytes;
    }

    /** A rename would replace a FIFO, a device or a symbolic link, so those are written in place. */
    static long copyToFile(InputStream rows, Path file) throws IOException {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.TRUNCATE_EXISTING)) {
                return rows.transferTo(out);
            }
        }
        Path partial = Files.createTempFile(
                Objects.requireNonNull(file.toAbsolutePath().getParent()), "untaint-", ".partial");
        try (OutputStream out = Files.newOutputStream(partial)) {
            long byteCount = rows.transferTo(out);
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            return byteCount;
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    /** Prints each line after {@code convert}. Returns {@link Result#isComplete}. */
    static boolean printLines(ConnectionOptions options, AdminClient admin, String path, UnaryOperator<String> convert)
            throws InterruptedException {
        PrintWriter out = options.getOut();
        return checkComplete(
                options, path, readLines(admin, path, line -> out.println(TerminalText.escape(convert.apply(line)))));
    }

    /** Passes each line to {@code action}, and returns the server's reasons if the list may lack rows. */
    static Optional<String> readLines(AdminClient admin, String path, Consumer<String> action)
            throws InterruptedException {
        return readLines(admin, path, Long.MAX_VALUE, action);
    }

    /** Like the other overload, but stops after {@code maxLineCount} lines. */
    static Optional<String> readLines(AdminClient admin, String path, long maxLineCount, Consumer<String> action)
            throws InterruptedException {
        HttpResponse<InputStream> response = admin.openListResponse(path);
        try (BufferedReader rows = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
            rows.lines().limit(maxLineCount).forEach(action);
            return findIncompleteReasons(response);
        } catch (IOException e) {
            throw new UncheckedIOException("the list " + path + " is incomplete: " + e, e);
        }
    }

    private static Optional<String> findIncompleteReasons(HttpResponse<?> response) {
        return response.headers().firstValue("Untaint-Incomplete-Reasons");
    }

    private static boolean checkComplete(ConnectionOptions options, String path, Optional<String> reasons) {
        reasons.ifPresent(text -> options.printNote("warning: the list " + path + " is incomplete: " + text));
        return reasons.isEmpty();
    }
}
