package dev.untaint.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.Test;

class ServiceTest {
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);
    private static final CommandRef<Long, Void> DEPOSIT = CommandRef.of("ledger", "deposit", Long.class);

    @Test
    void handlersAreInternalUnlessDeclaredPublic() {
        Service service = Service.named("ledger")
                .query(GET_BALANCE, context -> 0L, HandlerOption.PUBLIC)
                .voidCommand(DEPOSIT, (context, cents) -> context.add(Field.int64("balance"), cents))
                .build();

        assertThat(service.handlers().values())
                .extracting(HandlerDefinition::options)
                .containsExactly(Set.of(HandlerOption.PUBLIC), Set.of());
    }

    @Test
    void rejectsDuplicateHandlerName() {
        Service.Builder builder = Service.named("ledger").query(GET_BALANCE, context -> 0L);

        assertThatThrownBy(() -> builder.query(GET_BALANCE, context -> 1L))
                .hasMessage("handler 'get_balance' is registered twice in service 'ledger'");
    }

    @Test
    void rejectsHandlerOfAnotherService() {
        assertThatThrownBy(() -> Service.named("seller").query(GET_BALANCE, context -> 0L))
                .hasMessage("handler 'get_balance' belongs to service 'ledger', not 'seller'");
    }

    @Test
    void rejectsASecondPinOfAField() {
        Service.Builder builder = Service.named("ledger").pin(Field.int64("next_number"));

        assertThat(builder.build().pinnedFields()).containsExactly("next_number");
        assertThatThrownBy(() -> builder.pin(Field.string("next_number")))
                .hasMessage("pinned field 'next_number' is registered twice in service 'ledger'");
    }

    @Test
    void rejectsEarlierVersionsThatTheHistoryCannotDistinguish() {
        Service first = Service.named("ledger").version("v1").build();

        assertThatThrownBy(() -> Service.named("ledger").earlierVersion(first).earlierVersion(first))
                .hasMessage("earlier version 'v1' is registered twice in service 'ledger'");
        assertThatThrownBy(() -> Service.named("ledger")
                        .version("v1")
                        .earlierVersion(first)
                        .build())
                .hasMessageContaining("version 'v1' of service 'ledger' is also an earlier one");
        assertThatThrownBy(() -> Service.named("seller").earlierVersion(first))
                .hasMessageContaining("must have that name");
    }

    @Test
    void comparesByteValuesByContent() {
        assertThat(Value.of("a")).isEqualTo(Value.of("a")).hasSameHashCodeAs(Value.of("a"));
        assertThat(Value.of("a")).isNotEqualTo(Value.of("b"));
    }
}
