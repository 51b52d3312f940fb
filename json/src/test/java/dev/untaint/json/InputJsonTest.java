package dev.untaint.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import dev.untaint.api.InvalidRequestException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

class InputJsonTest {
    enum Color {
        RED,
        GREEN
    }

    enum Code {
        SEVEN;

        @JsonValue
        int getNumber() {
            return 7;
        }
    }

    record Payment(long cents, String note) {}

    record Delivery(
            @JsonFormat(pattern = "'day' yyyy-MM-dd") List<LocalDate> dates) {}

    record Order(long cents, List<Payment> payments) {}

    record Prices(
            Map<Long, String> byId, Map<BigDecimal, String> byPrice, Map<UUID, String> byUuid, List<String> names) {}

    record Declared(
            @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal price,
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Color color,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean flag,
            @JsonIgnore int cache) {}

    record Wrapper(
            @JsonAlias("n") int count,
            @JsonUnwrapped(prefix = "p_") Payment payment) {}

    record Id(@JsonValue long value) {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        Id {}
    }

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Sparse(int value) {}

    record Chain(int value, Chain next) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
    sealed interface Shape {}

    record Circle(double radius) implements Shape {}

    static final class Bean {
        public long cents;
        public int limit = 10;
    }

    record Levels(Map<Byte, Long> byByte, Map<Double, Long> byDouble) {}

    static Stream<Arguments> listChangedInputs() {
        return Stream.of(
                arguments(Payment.class, "{'cnets':5}"),
                arguments(Payment.class, "{'cents':null}"),
                arguments(Payment.class, "{'cents':'5'}"),
                arguments(Payment.class, "{'cents':''}"),
                arguments(Payment.class, "{'cents':5.5}"),
                arguments(Payment.class, "{'cents':9223372036854775808}"),
                arguments(Payment.class, "{'cents':1,'cents':2}"),
                arguments(Payment.class, "{'cents':1,'note':'a'}{}"),
                arguments(Payment.class, "{'cents':1,'note':1.10}"),
                arguments(Payment.class, "{'cents':1,'note':true}"),
                arguments(Payment.class, "{'cents':1,'note':'\\ud800'}"),
                arguments(Payment.class, ""),
                arguments(Order.class, "{'payments':[{'cents':1}]}"),
                arguments(Order.class, "{'cents':1,'payments':[{'cents':1},{}]}"),
                arguments(Chain.class, "{'value':1,'next':{}}"),
                arguments(Bean.class, "{'cnets':5}"),
                arguments(Wrapper.class, "{'n':1}"),
                arguments(Shape.class, "{'type':'Circle'}"),
                arguments(Shape.class, "{'radius':1e400,'type':'Circle'}"),
                arguments(Color.class, "1"),
                arguments(Color.class, "'1'"),
                arguments(Color[].class, "['']"),
                arguments(Code.class, "0"),
                arguments(Boolean.class, "1"),
                arguments(Boolean.class, "'true'"),
                arguments(Character.class, "65"),
                arguments(Long[].class, "['']"),
                arguments(Long[].class, "['null']"),
                arguments(long[].class, "['1']"),
                arguments(long[].class, "[1.5]"),
                arguments(OptionalLong.class, "1.5"),
                arguments(Byte.class, "200"),
                arguments(byte[].class, "[200]"),
                arguments(byte[].class, "[1.5]"),
                arguments(Double.class, "1e400"),
                arguments(Double.class, "'NaN'"),
                arguments(Float.class, "'Infinity'"),
                arguments(Number.class, "'-Infinity'"),
                arguments(OptionalDouble.class, "'NaN'"),
                arguments(double[].class, "['NaN']"),
                arguments(float[].class, "['INF']"),
                arguments(Levels.class, "{'byByte':{'200':1}}"),
                arguments(Levels.class, "{'byDouble':{'NaN':1}}"),
                arguments(Levels.class, "{'byDouble':{'1e400':1}}"),
                arguments(URI.class, "true"),
                arguments(Locale.class, "1"),
                arguments(double[].class, "[1e-400]"),
                arguments(Double.class, "9007199254740993"),
                arguments(Float.class, "16777217"),
                arguments(Float.class, "1e39"),
                arguments(Number.class, "1e400"),
                arguments(Object.class, "[0.12345678901234567890123]"),
                arguments(JsonNode.class, "{'a':1e400}"),
                arguments(JsonNode.class, "{'\\udc00':1}"),
                arguments(JsonNode.class, "{'a':'\\udc00'}"),
                arguments(JsonNode.class, "[".repeat(501) + "]".repeat(501)),
                arguments(Map.class, "{'" + "k".repeat(50_001) + "':1}"),
                arguments(Map.class, "{'a':1,'\\udc00':1}"),
                arguments(String[].class, "['\\ud800a']"),
                arguments(BigDecimal.class, "1e99999999"),
                arguments(BigDecimal.class, "1e-99999999"),
                arguments(BigDecimal.class, "1e99999999999"),
                arguments(BigDecimal.class, "'1e99999999'"),
                arguments(BigInteger.class, "9".repeat(1_001)),
                arguments(Instant.class, "1e99999999"),
                arguments(Instant.class, "1e100"),
                arguments(Duration.class, "1e100"),
                arguments(Instant[].class, "['']"),
                arguments(UUID[].class, "['']"),
                arguments(LocalDate.class, "'2027-01-01T23:00:00Z'"),
                arguments(Delivery.class, "{'dates':['day 2027-02-30']}"),
                arguments(LocalDateTime.class, "'2027-01-01T23:00:00Z'"),
                arguments(Prices.class, "{'byId':{'1':'a','01':'b'}}"),
                arguments(Prices.class, "{'byPrice':{'1E+99999999':'a'}}"),
                arguments(Prices.class, "{'byUuid':{'0-0-0-0-a':'a','0-0-0-0-A':'b'}}"),
                arguments(Prices.class, "{'names':['\\ud800']}"),
                arguments(Declared.class, "{'price':'1e99999999'}"),
                arguments(Declared.class, "{'price':'1 2'}"));
    }

    static Stream<Arguments> listExactInputs() {
        return Stream.of(
                arguments(Payment.class, " {'unknown':[1], 'cents':5} ", new Payment(5, null)),
                arguments(Chain.class, "{'value':1,'next':{'value':0}}", new Chain(1, new Chain(0, null))),
                arguments(Bean.class, "{'cents':0}", new Bean()),
                arguments(Wrapper.class, "{'n':1,'p_cents':2}", new Wrapper(1, new Payment(2, null))),
                arguments(Sparse.class, "{}", new Sparse(0)),
                arguments(Id.class, "5", new Id(5)),
                arguments(Shape.class, "{'radius':0.1,'type':'Circle'}", new Circle(0.1)),
                arguments(Shape.class, "{'radius':0,'type':'Circle'}", new Circle(0)),
                arguments(
                        Declared.class,
                        "{'price':'1.10','color':1}",
                        new Declared(new BigDecimal("1.10"), Color.GREEN, false, 0)),
                arguments(
                        Prices.class,
                        "{'byId':{'1':'a','2':'b'}}",
                        new Prices(Map.of(1L, "a", 2L, "b"), null, null, null)),
                arguments(Color.class, "'GREEN'", Color.GREEN),
                arguments(Code.class, "7", Code.SEVEN),
                arguments(Character.class, "'a'", 'a'),
                arguments(String[].class, "['', '\\ud83d\\ude00']", new String[] {"", "\ud83d\ude00"}),
                arguments(byte[].class, "'AQ=='", new byte[] {1}),
                arguments(byte[].class, "''", new byte[0]),
                arguments(
                        double[].class,
                        "[1, -0.0, 0.10000000000000001, 123456789012345680000, 5e-324]",
                        new double[] {1, -0.0, 0.1, 1.2345678901234568e20, Double.MIN_VALUE}),
                arguments(
                        Levels.class,
                        "{'byByte':{'-128':1,'127':2}}",
                        new Levels(Map.of((byte) -128, 1L, (byte) 127, 2L), null)),
                arguments(URI.class, "'a:b'", URI.create("a:b")),
                arguments(Float.class, "0.30000000000000004", 0.3f),
                arguments(Instant.class, "1.5", Instant.ofEpochMilli(1_500)),
                arguments(LocalDate.class, "'2027-01-01'", LocalDate.of(2027, 1, 1)),
                arguments(
                        Delivery.class,
                        "{'dates':['day 2027-03-01']}",
                        new Delivery(List.of(LocalDate.of(2027, 3, 1)))),
                arguments(
                        OffsetDateTime.class,
                        "'2027-01-01T00:00+02:00'",
                        OffsetDateTime.parse("2027-01-01T00:00+02:00")),
                arguments(Void.class, "{'a':1}", null));
    }

    @ParameterizedTest
    @MethodSource("listChangedInputs")
    void refusesInputThatWouldChange(Class<?> type, String json) {
        assertThat(catchThrowable(() -> decode(json, type)))
                .as("%s as %s", json, type)
                .isInstanceOf(JacksonException.class);
    }

    @ParameterizedTest
    @MethodSource("listExactInputs")
    void readsExactInput(Class<?> type, String json, Object expected) {
        assertThat(decode(json, type))
                .usingRecursiveComparison()
                .withEqualsForType(Double::equals, Double.class)
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"22c0af22", "22eda08022", "22f490808022", "22ff22"})
    void refusesInvalidUtf8(String hex) {
        assertThatThrownBy(() -> InputJson.decode(HexFormat.of().parseHex(hex), String.class, _ -> {}))
                .isInstanceOf(InvalidRequestException.class);
    }

    private static Object decode(String json, Class<?> type) {
        return InputJson.decode(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), type, _ -> {});
    }
}
