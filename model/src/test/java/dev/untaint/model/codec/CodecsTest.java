package dev.untaint.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecsTest {
    enum Color {
        RED,
        GREEN
    }

    sealed interface Shape {}

    @Tag(3)
    record Circle(long radius) implements Shape {}

    @Tag(9)
    record Drawing(
            int count,
            boolean visible,
            String title,
            Color color,
            long @Nullable [] ids,
            @Nullable Circle frame,
            List<Circle> circles)
            implements Shape {}

    private static final Codec<Shape> CODEC = Codecs.get(Shape.class);
    private static final Drawing DRAWING =
            new Drawing(-2, true, "é", Color.GREEN, new long[] {5, 4}, null, List.of(new Circle(64)));

    @Test
    void encodesInTheDocumentedLayout() {
        assertThat(HexFormat.of().formatHex(CODEC.encode(DRAWING))).isEqualTo("09030102c3a90101020a0100018001");
    }

    @Test
    void decodesExtremeValues() {
        var extreme = new Drawing(
                Integer.MIN_VALUE,
                false,
                "",
                Color.RED,
                new long[] {Long.MAX_VALUE, Long.MIN_VALUE, 0},
                new Circle(Long.MIN_VALUE),
                List.of());
        assertThat(CODEC.decode(CODEC.encode(extreme)))
                .usingRecursiveComparison()
                .isEqualTo(extreme);
    }

    @Test
    void refusesEveryTruncationAndTrailingBytes() {
        byte[] bytes = CODEC.encode(DRAWING);
        for (int length = 0; length <= bytes.length + 1; length++) {
            byte[] resized = Arrays.copyOf(bytes, length);
            if (length != bytes.length) {
                assertThatThrownBy(() -> CODEC.decode(resized)).isInstanceOf(MalformedDataException.class);
            }
        }
    }

    @Test
    void refusesALengthBeyondTheInput() {
        assertThatThrownBy(() -> Codecs.get(long[].class).decode(HexFormat.of().parseHex("ffffffff07")))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("exceeds the remaining");
    }
}
