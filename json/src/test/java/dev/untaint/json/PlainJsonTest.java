package dev.untaint.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

class PlainJsonTest {
    private static final String CHARACTERS = "az09 /~-\"\\\n\u007f\u00e9\u20ac{}:,.e";

    interface Sized {
        int size();
    }

    private record Inner(int size, Boolean xFlag) implements Sized {
        Inner {
            if (size == 1) {
                throw new IllegalArgumentException("size must not be 1");
            }
        }
    }

    private record Single(String text) {}

    private record Outer(long zeta, String alphaURL, Inner inner, Single single, boolean b2) {}

    record Renamed(@JsonProperty("other") int value) {}

    record WithGetter(int value) {
        public int getTwice() {
            return 2 * value;
        }
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    interface Tagged {}

    record WithTag(int value) implements Tagged {}

    record Recursive(int value, Recursive next) {}

    record Generic<T>(T value) {}

    record Empty() {}

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(
            classes = {
                Renamed.class,
                WithGetter.class,
                WithTag.class,
                Recursive.class,
                Generic.class,
                Empty.class,
                Object.class
            })
    void leavesOtherTypesToJackson(Class<?> type) {
        assertThat(PlainType.find(type)).isNull();
    }

    @Test
    void agreesWithJacksonOnRandomValuesAndMutatedInput() {
        int encodedCount = 0;
        int decodedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            Object value = createValue();
            PlainType type = PlainType.find(value.getClass());
            byte[] json = JsonCodec.MAPPER.writeValueAsBytes(value);
            byte[] encoded = PlainJson.encode(type, value);
            if (encoded != null) {
                encodedCount++;
                assertThat(encoded).isEqualTo(json);
            }
            byte[] input = round % 2 == 0 ? json : mutate(json);
            Object decoded = PlainJson.decode(type, input);
            if (decoded != null) {
                decodedCount++;
                assertThat(decoded).isEqualTo(JsonCodec.MAPPER.readValue(input, value.getClass()));
            }
        }
        assertThat(encodedCount).isGreaterThan(10_000);
        assertThat(decodedCount).isGreaterThan(5_000);
    }

    @Test
    void fallsBackToJacksonForOtherFormsAndErrors() {
        assertThat(decodeInner("{ \"xFlag\": null, \"size\": 2 }")).isEqualTo(new Inner(2, null));
        assertThatThrownBy(() -> decodeInner("{\"size\":1,\"xFlag\":true}"))
                .isInstanceOf(JacksonException.class)
                .hasMessageContaining("size must not be 1");
        assertThatThrownBy(() -> decodeInner("{\"size\":2147483648,\"xFlag\":true}"))
                .isInstanceOf(JacksonException.class);
    }

    private static Inner decodeInner(String json) {
        return JsonCodec.decode(json.getBytes(StandardCharsets.UTF_8), Inner.class);
    }

    private Object createValue() {
        long number = random.nextLong() >> random.nextInt(Long.SIZE);
        Inner inner = new Inner((int) number & ~1, random.nextInt(10) == 0 ? null : random.nextBoolean());
        return switch (random.nextInt(6)) {
            case 0 -> Long.valueOf(number);
            case 1 -> Integer.valueOf((int) number);
            case 2 -> Boolean.valueOf(random.nextBoolean());
            case 3 -> createString();
            default -> new Outer(number, createString(), inner, new Single(createString()), random.nextBoolean());
        };
    }

    private String createString() {
        StringBuilder text = new StringBuilder();
        while (random.nextBoolean()) {
            text.append(drawCharacter());
        }
        return text.toString();
    }

    private byte[] mutate(byte[] json) {
        StringBuilder text = new StringBuilder(new String(json, StandardCharsets.UTF_8));
        int index = random.nextInt(text.length() + 1);
        text.replace(index, index + random.nextInt(2), random.nextInt(3) == 0 ? "" : String.valueOf(drawCharacter()));
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    private char drawCharacter() {
        return CHARACTERS.charAt(random.nextInt(CHARACTERS.length()));
    }
}
