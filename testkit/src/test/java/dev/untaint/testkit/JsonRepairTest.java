package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Operation;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operation's schema reaches the repair through the log and the tracer. */
class JsonRepairTest {
    record Seat(long number, boolean sold) {}

    record Show(Set<Seat> seats) {}

    private static final Field<Show> SHOW = Field.json("show", Show.class);
    private static final Operation<Show, Seat> ADD_SEAT =
            new Operation<>("add_seat", SHOW.type(), ValueType.json(Seat.class), (show, seat) -> {
                Set<Seat> seats = new HashSet<>(show == null ? Set.of() : show.seats);
                seats.add(seat);
                return new Show(seats);
            });
    private static final CommandRef<Long, Void> ADD = CommandRef.of("shows", "add", Long.class);
    private static final QueryRef<Void, String> GET_JSON = QueryRef.of("shows", "get_json", String.class);

    @Test
    @Timeout(120)
    void repairWritesCanonicalJson(@TempDir Path directory) throws Exception {
        Service service = Service.named("shows")
                .operation(ADD_SEAT)
                .voidCommand(ADD, (context, number) -> context.apply(SHOW, ADD_SEAT, new Seat(number, false)), PUBLIC)
                .query(GET_JSON, context -> context.getOrDefault(Field.string("show"), ""), PUBLIC)
                .build();
        try (TestCluster cluster = TestCluster.start(directory, service)) {
            cluster.call("attacker", ADD, "opera", 5L);
            cluster.call("ada", ADD, "opera", 2L);
            cluster.call("bob", ADD, "opera", 1L);

            cluster.repair(Selector.ofPrincipal("attacker"));

            assertThat(cluster.call("auditor", GET_JSON, "opera", null))
                    .isEqualTo("{\"seats\":[{\"number\":1},{\"number\":2}]} ");
        }
    }
}
