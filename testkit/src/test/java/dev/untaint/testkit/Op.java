package dev.untaint.testkit;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** An operation of the {@code script} application. Calls and sends go to {@code s1}. */
record Op(Map<String, Object> members) {
    static List<Map<String, Object>> toJson(Op... ops) {
        return Arrays.stream(ops).map(Op::members).toList();
    }

    static Op get(String field) {
        return new Op(Map.of("op", "get", "field", field));
    }

    static Op getAll() {
        return new Op(Map.of("op", "get_all"));
    }

    /** Skips the call's remaining operations unless {@code field} is at least {@code value}. */
    static Op requireAtLeast(String field, long value) {
        return new Op(Map.of("op", "at_least", "field", field, "value", value, "stop_if_false", true));
    }

    static Op set(String field, Object value) {
        return new Op(Map.of("op", "set", "field", field, "value", value));
    }

    static Op add(String field, long delta) {
        return new Op(Map.of("op", "add", "field", field, "delta", delta));
    }

    static Op call(String key, Op... ops) {
        return new Op(Map.of("op", "call", "service", "s1", "key", key, "ops", toJson(ops)));
    }

    static Op send(String key, Op... ops) {
        return new Op(Map.of("op", "send", "service", "s1", "key", key, "ops", toJson(ops)));
    }

    static Op sendDelayed(String key, long delayMillis, Op... ops) {
        return new Op(Map.of("op", "send", "service", "s1", "key", key, "ops", toJson(ops), "delay_ms", delayMillis));
    }

    static Op emit(String type, long delayMillis) {
        return new Op(Map.of("op", "emit", "type", type, "payload", "payload", "delay_ms", delayMillis));
    }

    static Op sleep(long millis) {
        return new Op(Map.of("op", "sleep", "ms", millis));
    }
}
