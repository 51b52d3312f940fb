package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.untaint.api.Operation;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.json.StoredSchema;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.LaterVersionException;
import dev.untaint.transport.NodeEventLoop;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A repair repeats an operation only with the member types that its record has. */
class ChangedMemberTypeTest {
    private static final Value EMPTY_OBJECT = new Value.Bytes("{} ".getBytes(UTF_8));

    record Primitive(long amount) {}

    record Renamed(long amount) {}

    record Extended(long amount, String note) {}

    record Boxed(Long amount) {}

    record Fractional(double amount) {}

    record Listed(List<Long> amount) {}

    record ListedText(List<String> amount) {}

    record Unordered(Set<Long> amount) {}

    record ByNumber(Map<Long, Long> amount) {}

    record ByText(Map<String, Long> amount) {}

    record Nested(List<Primitive> lines) {}

    record NestedBoxed(List<Boxed> lines) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    sealed interface Payment {
        record Card(String id) implements Payment {}
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    sealed interface ExtendedPayment {
        record Card(String id) implements ExtendedPayment {}

        record Transfer(long id) implements ExtendedPayment {}
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    sealed interface ChangedPayment {
        record Card(long id) implements ChangedPayment {}

        record Transfer(String id) implements ChangedPayment {}
    }

    record Order(Payment payment) {}

    record ExtendedOrder(ExtendedPayment payment) {}

    record ChangedOrder(ChangedPayment payment) {}

    record PrimitiveHolder(Primitive line) {}

    record BoxedHolder(Boxed line) {}

    record Pair(PrimitiveHolder left, BoxedHolder right) {}

    record ExchangedPair(BoxedHolder left, PrimitiveHolder right) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    sealed interface RenamedPayment {
        @JsonTypeName("Card")
        record CreditCard(long id) implements RenamedPayment {}
    }

    record RenamedOrder(RenamedPayment payment) {}

    @Test
    void changedScalarTypeBlocks() {
        List<Long> schema = getSchema(createOperation(ValueType.json(BigDecimal.class), ValueType.INT64));
        var operation = createOperation(ValueType.json(Double.class), ValueType.INT64);

        assertThatThrownBy(() ->
                        repeatOperation(operation, new Value.Bytes("0.1".getBytes(UTF_8)), new Value.Int(1), schema))
                .isInstanceOf(LaterVersionException.class);
    }

    static List<Arguments> listChangedTypes() {
        return List.of(
                argumentSet("boxed", Primitive.class, Boxed.class, "amount has the type Long"),
                argumentSet("fractional", Primitive.class, Fractional.class, "amount has the type double"),
                argumentSet("container", Listed.class, Unordered.class, "amount has the type Set<Long>"),
                argumentSet("element", Listed.class, ListedText.class, "amount has the type List<String>"),
                argumentSet("map key", ByNumber.class, ByText.class, "amount has the type Map<String,Long>"),
                argumentSet("nested", Nested.class, NestedBoxed.class, "lines.amount has the type Long"),
                argumentSet("exchanged", Pair.class, ExchangedPair.class, "line.amount has the type"),
                argumentSet("renamed subtype", Order.class, RenamedOrder.class, "Card.id has the type long"),
                argumentSet("subtype", ExtendedOrder.class, ChangedOrder.class, ".id has the type"));
    }

    @ParameterizedTest
    @MethodSource("listChangedTypes")
    void changedTypeInTheValueBlocks(Class<?> recordedType, Class<?> type, String expectedMessage) {
        List<Long> schema = getSchema(createOperation(ValueType.json(recordedType), ValueType.INT64));
        var operation = createOperation(ValueType.json(type), ValueType.INT64);

        assertThatThrownBy(() -> repeatOperation(operation, EMPTY_OBJECT, new Value.Int(1), schema))
                .isInstanceOf(LaterVersionException.class)
                .hasMessageContainingAll("value.", expectedMessage);
    }

    @ParameterizedTest
    @MethodSource("listChangedTypes")
    void changedTypeInTheArgumentBlocks(Class<?> recordedType, Class<?> type, String expectedMessage) {
        var recorded = createOperation(ValueType.INT64, ValueType.json(recordedType));
        var operation = createOperation(ValueType.INT64, ValueType.json(type));
        Value current = new Value.Int(1);

        assertThat(repeatOperation(recorded, current, EMPTY_OBJECT, getSchema(recorded)))
                .isEqualTo(current);
        assertThatThrownBy(() -> repeatOperation(operation, current, EMPTY_OBJECT, getSchema(recorded)))
                .isInstanceOf(LaterVersionException.class)
                .hasMessageContainingAll("argument.", expectedMessage);
    }

    static List<Arguments> listCompatibleTypes() {
        return List.of(
                argumentSet("renamed class", Primitive.class, Renamed.class),
                argumentSet("added member", Primitive.class, Extended.class),
                argumentSet("rollback", Extended.class, Primitive.class),
                argumentSet("added subtype", Order.class, ExtendedOrder.class));
    }

    @ParameterizedTest
    @MethodSource("listCompatibleTypes")
    void otherChangesDoNotBlock(Class<?> recordedType, Class<?> type) {
        List<Long> schema = getSchema(createOperation(ValueType.json(recordedType), ValueType.json(recordedType)));
        var operation = createOperation(ValueType.json(type), ValueType.json(type));

        assertThat(repeatOperation(operation, EMPTY_OBJECT, EMPTY_OBJECT, schema))
                .isEqualTo(EMPTY_OBJECT);
    }

    @Test
    void recordWithOnlyNamesIsRepeated() {
        var operation = new Operation<Primitive, Long>(
                "update", ValueType.json(Primitive.class), ValueType.INT64, (_, amount) -> new Primitive(amount));

        assertThat(repeatOperation(
                        operation, EMPTY_OBJECT, new Value.Int(1), StoredSchema.listEntries(Primitive.class)))
                .isEqualTo(new Value.Bytes("{\"amount\":1} ".getBytes(UTF_8)));
    }

    /** A changed text would make every stored record block, or go unchecked. */
    @Test
    void typeEntriesKeepTheirStoredFormat() {
        assertThat(getSchema(createOperation(ValueType.json(Nested.class), ValueType.INT64)))
                .contains(
                        StoredSchema.computeEntry("value/", "object"),
                        StoredSchema.computeEntry("value///lines", "List<object>"),
                        StoredSchema.computeEntry("value/lines//amount", "long"),
                        StoredSchema.computeEntry("argument/", "INT64"));
    }

    private static <T, A> Operation<T, A> createOperation(ValueType<T> valueType, ValueType<A> argumentType) {
        return new Operation<>("update", valueType, argumentType, (value, _) -> value);
    }

    @Test
    void operationWithoutRecordedTypesNeedsAConfirmation() {
        List<Long> typed = getSchema(createOperation(ValueType.json(Nested.class), ValueType.INT64));
        Value number = new Value.Int(1);

        assertThat(Op.Apply.createNew("f", EMPTY_OBJECT, "o", number, EMPTY_OBJECT, typed)
                        .hasLegacyJson())
                .isFalse();
        assertThat(new Op.Apply(
                                "f",
                                EMPTY_OBJECT,
                                "o",
                                number,
                                EMPTY_OBJECT,
                                true,
                                StoredSchema.listEntries(Nested.class))
                        .hasLegacyJson())
                .isTrue();
        assertThat(new Op.Apply("f", number, "o", EMPTY_OBJECT, number, true, List.of()).hasLegacyJson())
                .isTrue();
    }

    private static List<Long> getSchema(Operation<?, ?> operation) {
        return new OperationSchema(operation).getEntries();
    }

    @SuppressWarnings("NullAway") // No handler runs, so the tickets need no network.
    private static Value repeatOperation(Operation<?, ?> operation, Value current, Value argument, List<Long> schema) {
        try (NodeEventLoop loop = new NodeEventLoop("test")) {
            Service service = Service.named("ledger").operation(operation).build();
            return new ServiceHost(
                            service,
                            loop,
                            HandlerScheduler.create(),
                            new ContextTickets(0, loop, null, _ -> null),
                            false)
                    .reapplyWithSchema(operation.name(), current, argument, schema);
        }
    }
}
