package dev.untaint.cli.terminal;

import tools.jackson.databind.JsonNode;

/** Describes requests, steps and ops in one line each. The result is not escaped. */
public final class StepText {
    private static final int MAX_VALUE_CHARS = 100;

    private StepText() {}

    public static String describeRequest(JsonNode request) {
        return "%s  %s by %s at %s%s"
                .formatted(
                        getText(request, "request_id"),
                        describeCall(request),
                        request.path("principal"),
                        getText(request, "time"),
                        request.hasNonNull("undone_by_repair")
                                ? ", undone by repair " + getText(request, "undone_by_repair")
                                : "");
    }

    public static String describeCall(JsonNode call) {
        return "%s/%s on key %s"
                .formatted(getText(call, "service"), getText(call, "handler"), formatValue(call.path("key")));
    }

    public static String describeOp(JsonNode op) {
        String name = getText(op, "op");
        String access = name + " " + formatValue(op.path("field"));
        String before = op.has("before") ? " (was " + formatValue(op.path("before")) + ")" : "";
        return switch (name) {
            case "get" -> access;
            case "at_least" -> access + " >= " + op.path("value") + ": " + op.path("result");
            case "set" -> access + " = " + formatValue(op.path("value")) + before;
            case "delete" -> access + before;
            case "add" -> access + " %+d".formatted(op.path("delta").asLong()) + before;
            case "apply" ->
                access + " " + getText(op, "operation") + "(" + formatValue(op.path("argument")) + ")"
                        + (op.has("result") ? " = " + formatValue(op.path("result")) : "") + before;
            case "send" -> "send " + getText(op, "request_id") + " to " + describeCall(op);
            case "emit" ->
                "emit " + getText(op, "effect_id") + " " + getText(op, "type") + " " + formatValue(op.path("payload"));
            default -> name;
        };
    }

    public static String describeChange(JsonNode change) {
        return "restore %s = %s (was %s)"
                .formatted(
                        formatValue(change.path("field")),
                        formatValue(change.path("after")),
                        formatValue(change.path("before")));
    }

    /** Returns a value as JSON, so that a string is quoted and cannot pass for a number or for the rest of the line. */
    public static String formatValue(JsonNode value) {
        String text = value.isNull() ? "absent" : value.toString();
        return text.length() <= MAX_VALUE_CHARS ? text : text.substring(0, MAX_VALUE_CHARS) + "...";
    }

    public static String getText(JsonNode row, String member) {
        return row.hasNonNull(member) ? row.path(member).asString("") : "-";
    }
}
