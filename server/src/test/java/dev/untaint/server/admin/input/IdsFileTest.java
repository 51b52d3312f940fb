package dev.untaint.server.admin.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these files, R1, R2 and T1 stand for whole ids. */
class IdsFileTest {
    private static final String FIRST_ID = "r03abc00000000001";
    private static final String SECOND_ID = "r03abc00000000002";
    private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "R1\nR2",
                "\n R1 \r\n\r\nR2\r\nR03ABC00000000001\r\n",
                "\ufeffrequest_id\r\nR1\r\nR2\r\n",
                "note,Request ID,trace_id\n\"a, \"\"b\"\"\nc\",R1,T1\n,\"R2\",T1\n,,\n",
                "Security export, January\n\ntime;request.id\n1;=\"R1\"\ntime;request.id\n2;'R2\u00a0\n",
                "Request IDs\n\nnote,request_id\nx,R1\ny,R2\n",
                "Request IDs;\nnote;request_id\nx;R1\ny;R2\n",
                "Time (day, month, year);Request ID\n1, 2, 3;R1\n1, 2, 4;R2\n",
                "note|request_id\rx|R1\ry|\u200bR2\r",
                "| note | request_id |\n|---|:--|\n| x | R1 |\n| y | R2 |\n",
                "sep=;\n\"note, long\";requestId\n1,5;R1\n2,5;R2\n",
                "note\trequest-id\n\tR1\nx\tR2\n",
                "{\"trace_id\":\"T1\",\"request_id\":\"R1\"}\r\n{\"input\":{\"request_id\":1},\"requestId\":\"R2\"}",
                "[\n  {\"request_id\": \"R1\", \"trace_id\": null},\n  \"R2\"\n]",
                "{\"request_ids\": [\"R1\", \"R2\"], \"trace_ids\": []}"
            })
    void readsRequestIds(String text) throws IOException {
        assertThat(parseFile(text, StandardCharsets.UTF_8))
                .isEqualTo(new IdsFile(List.of(FIRST_ID, SECOND_ID), List.of()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "time\tTrace ID\r\n1\tT1\r\n",
                "T1",
                "{\"traceId\": \"T1\"}",
                "{\"result\":{\"trace_id\":\"T1\"}}\n{\"result\":{\"trace_id\":\"T1\"},\"lastrow\":true}",
                "{\"data\":[{\"traceID\":\"T1\",\"spans\":[{\"traceID\":\"T1\",\"spanID\":\"1\"}]}]}",
                "{\"data\":{\"request_id\":\"R1\"},\"result\":null,\"trace_id\":\"T1\"}",
                "request_id,trace_id\n0b9f6d1e-5c1a-4f7e-9d2b-7a3c8e4f6a10,T1\n",
                "request_id,trace_id\n0b9f6d1e5c1a4f7e9d2b7a3c8e4f6a10,T1\n,T1\n"
            })
    void readsTraceIdsFromUtf16(String text) throws IOException {
        assertThat(parseFile("\ufeff" + text, StandardCharsets.UTF_16LE))
                .isEqualTo(new IdsFile(List.of(), List.of(TRACE_ID)));
    }

    @Test
    void namesWhyAFileCannotBeUsed() {
        Map.ofEntries(
                        Map.entry("", "holds no id"),
                        Map.entry("request_id\n", "holds no id"),
                        Map.entry("user,order\n1,2\n", "line 1 has several columns"),
                        Map.entry("note,request_id\nx,\n", "line 2 has no id"),
                        Map.entry("request_id,Request ID\nR1,R2\n", "two columns of ids"),
                        Map.entry("note,request_id\na,b,R1\n", "line 2 has more columns"),
                        Map.entry("x,R1\nnote,request_id\ny,R2\n", "line 1 has several columns"),
                        Map.entry("request_id\nT1\n", "which is a trace id"),
                        Map.entry("request_id\tagent\nR1\t\"a\nR2\tb\"\n", "line 3 ends a quoted cell"),
                        Map.entry("agent | request_id\n\"a | R1\nb\" | R2\n", "line 3 ends a quoted cell"),
                        Map.entry("request_id,trace_id\nR1x,T1\n", "not a request id"),
                        Map.entry("{\"data\":[{\"traceID\":\"T1\"},{}]}", "no member request_id"),
                        Map.entry("{\"traceId\":\"T1\",\"results\":[{\"request_id\":\"R1\"}]}", "member results"),
                        Map.entry("PK\0\0", "not text"),
                        Map.entry("request_id\n\"R1\n", "EOF reached"),
                        Map.entry("R1\n" + "x".repeat(11 << 20), "a row exceeds the limit"),
                        Map.entry("{\"request_id\":\"R1\"}\n{\"request_id\":\"R2", "line 2 is not valid JSON"),
                        Map.entry("{\"request_id\":null,\"trace_id\":\"T1\"}", "line 1 has no id"),
                        Map.entry("{\"items\":[{\"request_id\":\"R1\"}]}", "no member request_id"))
                .forEach((text, expected) -> assertThatThrownBy(() -> parseFile(text, StandardCharsets.UTF_8))
                        .hasMessageContaining(expected));
    }

    private static IdsFile parseFile(String text, Charset charset) throws IOException {
        String content = text.replace("R1", FIRST_ID).replace("R2", SECOND_ID).replace("T1", TRACE_ID);
        return IdsFile.parse(new ByteArrayInputStream(content.getBytes(charset)));
    }
}
