package dev.untaint.server.admin.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class CsvTest {
    @ParameterizedTest
    @ValueSource(strings = {"=1+1", "+1", "-1", "@SUM(A1)", " =1", "\uFF1D1"})
    void marksTextThatStartsAFormula(String text) throws Exception {
        assertThat(writeRow(Json.createObject().put("a", text))).isEqualTo("\"'" + text + "\",");
    }

    @Test
    void marksAFormulaAfterAnotherLocalesDelimiter() throws Exception {
        assertThat(writeRow(Json.createObject().put("a", "x;=1").put("b", "y\n=2")))
                .isEqualTo("\"x;'=1\",\"y\n'=2\"");
    }

    @Test
    void keepsNumbersAndOrdinaryText() throws Exception {
        assertThat(writeRow(Json.createObject().put("a", -70).put("b", "a-b, \"c\"; d")))
                .isEqualTo("\"-70\",\"a-b, \"\"c\"\"; d\"");
    }

    private static String writeRow(ObjectNode row) throws Exception {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Csv.write(output, List.of("a", "b"), sink -> sink.accept(row));
        return output.toString(StandardCharsets.UTF_8)
                .replaceFirst("\"a\",\"b\"\r\n", "")
                .replaceFirst("\r\n$", "");
    }
}
