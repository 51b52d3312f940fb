package dev.untaint.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EvolvableCodecTest {
    enum Color {
        RED,
        GREEN
    }

    sealed interface Shape {}

    @Tag(3)
    record Circle(long radius) implements Shape {}

    record OldItem(String name) {}

    record NewItem(
            long[] ids,
            String name,
            Color color,
            boolean visible,
            @Nullable Long limit,
            @Nullable List<String> labels) {}

    @Evolvable
    record OldRange(long from, long to, List<OldItem> items) {}

    @Evolvable
    record NewRange(
            @Nullable Shape shape,
            long to,
            @EncodedName("from") long start,
            List<NewItem> items) {}

    @Evolvable
    record RetypedRange(String from) {}

    @Evolvable
    record FramedRange(long from, Circle frame) {}

    @Evolvable
    record CollidingNames(int xAa, int xBB) {}

    @Evolvable(except = Hot.class)
    sealed interface Command {}

    @Tag(1)
    record Hot(long id) implements Command {}

    @Tag(2)
    record Cold(long id) implements Command {}

    private static final OldRange OLD_RANGE = new OldRange(1, 2, List.of(new OldItem("a")));
    private static final NewRange NEW_RANGE = new NewRange(
            new Circle(-1), 2, 1, List.of(new NewItem(new long[] {5, 4}, "a", Color.GREEN, true, 0L, List.of())));
    private static final Codec<OldRange> OLD_CODEC = Codecs.get(OldRange.class);
    private static final Codec<NewRange> NEW_CODEC = Codecs.get(NewRange.class);

    @Test
    void keepsItsEncoding() {
        String expected = "3a8b82682390817201248c8268d8c90b04d0d60b0283bc1b0bc2cd3c03020a01"
                + "da8478016198865a0290974a02d8cf2900fbcd24fccd240c84bc1b";

        assertThat(HexFormat.of().formatHex(NEW_CODEC.encode(NEW_RANGE))).isEqualTo(expected);
        assertThat(NEW_CODEC.decode(HexFormat.of().parseHex(expected)))
                .usingRecursiveComparison()
                .isEqualTo(NEW_RANGE);
    }

    @Test
    void skipsUnknownComponentsAndMatchesSwappedOnes() {
        assertThat(OLD_CODEC.decode(NEW_CODEC.encode(NEW_RANGE))).isEqualTo(OLD_RANGE);
    }

    @Test
    void givesMissingComponentsTheirDefaults() {
        assertThat(NEW_CODEC.decode(OLD_CODEC.encode(OLD_RANGE)))
                .usingRecursiveComparison()
                .isEqualTo(
                        new NewRange(null, 2, 1, List.of(new NewItem(new long[0], "a", Color.RED, false, null, null))));
    }

    @Test
    void refusesAChangedTypeAndAMissingRecord() {
        byte[] bytes = OLD_CODEC.encode(OLD_RANGE);

        assertThatThrownBy(() -> Codecs.get(RetypedRange.class).decode(bytes))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("wire type");
        assertThatThrownBy(() -> Codecs.get(FramedRange.class).decode(bytes))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("lacks its component frame");
    }

    @Test
    void refusesCollidingNames() {
        assertThatThrownBy(() -> Codecs.generateCodecs(CollidingNames.class)).hasMessageContaining("xAa and xBB");
    }

    @Test
    void countsTheElementsOfListsAndArraysTogether() {
        byte[] bytes = NEW_CODEC.encode(NEW_RANGE);

        assertThat(NEW_CODEC.decode(bytes, 3).items()).hasSize(1);
        assertThatThrownBy(() -> NEW_CODEC.decode(bytes, 2))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("exceeds the remaining limit");
    }

    @Test
    void refusesDeeplyNestedUnknownFields() {
        byte[] groupStarts = new byte[1 << 20];
        Arrays.fill(groupStarts, (byte) 0x0b);
        byte[] bytes = Codecs.get(byte[].class).encode(groupStarts);

        assertThatThrownBy(() -> OLD_CODEC.decode(bytes)).isInstanceOf(MalformedDataException.class);
    }

    @Test
    void exceptedVariantAndSchemaVersion3ArePositional() {
        assertThat(Codecs.get(Command.class).encode(new Hot(7))).containsExactly(1, 14);
        assertThat(Codecs.get(Command.class).encode(new Cold(7))).hasSize(6);
        assertThat(new VersionedCodec<>(Command.class).decode(new byte[] {2, 14}))
                .isEqualTo(new Cold(7));
    }
}
