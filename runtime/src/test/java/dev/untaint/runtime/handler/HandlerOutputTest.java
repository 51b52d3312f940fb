package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.json.EmbeddedOutput;
import dev.untaint.json.JsonCodec;
import dev.untaint.json.StoredJson;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.StepResult;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.annotation.JsonSerialize;

class HandlerOutputTest {
    record Ranking(LinkedHashMap<String, Long> ordered, Map<String, Long> unordered) {}

    static final class Quote {
        long cents;

        @JsonAnyGetter
        public Map<String, Long> getAttributes() {
            return Map.of("b", 2L, "a", 1L);
        }
    }

    record Labels(Set<String> names, Set<DayOfWeek> days) {}

    @Test
    void sortsOnlyTheSetsWithoutAnOrderOfTheirOwn() {
        List<String> names = List.of("q", "b", "z", "a");
        List<DayOfWeek> days = List.of(DayOfWeek.MONDAY, DayOfWeek.TUESDAY, DayOfWeek.FRIDAY);
        for (String callPath : List.of("", "0")) {
            assertThat(encodeOutput(
                            new Labels(Set.copyOf(names), Collections.unmodifiableSet(new HashSet<>(days))), callPath))
                    .contains("[\"a\",\"b\",\"q\",\"z\"]", "[\"FRIDAY\",\"MONDAY\",\"TUESDAY\"]");
            var ordered = new Labels(
                    new LinkedHashSet<>(names.reversed()).reversed(),
                    Collections.unmodifiableSet(EnumSet.copyOf(days)));
            assertThat(encodeOutput(ordered, callPath))
                    .contains("[\"q\",\"b\",\"z\",\"a\"]", "[\"MONDAY\",\"TUESDAY\",\"FRIDAY\"]");
        }
    }

    @Test
    void responseKeepsMapKeysThatCompareAsEqual() {
        var counts = Map.of(new BigDecimal("20"), 7, new BigDecimal("20.0"), 100, new BigDecimal("3"), 1);

        assertThat(encodeOutput(counts, "")).startsWith("{\"3\":1,").contains("\"20\":7", "\"20.0\":100");
        assertThat(encodeOutput(new Quote(), "")).isEqualTo("{\"a\":1,\"b\":2}");
    }

    record Item(long id) {}

    record TypedPrices(
            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) Map<BigDecimal, Item> items) {}

    @Test
    void responseKeepsSuchKeysInAMemberWithTypeIds() {
        var items = Map.of(new BigDecimal("20"), new Item(1), new BigDecimal("20.0"), new Item(2));

        assertThat(encodeOutput(new TypedPrices(items), "")).contains("\"20\":{\"@type\"", "\"20.0\":{\"@type\"");
    }

    record TypedItems(
            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) Set<Item> items) {}

    @Test
    void sortedSetKeepsTheTypeIdsOfItsMember() {
        var items = new TypedItems(Set.of(new Item(2), new Item(1)));

        assertThat(encodeOutput(items, "0")).matches(".*@type.*\"id\":1.*@type.*\"id\":2.*");
        assertThat(JsonCodec.decode(StoredJson.encode(items, TypedItems.class), TypedItems.class))
                .isEqualTo(items);
    }

    record AnnotatedMaps(
            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) Map<String, Item> typedValues,

            @JsonSerialize(typing = JsonSerialize.Typing.STATIC) @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
            Map<String, Item> staticValues,

            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) Object typedMap,
            @JsonIgnoreProperties("a") Map<String, Item> filtered,
            @JsonUnwrapped Map<String, Item> unwrapped,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Item> empty) {}

    @Test
    void annotationsOfMapsApplyToOutputs() {
        var items = Map.of("a", new Item(1), "b", new Item(2));
        var maps = new AnnotatedMaps(items, items, items, items, items, Map.of());

        assertThat(encodeOutput(maps, "")).isEqualTo(new String(JsonCodec.encode(maps), UTF_8));
    }

    @Test
    void calleeOutputKeepsOnlyADeclaredInsertionOrder() {
        var points = new LinkedHashMap<String, Long>();
        points.put("zoe", 90L);
        points.put("ada", 10L);

        assertThat(encodeOutput(new Ranking(points, points), "0"))
                .isEqualTo("{\"ordered\":{\"zoe\":90,\"ada\":10},\"unordered\":{\"ada\":10,\"zoe\":90}}");
    }

    record SortedRanking(
            @JsonPropertyOrder(alphabetic = true) LinkedHashMap<String, Long> alphabetic,

            @JsonFormat(with = JsonFormat.Feature.WRITE_SORTED_MAP_ENTRIES)
            LinkedHashMap<String, Long> sorted) {}

    @Test
    void sortingAnnotationOverridesADeclaredInsertionOrder() {
        var points = new LinkedHashMap<>(Map.of("zoe", 90L));
        points.put("ada", 10L);

        assertThat(encodeOutput(new SortedRanking(points, points), ""))
                .isEqualTo("{\"alphabetic\":{\"ada\":10,\"zoe\":90},\"sorted\":{\"ada\":10,\"zoe\":90}}");
    }

    record Appointment(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ssXXX") ZonedDateTime at, Map<String, Object> details) {}

    @Test
    void embeddedCallerDecodesFormattedAndUntypedTimes() {
        var time = ZonedDateTime.parse("2027-01-09T10:00+01:00[Europe/Oslo]");
        byte[] json = encodeEmbeddedOutput(new Appointment(time, Map.of("at", time)));

        Appointment copy = EmbeddedOutput.decode(json, Appointment.class);

        assertThat(copy.at().toInstant()).isEqualTo(time.toInstant());
        assertThat(copy.details()).containsEntry("at", "2027-01-09T10:00:00+01:00");
    }

    @Test
    void httpClientGetsNoZoneId() {
        var time = ZonedDateTime.parse("2027-01-09T10:00+01:00[Europe/Oslo]");

        assertThat(encodeOutput(time, "")).isEqualTo("\"2027-01-09T10:00:00+01:00\"");
    }

    @Test
    void embeddedCallerGetsTheZoneId() {
        var time = ZonedDateTime.parse("2027-01-09T10:00+01:00[Europe/Oslo]");

        ZonedDateTime copy = EmbeddedOutput.decode(encodeEmbeddedOutput(time), ZonedDateTime.class);

        assertThat(copy.getZone()).as("the zone for an embedded caller").isEqualTo(time.getZone());
    }

    @Test
    void embeddedCallerGetsAFieldWithoutAGetter() {
        var quote = new Quote();
        quote.cents = 500;

        assertThat(EmbeddedOutput.decode(encodeEmbeddedOutput(quote), Quote.class).cents)
                .isEqualTo(500);
    }

    @Test
    void httpClientOfAnEmbeddedOwnerGetsNoPrivateFieldAndNoZoneId() {
        var quote = new Quote();
        quote.cents = 500;

        for (Object output : List.of(quote, ZonedDateTime.parse("2027-01-09T10:00+01:00[Europe/Oslo]"))) {
            assertThat(EmbeddedOutput.toResponse(encodeEmbeddedOutput(output), output.getClass()))
                    .asString(UTF_8)
                    .isEqualTo(encodeOutput(output, ""));
        }
    }

    @Test
    void refusesAnOutputWhoseStateAnEmbeddedCallerWouldLose() {
        assertThat(invokeHandler(Timestamp.from(Instant.ofEpochSecond(1, 1)), "", true))
                .isInstanceOf(StepResult.Fail.class);
    }

    interface Offer {}

    record Discount(long percent) implements Offer {}

    @Test
    void embeddedCallerWithItsOwnTypeGetsAnOutputThatNoTypeCanParse() {
        assertThat(EmbeddedOutput.encode(new Discount(5), Offer.class))
                .asString(UTF_8)
                .isEqualTo("{\"percent\":5}");
    }

    private static byte[] encodeEmbeddedOutput(Object output) {
        return ((StepResult.Return) invokeHandler(output, "", true)).output();
    }

    private static String encodeOutput(Object output, String callPath) {
        return invokeHandler(output, callPath, false) instanceof StepResult.Return(byte[] json, var _)
                ? new String(json, UTF_8)
                : "failed";
    }

    @SuppressWarnings({"unchecked", "NullAway"})
    private static <T> StepResult invokeHandler(T output, String callPath, boolean isEmbedded) {
        Service service = Service.named("shop")
                .query(QueryRef.of("shop", "get", (Class<T>) output.getClass()), _ -> output)
                .build();
        var invocation =
                new Invocation(new RequestInfo(1, 0, "", TraceId.NONE), callPath, "key", "get", new byte[0], 1, false);
        return new HandlerInvoker(new FailureLog()::record, isEmbedded)
                .invoke(service.handlers().get("get"), invocation, new CallMemory(1 << 30).openClientAccount(), null);
    }
}
