package dev.untaint.examples.script;

import dev.untaint.api.EffectType;
import dev.untaint.api.Value;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** One validated operation of a script. A nested script stays JSON, since it is sent to another call. */
sealed interface Op {
    /** An operation that a query may run. */
    sealed interface QueryOp extends Op {}

    record Get(String field) implements QueryOp {}

    record GetAll() implements QueryOp {}

    record AtLeast(String field, long threshold, boolean stopIfFalse) implements QueryOp {}

    record Call(String service, String key, JsonNode script) implements QueryOp {}

    record Sleep(Duration duration) implements QueryOp {}

    record SetValue(String field, Value value) implements Op {}

    record Delete(String field) implements Op {}

    record Add(String field, long delta) implements Op {}

    record Send(Call call, Duration delay) implements Op {}

    record Emit(EffectType<JsonNode> type, JsonNode payload, Duration delay) implements Op {}
}
