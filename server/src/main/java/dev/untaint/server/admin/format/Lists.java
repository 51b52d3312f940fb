package dev.untaint.server.admin.format;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Answers a call for a list in the form that it asks for: one page, JSON Lines or CSV. */
public final class Lists {
    static final int MAX_PAGE_ROWS = 1_000;

    /** A page ends early once it has this many bytes, or has taken this long. */
    static final int MAX_PAGE_BYTES = 4 << 20;

    private static final Duration MAX_PAGE_DURATION = Duration.ofMillis(250);

    private static final int DEFAULT_PAGE_ROWS = 100;

    /** Produces all rows of a list. */
    public interface RowSource {
        void forEachRow(Consumer<ObjectNode> sink) throws Exception;
    }

    /** Produces the page at {@code cursor}, or the first one, with bounded work. */
    public interface PageSource {
        Page readPage(@Nullable String cursor, int limit) throws Exception;
    }

    public record Page(
            List<ObjectNode> items,
            @Nullable String nextCursor,
            @Nullable Long total) {}

    private Lists() {}

    public static boolean isPaged(Context context) {
        boolean isPaged = context.queryParam("limit") != null || context.queryParam("cursor") != null;
        if (isCsv(context) && isPaged) {
            throw ApiException.createInvalid("format=csv has all rows; omit limit and cursor");
        }
        return isPaged;
    }

    /** Returns a test for the end of a page that starts now. */
    public static BooleanSupplier startPageTimer() {
        long deadlineNanos = System.nanoTime() + MAX_PAGE_DURATION.toNanos();
        return () -> System.nanoTime() - deadlineNanos > 0;
    }

    public static boolean isCsv(Context context) {
        String format = Objects.requireNonNullElse(context.queryParam("format"), "jsonl");
        if (!List.of("json", "jsonl", "csv").contains(format)) {
            throw ApiException.createInvalid("format must be jsonl or csv, but is " + format);
        }
        return format.equals("csv");
    }

    public static int getLimit(Context context) {
        String text = context.queryParam("limit");
        long limit = text == null ? DEFAULT_PAGE_ROWS : Parameters.parseCount("limit", text);
        if (limit < 1 || limit > MAX_PAGE_ROWS) {
            throw ApiException.createInvalid("limit must be from 1 to " + MAX_PAGE_ROWS + ", but is " + limit);
        }
        return (int) limit;
    }

    /** Answers with one page, or streams all pages. */
    public static void respond(Context context, List<String> columns, PageSource source) throws Exception {
        if (isPaged(context)) {
            Json.respond(context, source.readPage(context.queryParam("cursor"), getLimit(context)));
            return;
        }
        Page first = source.readPage(null, MAX_PAGE_ROWS);
        context.contentType(isCsv(context) ? Csv.CONTENT_TYPE : Json.LINES_TYPE)
                .res()
                .flushBuffer();
        stream(context, columns, sink -> {
            Page page = first;
            page.items().forEach(sink);
            while (page.nextCursor() != null) {
                page = source.readPage(page.nextCursor(), MAX_PAGE_ROWS);
                page.items().forEach(sink);
            }
        });
    }

    /** Writes to the body of a response, from a sink that cannot throw {@link IOException}. */
    public static void writeBytes(OutputStream body, byte[] bytes) {
        try {
            body.write(bytes);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Streams all rows. CSV has only {@code columns}. */
    public static void stream(Context context, List<String> columns, RowSource source) throws Exception {
        if (isCsv(context)) {
            Csv.write(context.contentType(Csv.CONTENT_TYPE).res().getOutputStream(), columns, source);
            return;
        }
        try (JsonGenerator json = Json.MAPPER.createGenerator(
                context.contentType(Json.LINES_TYPE).res().getOutputStream())) {
            source.forEachRow(row -> Json.writeLine(json, row));
        }
    }
}
