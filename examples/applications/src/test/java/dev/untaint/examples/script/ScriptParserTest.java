package dev.untaint.examples.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.Value;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ScriptParserTest {
    private final ScriptParser parser = new ScriptParser(Set.of("s0"));

    @Test
    void keepsIntegersAndStringsApart() {
        JsonNode script = createScript("""
                {"op": "set", "field": "a", "value": -9223372036854775808}, {"op": "set", "field": "a", "value": "5"}
                """);

        assertThat(parser.parseCommand(script))
                .containsExactly(new Op.SetValue("a", Value.of(Long.MIN_VALUE)), new Op.SetValue("a", Value.of("5")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"op": "increment"}                                               | op
            {"op": "get"}                                                     | field
            {"op": "set", "field": "a", "value": 1.5}                         | value
            {"op": "set", "field": "a", "value": "\\ud800"}                   | value
            {"op": "add", "field": "a", "delta": 9223372036854775808}         | delta
            {"op": "at_least", "field": "a", "value": 1, "stop_if_false": 1}  | stop_if_false
            {"op": "call", "service": "s1", "key": "k", "ops": []}            | service
            {"op": "emit", "type": "fax", "payload": 1}                       | type
            {"op": "sleep", "ms": -1}                                         | ms
            """)
    void namesTheInvalidMemberOfANestedScript(String op, String expectedMember) {
        JsonNode script = createScript(nestOp("call", nestOp("send", op)));

        assertThatExceptionOfType(InvalidRequestException.class)
                .isThrownBy(() -> parser.parseCommand(script))
                .withMessageStartingWith("member '" + expectedMember + "'");
    }

    @Test
    void refusesAWriteAnywhereInAQuery() {
        JsonNode script = createScript(nestOp("call", "{\"op\": \"delete\", \"field\": \"a\"}"));

        assertThatExceptionOfType(InvalidRequestException.class)
                .isThrownBy(() -> parser.parseQuery(script))
                .withMessageContaining("delete");
    }

    private static String nestOp(String kind, String op) {
        return "{\"op\": \"%s\", \"service\": \"s0\", \"key\": \"k\", \"ops\": [%s]}".formatted(kind, op);
    }

    private static JsonNode createScript(String ops) {
        return JsonMapper.shared().readTree("{\"ops\": [" + ops + "]}");
    }
}
