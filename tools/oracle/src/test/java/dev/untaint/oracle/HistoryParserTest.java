package dev.untaint.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

class HistoryParserTest {
    private static final String EXPORT = """
            {"type":"step","request_id":"r0000000000000001","parent_request_id":null,"trace_id":"t1","handler":"h",\
            "principal":"user","service":"s","shard":0,"key":"k","position":1,"ops":[\
            {"op":"set","field":"text","value":"é"},{"op":"set","field":"bytes","value":{"base64":"/w=="}},\
            {"op":"set","field":"gone","value":1},{"op":"delete","field":"gone"},{"op":"get_all"},\
            {"op":"apply","field":"max","operation":"keep_maximum","argument":4,"result":4}]}
            {"type":"step","request_id":"r0000000000000002","parent_request_id":null,"trace_id":"t2",\
            "principal":"forger","service":"s","shard":0,"key":"k","position":2,"ops":[\
            {"op":"get","field":"text","version":1},{"op":"add","field":"n","delta":5},\
            {"op":"at_least","field":"n","value":5,"result":true},{"op":"send","request_id":"r0000000000000003"},\
            {"op":"emit","effect_id":"e1","type":"email"}]}
            {"type":"activation","repair_id":"1","epoch":1,"service":"s","shard":0,"position":3}
            """;

    private static Oracle parseExport(String export) {
        Selector selector = Selector.ofPrincipal("forger", Long.MIN_VALUE, Long.MAX_VALUE);
        Oracle oracle =
                new Oracle(List.of(new Repair(selector, new long[] {2, 3}, new long[] {2})), Evidence.KEEP_MAXIMUM);
        oracle.readHistory(new ByteArrayInputStream(export.getBytes(StandardCharsets.UTF_8)));
        return oracle;
    }

    @Test
    void parsesEveryOpAndValue() {
        Verification verification = parseExport(EXPORT).replay();
        verification.checkChange(1, "s", "k", "n", Value.of(5), Value.ABSENT);

        assertThat(verification.getExpectedValues("s", "k"))
                .isEqualTo(Map.of("text", Value.of("é"), "bytes", Value.of(new byte[] {-1}), "max", Value.of(4)));
        assertThat(verification.finish().examples()).isEmpty();
    }

    @Test
    void acceptsEmptyExport() {
        assertThat(parseExport("").replay().finish().stepCount()).isZero();
    }

    @Test
    void rejectsTruncatedOrUnknownInput() {
        assertThatThrownBy(() -> parseExport(EXPORT.substring(0, 200))).isInstanceOf(JacksonException.class);
        assertThatThrownBy(() -> parseExport(EXPORT.replace("get_all", "scan"))).hasMessageContaining("unknown op");
    }

    @Test
    void requestIdHoldsItsCreationTime() {
        long requestId = RequestIds.parse("r00000001f47fffff");
        assertThat(Instant.ofEpochMilli(RequestIds.getTimeMillis(requestId))).isEqualTo("2026-01-01T00:00:01Z");
        assertThat(RequestIds.format(requestId)).isEqualTo("r00000001f47fffff");
    }
}
