package dev.untaint.model.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WriteProjectionTest {
    private static final long TIME_MILLIS = Ids.START_MILLIS + 5_000;
    private static final long ID = Ids.create(TIME_MILLIS - 40, 3, false, 2);
    private static final RequestInfo REQUEST = new RequestInfo(ID, ID - 9, "user-42", new TraceId(-1, 7));
    private static final byte[] EMPTY = new byte[0];

    static Stream<String> listTexts() {
        return Stream.of(
                "",
                "0",
                "000",
                "007",
                "a-100",
                "1é20",
                "10.00",
                "-5",
                "1.2.3.4",
                "1.2.3.4.5",
                "9".repeat(19),
                "1" + "0".repeat(40),
                "x".repeat(126) + "1",
                "x".repeat(127) + "1");
    }

    @ParameterizedTest
    @MethodSource("listTexts")
    void keysFieldsAndPayloadsSurviveTheirTemplate(String text) {
        Op emit = new Op.Emit(ID + 1, "email", text.getBytes(StandardCharsets.UTF_8), 30);
        StreamRecord.Step step = createStep(text, new Op.Get("read", 4), new Op.Add(text, new Value.Int(8), -3), emit);

        StreamRecord.Step row = projectStep(step, StepColumn.WRITES);

        assertThat(row.request().id()).isEqualTo(ID);
        assertThat(row.key()).isEqualTo(text);
        assertThat(row.ops()).usingRecursiveComparison().isEqualTo(List.of(new Op.Add(text, Value.ABSENT, -3), emit));
    }

    @Test
    void hotKeyWithoutANumberMovesToTheTemplate() {
        RecordTemplate row = new RecordTemplate();
        for (int index = 0; index < 20; index++) {
            for (String key : List.of("x".repeat(index + 1), "platform")) {
                assertThat(projectStep(createStep(key, new Op.Add("a", Value.ABSENT, 1)), StepColumn.WRITES, row)
                                .key())
                        .isEqualTo(key);
            }
        }

        assertThat(row.getValues().size()).isEqualTo(1);
    }

    @Test
    void stepWithASendKeepsItsRequest() {
        StreamRecord.Step step = createStep(
                "k",
                new Op.Put("a", new Value.Int(1), new Value.Int(2)),
                new Op.Apply("b", new Value.Int(1), "max", new Value.Int(5), new Value.Int(5)),
                new Op.Send(ID + 2, "order", "o", "ship", new byte[] {1}, 9));

        StreamRecord.Step row = projectStep(step, StepColumn.WRITES);

        assertThat(row.request()).isEqualTo(REQUEST);
        assertThat(row.ops())
                .usingRecursiveComparison()
                .isEqualTo(List.of(
                        new Op.Put("a", Value.ABSENT, Value.ABSENT),
                        new Op.Apply("b", Value.ABSENT, "", Value.ABSENT, Value.ABSENT),
                        new Op.Send(ID + 2, "", "", "", EMPTY, 0)));
    }

    @Test
    void startOfAChildRequestKeepsItsRequestAndItsTimes() {
        assertThat(projectStep(createStep("k", new Op.Add("a", Value.ABSENT, 1)), StepColumn.STARTS))
                .usingRecursiveComparison()
                .isEqualTo(new StreamRecord.Step(
                        REQUEST, "", "k", "settle", TIME_MILLIS, 0, List.of(), EMPTY, TIME_MILLIS - 6, Outcome.OK));
    }

    private static StreamRecord.Step createStep(String key, Op... ops) {
        return new StreamRecord.Step(
                REQUEST, "", key, "settle", TIME_MILLIS, 2, List.of(ops), new byte[] {5}, TIME_MILLIS - 6, Outcome.OK);
    }

    private static StreamRecord.Step projectStep(StreamRecord.Step step, StepColumn column) {
        return projectStep(step, column, new RecordTemplate());
    }

    private static StreamRecord.Step projectStep(StreamRecord.Step step, StepColumn column, RecordTemplate row) {
        byte[] bytes = StreamRecord.CODEC.encode(step);
        WriteProjection.projectStep(new RecordView().wrap(bytes, 0, bytes.length), column, row);
        ByteWriter expanded = new ByteWriter();
        RecordTemplate.expand(
                new ByteReader(row.getTemplate().toByteArray()),
                new ByteReader(row.getValues().toByteArray()),
                ID,
                expanded);
        return (StreamRecord.Step) StreamRecord.CODEC.decode(expanded.toByteArray());
    }
}
