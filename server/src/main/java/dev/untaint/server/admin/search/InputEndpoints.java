package dev.untaint.server.admin.search;

import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.QueryCheck;
import dev.untaint.server.admin.format.SelectorJson;
import dev.untaint.server.admin.input.IdsFile;
import dev.untaint.server.admin.input.TimeText;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LocalReplicas;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The calls through which the command line and the console read a person's times and files of ids. */
public final class InputEndpoints {
    private record TimeRange(
            @Nullable String from, @Nullable String to) {}

    private final LocalReplicas local;

    public InputEndpoints(AdminServices services) {
        local = services.local();
    }

    public void register(RoutesConfig routes) {
        routes.get("/v1/time-range", this::parseTimeRange, QueryCheck.accept("from", "to"));
        routes.post(AccessControl.ID_FILES_PATH, this::parseIdsFile);
    }

    private void parseTimeRange(Context context) {
        Instant now = Instant.ofEpochMilli(local.getClusterTimeMillis());
        Instant from = parseTime(context, "from", new TimeText(now, LocalTime.MIN));
        Instant to = parseTime(context, "to", new TimeText(now, LocalTime.MAX));
        if (from != null && from.isAfter(now)) {
            throw ApiException.createInvalid("from " + from + " is in the future");
        }
        if (from != null && to != null) {
            SelectorJson.checkOrder(from.toEpochMilli(), to.toEpochMilli());
        }
        Json.respond(context, new TimeRange(from == null ? null : from.toString(), to == null ? null : to.toString()));
    }

    private static @Nullable Instant parseTime(Context context, String name, TimeText parser) {
        String text = context.queryParam(name);
        try {
            return text == null ? null : parser.parse(text).truncatedTo(ChronoUnit.MILLIS);
        } catch (DateTimeException error) {
            throw ApiException.createInvalid(name + " '" + text + "' cannot be used: " + error.getMessage());
        }
    }

    /** One at a time, which bounds the memory. The body has arrived by now. */
    private synchronized void parseIdsFile(Context context) {
        boolean isCompressed = "gzip".equalsIgnoreCase(context.header(Header.CONTENT_ENCODING));
        InputStream body = new ByteArrayInputStream(context.bodyAsBytes());
        try (InputStream file = isCompressed ? new GZIPInputStream(body) : body) {
            Json.respond(context, IdsFile.parse(file));
        } catch (IOException | UncheckedIOException | IllegalArgumentException error) {
            Throwable cause = error instanceof UncheckedIOException ? Objects.requireNonNull(error.getCause()) : error;
            throw ApiException.createInvalid("cannot use the file of ids: " + cause.getMessage());
        }
    }
}
