package dev.untaint.model.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.StoreLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Version 2 of a step's record. If the golden value changes, the format needs a new version. */
class StepFormatTest {
    private static final long TIME_MILLIS = Ids.START_MILLIS + 1_000;
    private static final long ID = Ids.create(TIME_MILLIS, 1, false, 2);
    private static final long TIMESTAMP = Timestamps.createNext(Timestamps.createFirst(TIME_MILLIS + 3), 5);

    static Stream<StepDetails> createDetails() {
        List<Suspension> suspensions = List.of(
                new Suspension(
                        Suspension.Kind.CALLS,
                        -2,
                        List.of(
                                new RecordedOutput(Outcome.OK, new byte[] {7}),
                                new RecordedOutput(Outcome.UNAVAILABLE, new byte[0]))),
                new Suspension(Suspension.Kind.SLEEP, 3, List.of()));
        var fields = List.of(new ResumePoint.ObservedField("a", new Value.Int(4)));
        return Stream.of(
                new StepDetails(
                        2,
                        new byte[] {1},
                        suspensions,
                        false,
                        null,
                        null,
                        List.of(new StepDetails.PairedEmit(0, 9, true, false, null)),
                        new KeyedRun(ID - 3, ID - 1),
                        new ResumePoint(new CallOwner.Caller(3, 4, -5), 1, 2, true, 6, fields)),
                new StepDetails(
                        0,
                        null,
                        List.of(),
                        false,
                        null,
                        null,
                        List.of(new StepDetails.PairedEmit(
                                1, 9, true, false, new StepDetails.PairedEmit.Pairing("email", -7, 8, 6, true))),
                        new KeyedRun(ID - 3, ID - 1),
                        null),
                new StepDetails(0, new byte[20_000], List.of(), false, Outcome.OK, null, List.of(), null, null),
                new StepDetails(
                        9,
                        null,
                        List.of(),
                        true,
                        Outcome.HANDLER_FAILED,
                        new byte[200],
                        List.of(),
                        null,
                        new ResumePoint(new CallOwner.Client(-1, 2, 3), 40, 0, false, 0, List.of())),
                new StepDetails(
                        0,
                        null,
                        List.of(),
                        false,
                        null,
                        null,
                        List.of(),
                        null,
                        new ResumePoint(new CallOwner.Sender(), 0, 0, false, 1, fields)));
    }

    @Test
    void hasItsGoldenEncoding() {
        assertThat(HexFormat.of()
                        .formatHex(StreamRecord.CODEC.encode(
                                createStep(createDetails().findFirst().orElseThrow()))))
                .isEqualTo("7f80020400f401000000040103616e6e0131016b01680285402fe7040201010208feffffff0207"
                        + "01050103000000010012010002040d0304000000fbffffff020600000001016101080100016107");
    }

    @ParameterizedTest
    @MethodSource("createDetails")
    void survivesRoundTripAndReportsWhetherItChangesTheStore(StepDetails details) {
        StreamRecord.Step step = createStep(details);
        byte[] bytes = StreamRecord.CODEC.encode(step);
        List<Mutation> mutations = new ArrayList<>();
        StoreLayout.forEachMutation(1, step, mutations::add);

        RecordView view = new RecordView().wrap(bytes, 0, bytes.length);

        assertThat(view.getTimestamp()).isEqualTo(TIMESTAMP);
        assertThat(view.hasCallState()).isEqualTo(!mutations.isEmpty());
        assertThat(view.decode()).usingRecursiveComparison().isEqualTo(step);
    }

    @Test
    void rejectsEveryTruncationAndEveryChangeThatCannotBeApplied() {
        byte[] bytes =
                StreamRecord.CODEC.encode(createStep(createDetails().findFirst().orElseThrow()));
        int rejectedCount = 0;
        for (int index = 0; index < bytes.length; index++) {
            byte[] truncated = Arrays.copyOf(bytes, index);
            assertThatThrownBy(() -> StreamRecord.CODEC.decode(truncated)).isInstanceOf(MalformedDataException.class);
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] changed = bytes.clone();
                changed[index] ^= (byte) (1 << bit);
                try {
                    RecordView.validateRecords(Codecs.get(byte[].class).encode(changed), 1);
                } catch (MalformedDataException error) {
                    rejectedCount++;
                    continue;
                }
                StoreLayout.forEachMutation(1, StreamRecord.CODEC.decode(changed), _ -> {});
            }
        }
        assertThat(rejectedCount).isGreaterThan(bytes.length);
    }

    private static StreamRecord.Step createStep(StepDetails details) {
        return new StreamRecord.Step(
                new RequestInfo(ID, Ids.NONE, "ann", TraceId.NONE),
                "1",
                "k",
                "h",
                TIME_MILLIS + 2,
                1,
                List.of(new Op.Get("a", 7)),
                null,
                0,
                null,
                TIMESTAMP,
                details);
    }
}
