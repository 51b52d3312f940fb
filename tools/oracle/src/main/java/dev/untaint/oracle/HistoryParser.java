package dev.untaint.oracle;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Parses the JSON Lines of {@code GET /v1/history}, one line at a time. */
final class HistoryParser {
    private static final ObjectReader LINE_READER = JsonMapper.shared().readerFor(JsonNode.class);

    private HistoryParser() {}

    static void parse(InputStream export, Oracle oracle) {
        try (MappingIterator<JsonNode> lines = LINE_READER.readValues(LINE_READER.createParser(export))) {
            while (lines.hasNextValue()) {
                addLine(lines.nextValue(), oracle);
            }
        }
    }

    private static void addLine(JsonNode line, Oracle oracle) {
        ShardId shard =
                new ShardId(getString(line, "service"), line.required("shard").intValue());
        long position = getLong(line, "position");
        switch (getString(line, "type")) {
            case "step" -> oracle.addStep(parseStep(line, shard, position));
            case "activation" ->
                oracle.addActivation(shard, position, line.required("epoch").intValue());
            default -> throw new IllegalArgumentException("history line has an unknown type: " + line);
        }
    }

    private static Step parseStep(JsonNode line, ShardId shard, long position) {
        List<Op> ops = new ArrayList<>();
        for (JsonNode op : line.path("implicit_ops")) {
            ops.add(parseOp(op));
        }
        for (JsonNode op : line.required("ops")) {
            ops.add(parseOp(op));
        }
        // A consequence counts as a child of the request that has emitted its cause.
        JsonNode parent = line.has("cause") ? line.at("/cause/request_id") : line.path("parent_request_id");
        return new Step(
                shard,
                position,
                getString(line, "key"),
                RequestIds.parse(getString(line, "request_id")),
                parent.isString() ? RequestIds.parse(parent.stringValue()) : RequestIds.NONE,
                line.path("principal").stringValue(""),
                line.path("trace_id").stringValue(""),
                ops);
    }

    private static Op parseOp(JsonNode op) {
        return switch (getString(op, "op")) {
            case "get" ->
                op.has("derived") ? parseDerivedRead(op) : new Op.Get(getString(op, "field"), getLong(op, "version"));
            case "get_all" -> new Op.GetAll();
            case "at_least" -> parseAtLeast(getString(op, "field"), op);
            case "set" -> new Op.Set(getString(op, "field"), JsonValues.parse(op.required("value")));
            case "delete" -> new Op.Set(getString(op, "field"), Value.ABSENT);
            case "add" -> new Op.Add(getString(op, "field"), getLong(op, "delta"));
            case "apply" ->
                new Op.Apply(
                        getString(op, "field"),
                        getString(op, "operation"),
                        JsonValues.parse(op.path("argument")),
                        JsonValues.parse(op.path("result")));
            case "send" -> new Op.Send(RequestIds.parse(getString(op, "request_id")));
            case "emit" -> new Op.Emit(getString(op, "effect_id"), getString(op, "type"));
            default -> throw new IllegalArgumentException("history line has an unknown op: " + op);
        };
    }

    private static Op.AtLeast parseAtLeast(String field, JsonNode check) {
        return new Op.AtLeast(
                field, getLong(check, "value"), check.required("result").booleanValue());
    }

    private static Op.DerivedRead parseDerivedRead(JsonNode op) {
        String field = getString(op, "field");
        List<Op.DiscardedUpdate> updates = new ArrayList<>();
        for (JsonNode update : op.required("updates")) {
            List<Op.AtLeast> checks = new ArrayList<>();
            for (JsonNode check : update.required("checks")) {
                checks.add(parseAtLeast(field, check));
            }
            updates.add(new Op.DiscardedUpdate(
                    update.required("operation").isNull() ? null : getString(update, "operation"),
                    JsonValues.parse(update.required("argument")),
                    checks,
                    update.has("read_value") ? JsonValues.parse(update.required("read_value")) : null));
        }
        return new Op.DerivedRead(field, getLong(op, "version"), updates);
    }

    private static String getString(JsonNode object, String name) {
        return object.required(name).stringValue();
    }

    private static long getLong(JsonNode object, String name) {
        return object.required(name).longValue();
    }
}
