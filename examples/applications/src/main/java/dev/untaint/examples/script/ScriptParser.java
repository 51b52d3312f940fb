package dev.untaint.examples.script;

import dev.untaint.api.EffectType;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.Value;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;

/**
 * Validates a script with all the scripts nested in it, so that an invalid one is refused before any step commits.
 * Every error is an {@link InvalidRequestException}.
 */
final class ScriptParser {
    private static final long MAX_DURATION_MILLIS = Duration.ofDays(365).toMillis();
    private static final int MAX_QUOTED_CHARS = 80;

    private final Set<String> services;

    ScriptParser(Set<String> services) {
        this.services = services;
    }

    List<Op> parseCommand(@Nullable JsonNode script) {
        return parseTree(script, Op.class);
    }

    List<Op.QueryOp> parseQuery(@Nullable JsonNode script) {
        return parseTree(script, Op.QueryOp.class);
    }

    private <T extends Op> List<T> parseTree(@Nullable JsonNode script, Class<T> allowedType) {
        List<T> ops = parseOps(script == null ? MissingNode.getInstance() : script, allowedType);
        Queue<Op> unvisited = new ArrayDeque<>(ops);
        while (!unvisited.isEmpty()) {
            Op op = unvisited.remove();
            if ((op instanceof Op.Send send ? send.call() : op) instanceof Op.Call call) {
                unvisited.addAll(parseOps(call.script(), allowedType));
            }
        }
        return ops;
    }

    private <T extends Op> List<T> parseOps(JsonNode script, Class<T> allowedType) {
        return getOps(script)
                .valueStream()
                .map(json -> {
                    Op op = parseOp(json);
                    if (!allowedType.isInstance(op)) {
                        throw new InvalidRequestException("a query cannot run the op " + json.get("op"));
                    }
                    return allowedType.cast(op);
                })
                .toList();
    }

    private Op parseOp(JsonNode op) {
        return switch (getString(op, "op")) {
            case "get" -> new Op.Get(getString(op, "field"));
            case "get_all" -> new Op.GetAll();
            case "at_least" -> new Op.AtLeast(getString(op, "field"), getLong(op, "value"), getStopIfFalse(op));
            case "set" -> new Op.SetValue(getString(op, "field"), toValue(getValue(op, "value")));
            case "delete" -> new Op.Delete(getString(op, "field"));
            case "add" -> new Op.Add(getString(op, "field"), getLong(op, "delta"));
            case "call" -> parseCall(op);
            case "send" -> new Op.Send(parseCall(op), getDelay(op));
            case "emit" -> new Op.Emit(getEffectType(op), getValue(op, "payload"), getDelay(op));
            case "sleep" -> new Op.Sleep(getDuration(op, "ms"));
            default -> throw createError(op, "op", "the name of an operation");
        };
    }

    private Op.Call parseCall(JsonNode op) {
        String service = getString(op, "service");
        if (!services.contains(service)) {
            throw createError(op, "service", "the name of a service");
        }
        JsonNode script = JsonNodeFactory.instance.objectNode().set("ops", getOps(op));
        return new Op.Call(service, getString(op, "key"), script);
    }

    private static EffectType<JsonNode> getEffectType(JsonNode op) {
        return switch (getString(op, "type")) {
            case "email" -> ScriptApplication.EMAIL;
            case "reservation" -> ScriptApplication.RESERVATION;
            default -> throw createError(op, "type", "\"email\" or \"reservation\"");
        };
    }

    private static JsonNode getOps(JsonNode script) {
        return getMember(script, "ops", JsonNode::isArray, "an array");
    }

    private static boolean getStopIfFalse(JsonNode op) {
        return op.hasNonNull("stop_if_false")
                && getMember(op, "stop_if_false", JsonNode::isBoolean, "a boolean")
                        .booleanValue();
    }

    private static Duration getDelay(JsonNode op) {
        return op.hasNonNull("delay_ms") ? getDuration(op, "delay_ms") : Duration.ZERO;
    }

    private static Duration getDuration(JsonNode op, String name) {
        long millis = getLong(op, name);
        if (millis < 0 || millis > MAX_DURATION_MILLIS) {
            throw createError(op, name, "in 0.." + MAX_DURATION_MILLIS);
        }
        return Duration.ofMillis(millis);
    }

    private static String getString(JsonNode op, String name) {
        return getMember(op, name, ScriptParser::isText, "a Unicode string").stringValue();
    }

    private static long getLong(JsonNode op, String name) {
        return getMember(op, name, ScriptParser::isLong, "a 64-bit integer").longValue();
    }

    private static JsonNode getValue(JsonNode op, String name) {
        return getMember(op, name, value -> isLong(value) || isText(value), "a 64-bit integer or a Unicode string");
    }

    private static Value toValue(JsonNode value) {
        return value.isString() ? Value.of(value.stringValue()) : Value.of(value.longValue());
    }

    private static boolean isLong(JsonNode value) {
        return value.isIntegralNumber() && value.canConvertToLong();
    }

    /** JSON can escape an unpaired surrogate, which UTF-8 would store as a question mark. */
    private static boolean isText(JsonNode value) {
        return value.isString()
                && value.stringValue()
                        .codePoints()
                        .noneMatch(point -> point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE);
    }

    private static JsonNode getMember(JsonNode object, String name, Predicate<JsonNode> isValid, String expected) {
        JsonNode member = object.path(name);
        if (!isValid.test(member)) {
            throw createError(object, name, expected);
        }
        return member;
    }

    private static InvalidRequestException createError(JsonNode object, String name, String expected) {
        String actual = object.has(name) ? object.path(name).toString() : "missing";
        return new InvalidRequestException("member '%s' must be %s, but is %s"
                .formatted(name, expected, actual.substring(0, Math.min(actual.length(), MAX_QUOTED_CHARS))));
    }
}
