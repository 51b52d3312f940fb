package dev.untaint.server.admin.format;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.RootCallFilter;
import io.javalin.http.Context;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Reads and builds query parameters. */
public final class Parameters {
    private Parameters() {}

    public static String require(Context context, String name) {
        String value = context.queryParam(name);
        if (value == null) {
            throw ApiException.createInvalid("the call needs the parameter " + name);
        }
        return value;
    }

    public static boolean isTrue(Context context, String name) {
        checkChoice(context, name, List.of("true", "false"));
        return "true".equals(context.queryParam(name));
    }

    /** Throws 400 if the call has the parameter with another value than {@code choices}, which would match nothing. */
    public static void checkChoice(Context context, String name, List<String> choices) {
        String value = context.queryParam(name);
        if (value != null && !choices.contains(value)) {
            throw ApiException.createInvalid(name + " must be one of " + choices + ", but is " + value);
        }
    }

    /** Parses a number that is not negative. */
    public static long parseCount(String name, String text) {
        if (!text.matches("\\d{1,18}")) {
            throw ApiException.createInvalid(name + " is invalid: " + text);
        }
        return Long.parseLong(text);
    }

    /** Parses the cursor of a request search, which may be any {@code long} that is not negative. */
    public static long parseSearchCursor(String text) {
        return text.matches("\\d{19}") && text.compareTo(Long.toString(Long.MAX_VALUE)) <= 0
                ? Long.parseLong(text)
                : parseCount("cursor", text);
    }

    public static long getRepairId(Context context) {
        try {
            return Long.parseLong(context.pathParam("id"));
        } catch (NumberFormatException _) {
            throw ApiException.createNotFound("repair " + context.pathParam("id") + " does not exist");
        }
    }

    public static long parseRequestId(String text) {
        long id = Ids.parseRequestId(text);
        if (id == Ids.NONE) {
            throw ApiException.createInvalid(
                    text + (TraceId.parse(text) == null ? " is not a request id" : " is a trace id, not a request id"));
        }
        return id;
    }

    /** Returns the query string of those of {@code names} that the call has. */
    public static String copy(Context context, List<String> names) {
        return names.stream()
                .filter(name -> context.queryParam(name) != null)
                .map(name -> name + "=" + URLEncoder.encode(require(context, name), StandardCharsets.UTF_8))
                .collect(Collectors.joining("&"));
    }

    /** Returns a test that each of {@code names} that the call has equals the row's member of that name. */
    public static Predicate<JsonNode> createFilter(Context context, List<String> names) {
        Predicate<JsonNode> filter = _ -> true;
        for (String name : names) {
            String expected = context.queryParam(name);
            if (expected != null) {
                filter = filter.and(createCondition(name, expected));
            }
        }
        return filter;
    }

    private static Predicate<JsonNode> createCondition(String name, String expected) {
        if (name.equals("handler")) {
            RootCallFilter filter = new RootCallFilter(null, expected);
            return row -> filter.matches(Json.getText(row, "service"), Json.getText(row, name));
        } else if (name.endsWith("request_id") && !expected.isEmpty()) {
            long id = parseRequestId(expected);
            return row -> Json.getRequestId(row, name) == id;
        }
        return row -> expected.equals(Json.getText(row, name));
    }
}
