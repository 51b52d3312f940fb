package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Operation;
import dev.untaint.api.ValueType;
import dev.untaint.json.StoredSchema;
import dev.untaint.model.record.Value;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An operation that another version of its type has recorded repeats with that version's bytes, or is refused. */
class RepeatedOperationTest {
    record Row(long number) {}

    /** The next version of {@link Row}. */
    record Seat(long number, @Nullable String note) {}

    record Stand(Set<Row> free) {}

    record Show(Set<Seat> free) {}

    record League(Set<Stand> shows) {}

    record Circuit(Set<Show> shows) {}

    record Hall(List<Row> rows, List<Row> seats) {}

    record Theater(List<Row> rows, List<Seat> seats) {}

    record Stock(List<Map<String, Long>> counts, Stand show) {}

    record Catalog(List<Map<String, Long>> counts, Show show) {}

    record Gate(
            long number,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String label,

            boolean open) {}

    record Pass(long price, @JsonUnwrapped Row seat) {}

    record Ticket(long price, @JsonUnwrapped Seat seat) {}

    record Survey(long a, long b, long c, long d, long e, long f, long g, long h, long i, long j, long number) {}

    record RankedJob(long priority, long id) {}

    /** Not sealed, since Jackson finds the subtypes of a sealed type without annotations. */
    interface Backlog {}

    record SetBacklog(Set<RankedJob> jobs) implements Backlog {}

    record ListBacklog(List<RankedJob> jobs) implements Backlog {}

    record ValueBacklog(JobValues jobs) implements Backlog {}

    record JobValues(@JsonValue List<RankedJob> values) {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        JobValues {}
    }

    record AnnotatedListBoard(
            @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
            @JsonSubTypes({@JsonSubTypes.Type(SetBacklog.class), @JsonSubTypes.Type(ListBacklog.class)})
            List<Backlog> backlog) {}

    record ValueBoard(
            @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
            @JsonSubTypes({@JsonSubTypes.Type(SetBacklog.class), @JsonSubTypes.Type(ValueBacklog.class)})
            Backlog backlog) {}

    record WrapperBoard(
            @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
            @JsonSubTypes({@JsonSubTypes.Type(SetBacklog.class), @JsonSubTypes.Type(ListBacklog.class)})
            Backlog backlog) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, defaultImpl = DefaultBacklog.class)
    @JsonSubTypes(@JsonSubTypes.Type(value = NamedBacklog.class, name = "SetBacklog"))
    interface CollectionBacklog {
        @JsonProperty
        Collection<RankedJob> jobs();
    }

    record NamedBacklog(Set<RankedJob> jobs) implements CollectionBacklog {}

    record DefaultBacklog(List<RankedJob> jobs) implements CollectionBacklog {}

    static List<Arguments> listAddedMembers() {
        String counts = IntStream.range(100, 140)
                .mapToObj(index -> "{'" + index + "':0}")
                .collect(Collectors.joining(",", "[", "]"));
        return List.of(
                argumentSet("root", Row.class, Seat.class, "{'number':2} "),
                argumentSet("set", Stand.class, Show.class, "{'free':[{'number':10},{'number':1},{}]} "),
                argumentSet(
                        "nested sets",
                        League.class,
                        Circuit.class,
                        "{'shows':[{'free':[{'number':100},{'number':1}]},{'free':[{'number':10},{'number':1}]}]} "),
                argumentSet(
                        "another class has the earlier names",
                        Hall.class,
                        Theater.class,
                        "{'rows':[{'number':1}],'seats':[{'number':1}]} "),
                argumentSet(
                        "many maps",
                        Stock.class,
                        Catalog.class,
                        "{'counts':" + counts + ",'show':{'free':[{'number':1}]}} "),
                argumentSet("JsonInclude", Row.class, Gate.class, "{'number':1} "),
                argumentSet("JsonUnwrapped", Pass.class, Ticket.class, "{'price':5,'seat':{'number':1}} "),
                argumentSet("many members", Row.class, Survey.class, "{'number':1} "));
    }

    @ParameterizedTest
    @MethodSource("listAddedMembers")
    <E, L> void addedMembersChangeNoByte(Class<E> earlierType, Class<L> laterType, String json) {
        assertThat(repeatOperation(earlierType, earlierType, json, value -> copyValue(earlierType, value)))
                .isEqualTo(repeatOperation(earlierType, laterType, json, value -> copyValue(laterType, value)))
                .isEqualTo(json);
    }

    @ParameterizedTest
    @MethodSource("listAddedMembers")
    <E, L> void rollbackKeepsDecodedObjectsAndRefusesNewOnes(Class<E> earlierType, Class<L> laterType, String json) {
        assertThat(repeatOperation(laterType, earlierType, json, value -> value))
                .isEqualTo(json);
        assertThatThrownBy(() -> repeatOperation(laterType, earlierType, "null ", _ -> decode(earlierType, json)))
                .isInstanceOf(HandlerFailedException.class)
                .hasMessageContaining("had other members when it was recorded");
    }

    @Test
    void changedSetKeepsTheOrderOfAMemberThatThisVersionLacks() {
        String json = "{'free':[%s{'note':'b','number':1},{'note':'c','number':-1}]} ";
        String base = json.formatted("{'note':'a','number':2},");

        assertThat(repeatOperation(Show.class, Stand.class, base, stand -> new Stand(dropFirst(stand.free))))
                .isEqualTo(repeatOperation(Show.class, Show.class, base, show -> new Show(dropFirst(show.free))))
                .isEqualTo(json.formatted(""));
    }

    @Test
    void refusesToSetAMemberThatTheRecordedVersionLacks() {
        assertThatThrownBy(() -> repeatOperation(Row.class, Seat.class, "{'number':1} ", _ -> new Seat(1, "a")))
                .hasMessageContaining("had other members when it was recorded");
    }

    static List<Arguments> listSubtypeDeclarations() {
        return List.of(
                argumentSet(
                        "list member", AnnotatedListBoard.class, "{'backlog':[['%s',{'jobs':%s}]]} ", "ListBacklog"),
                argumentSet("defaultImpl", CollectionBacklog.class, "['%s',{'jobs':%s}] ", "DefaultBacklog"),
                argumentSet("JsonValue", ValueBoard.class, "{'backlog':['%s',{'jobs':%s}]} ", "ValueBacklog"),
                argumentSet("WRAPPER_ARRAY", WrapperBoard.class, "{'backlog':['%s',{'jobs':%s}]} ", "ListBacklog"));
    }

    /** The recorded result, which an attacker may have made a list, is no input of the repetition. */
    @ParameterizedTest
    @MethodSource("listSubtypeDeclarations")
    <T> void orderDependsOnlyOnTheSubtypeOfTheCleanValue(Class<T> type, String template, String listTypeId) {
        String sorted = "[{'id':1,'priority':5},{'id':2,'priority':1}]";
        String reversed = "[{'id':2,'priority':1},{'id':1,'priority':5}]";
        String list =
                template.formatted(listTypeId, type == ValueBoard.class ? "{'values':" + reversed + "}" : reversed);

        assertThat(repeatOperation(type, type, template.formatted("SetBacklog", reversed), value -> value))
                .isEqualTo(template.formatted("SetBacklog", sorted));
        assertThat(repeatOperation(type, type, list, value -> copyValue(type, value)))
                .isEqualTo(list);
    }

    private static <T> String repeatOperation(
            Class<?> recordedType, Class<T> type, String base, UnaryOperator<T> body) {
        var operation = new Operation<T, Long>(
                "update", ValueType.json(type), ValueType.INT64, (value, _) -> body.apply(value));
        Value result = new OperationRun<>(operation, createJson(base), new Value.Int(0))
                .repeatCanonical(StoredSchema.listEntries(recordedType));
        return new String(((Value.Bytes) result).value(), UTF_8).replace('"', '\'');
    }

    private static <T> Set<T> dropFirst(Set<T> elements) {
        return elements.stream().skip(1).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** The operation has not decoded the copy's objects, so they count as constructed. */
    private static <T> T copyValue(Class<T> type, T value) {
        return ValueCodec.decode(ValueType.json(type), ValueCodec.encodeVerified(ValueType.json(type), value), "field");
    }

    private static <T> T decode(Class<T> type, String json) {
        return ValueCodec.decode(ValueType.json(type), createJson(json), "field");
    }

    private static Value createJson(String text) {
        return new Value.Bytes(text.replace('\'', '"').getBytes(UTF_8));
    }
}
