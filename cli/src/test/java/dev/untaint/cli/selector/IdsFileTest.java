package dev.untaint.cli.selector;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdsFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r1\nr2",
                "\n r1 \r\n\r\nr2\r\nr1\r\n",
                "\ufeffrequest_id\r\nr1\r\nr2\r\n",
                "note,Request ID,trace_id\n\"a, \"\"b\"\"\nc\",r1,t1\n,\"r2\",t2\n,,\n",
                "Security export, January\n\ntime;request.id\n1;=\"R1\"\ntime;request.id\n2;'r2\u00a0\n",
                "note|request_id\rx|r1\ry|\u200br2\r",
                "sep=;\n\"note, long\";requestId\n1,5;r1\n2,5;r2\n",
                "note\trequest-id\n\tr1\nx\tr2\n"
            })
    void readsRequestIds(String text) throws IOException {
        assertThat(IdsFile.read(Files.writeString(directory.resolve("ids"), text)))
                .isEqualTo(new IdsFile(false, List.of("r1", "r2")));
    }

    @Test
    void readsTraceIdsFromUtf16() throws IOException {
        Path file = Files.writeString(directory.resolve("ids"), "\ufefftime\tTrace ID\r\n1\tt1\r\n", UTF_16LE);

        assertThat(IdsFile.read(file)).isEqualTo(new IdsFile(true, List.of("t1")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "request_id\n",
                "user,order\n1,2\n",
                "note,request_id\nx,\n",
                "request_id,Request ID\nr1,r2\n",
                "note,request_id\na,b,r1\n",
                "PK\0\0",
                "request_id\n\"r1\n"
            })
    void refusesAFileWithoutUsableIds(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("ids"), text);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> IdsFile.read(file))
                .withMessageContaining(file.toString());
    }
}
