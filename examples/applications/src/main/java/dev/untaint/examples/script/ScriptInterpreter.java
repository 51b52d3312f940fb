package dev.untaint.examples.script;

import dev.untaint.api.CommandContext;
import dev.untaint.api.Field;
import dev.untaint.api.FieldValues;
import dev.untaint.api.QueryContext;
import dev.untaint.api.Value;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Runs the operations of one call on its context. */
final class ScriptInterpreter {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final String RESULTS = "results";

    private ScriptInterpreter() {}

    static JsonNode runCommand(CommandContext context, List<Op> ops) {
        return runOps(ops, op -> runCommandOp(context, op));
    }

    static JsonNode runQuery(QueryContext context, List<Op.QueryOp> ops) {
        return runOps(ops, op -> runQueryOp(context, op));
    }

    private static <T extends Op> JsonNode runOps(List<T> ops, Function<T, JsonNode> runner) {
        ObjectNode output = JSON.objectNode();
        ArrayNode results = output.putArray(RESULTS);
        for (T op : ops) {
            JsonNode result = runner.apply(op);
            results.add(result);
            if (op instanceof Op.AtLeast atLeast && atLeast.stopIfFalse() && !result.booleanValue()) {
                break;
            }
        }
        return output;
    }

    private static JsonNode runCommandOp(CommandContext context, Op op) {
        return switch (op) {
            case Op.SetValue(String field, Value value) -> runVoid(() -> context.set(Field.untyped(field), value));
            case Op.Delete(String field) -> runVoid(() -> context.delete(Field.untyped(field)));
            case Op.Add(String field, long delta) -> runVoid(() -> context.add(Field.int64(field), delta));
            case Op.Call(String service, String key, JsonNode script) ->
                context.call(ScriptApplication.getCommand(service), key, script).path(RESULTS);
            case Op.Send(Op.Call call, var delay) ->
                JSON.stringNode(
                        context.send(ScriptApplication.getCommand(call.service()), call.key(), call.script(), delay));
            case Op.Emit emit -> JSON.stringNode(context.emit(emit.type(), emit.payload(), emit.delay()));
            case Op.QueryOp queryOp -> runQueryOp(context, queryOp);
        };
    }

    private static JsonNode runQueryOp(QueryContext context, Op.QueryOp op) {
        return switch (op) {
            case Op.Get(String field) -> toJson(context.get(Field.untyped(field)));
            case Op.GetAll() -> toJsonObject(context.getAll());
            case Op.AtLeast atLeast ->
                JSON.booleanNode(context.atLeast(Field.int64(atLeast.field()), atLeast.threshold()));
            case Op.Call(String service, String key, JsonNode script) ->
                context.call(ScriptApplication.getQuery(service), key, script).path(RESULTS);
            case Op.Sleep sleep -> runVoid(() -> context.sleep(sleep.duration()));
        };
    }

    private static JsonNode runVoid(Runnable action) {
        action.run();
        return JSON.nullNode();
    }

    private static JsonNode toJsonObject(FieldValues fields) {
        ObjectNode object = JSON.objectNode();
        fields.names().forEach(name -> object.set(name, toJson(fields.get(Field.untyped(name)))));
        return object;
    }

    private static JsonNode toJson(@Nullable Value value) {
        return switch (value) {
            case null -> JSON.nullNode();
            case Value.Int64 integer -> JSON.numberNode(integer.value());
            case Value.Bytes bytes -> JSON.stringNode(bytes.asString());
        };
    }
}
