package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.Application;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Operation;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.config.ClusterFile;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.launcher.InProcessCluster;
import dev.untaint.launcher.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.spi.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * Writes JSON fields, operations and an unfinished child request. It uses only what the release {@code 4a12fc92} has:
 * run {@link #main} on the test class path of that release's {@code testkit}.
 */
final class StoredJsonValues implements Application {
    record Seat(long number, boolean sold, @Nullable String note) {}

    record Show(Set<Seat> seats) {}

    record Booking(String state, long paid, @Nullable String coupon) {}

    /** It does not read back, which that release has not checked. */
    record Title(String html) {
        Title {
            html = html.replace("&", "&amp;");
        }
    }

    static final CommandRef<Long, Void> ADD = CommandRef.of("shows", "add", Long.class);
    static final CommandRef<Void, Void> COUNT = CommandRef.of("shows", "count", Void.class);
    static final QueryRef<String, String> GET_JSON = QueryRef.of("shows", "get_json", String.class, String.class);
    static final QueryRef<Void, Long> GET_CHARGES = QueryRef.of("bank", "get_charges", Long.class);

    private static final CommandRef<Void, Void> ORDER = CommandRef.of("shows", "order", Void.class);
    private static final CommandRef<Void, Void> BOOK = CommandRef.of("shows", "book", Void.class);
    private static final CommandRef<Title, Void> CHARGE = CommandRef.of("bank", "charge", Title.class);

    private static final Field<Show> SHOW = Field.json("show", Show.class);
    private static final Field<Booking> BOOKING = Field.json("booking", Booking.class);
    private static final Field<Long> CHARGES = Field.int64("charges");
    private static final Operation<Show, Seat> ADD_SEAT =
            new Operation<>("add_seat", SHOW.type(), ValueType.json(Seat.class), (show, seat) -> {
                Set<Seat> seats = new HashSet<>(show == null ? Set.of() : show.seats);
                seats.add(seat);
                return new Show(seats);
            });

    @Override
    public String name() {
        return "stored-json";
    }

    @Override
    public List<Service> services(Map<String, String> settings) {
        return List.of(
                Service.named("shows")
                        .operation(ADD_SEAT)
                        .voidCommand(ADD, StoredJsonValues::addSeat, PUBLIC, RESUBMITTABLE)
                        .voidCommand(COUNT, (context, _) -> countSeats(context), PUBLIC, RESUBMITTABLE)
                        .voidCommand(ORDER, (context, _) -> context.send(BOOK, context.key(), null), PUBLIC)
                        .voidCommand(BOOK, (context, _) -> bookSeat(context))
                        .query(GET_JSON, (context, field) -> context.getOrDefault(Field.string(field), ""), PUBLIC)
                        .build(),
                Service.named("bank")
                        .voidCommand(CHARGE, (context, _) -> context.add(CHARGES, 1))
                        .query(GET_CHARGES, context -> context.getOrDefault(CHARGES, 0L), PUBLIC)
                        .build());
    }

    private static void addSeat(CommandContext context, long number) {
        context.apply(SHOW, ADD_SEAT, new Seat(number, false, null));
    }

    private static void countSeats(CommandContext context) {
        Show show = context.getOrDefault(SHOW, new Show(Set.of()));
        context.set(BOOKING, new Booking("counted", show.seats.size(), null));
    }

    private static void bookSeat(CommandContext context) {
        context.set(BOOKING, new Booking("reserved", 0, null));
        addSeat(context, 7);
        context.send(CHARGE, "fees", new Title("H&M"));
        context.call(CHARGE, "fees", new Title("H&M"));
        context.set(BOOKING, new Booking("paid", 5, null));
    }

    /** The cluster file is new each time, because ports and paths differ. */
    static TestCluster startCluster(Path directory) throws IOException, InterruptedException {
        ClusterSpec.Builder spec =
                ClusterSpec.builder("stored-json").service("shows", 1).service("bank", 1);
        ClusterDirectory files = ClusterDirectory.create(
                directory, spec.basePort(Ports.findFreeRange(spec.build())).build());
        ClusterFile file = files.readClusterFile();
        new ClusterFile(
                        "stored-data",
                        file.application(),
                        Map.of(),
                        file.settings(),
                        file.adminTokenFile(),
                        file.nodes(),
                        file.addedNodes())
                .write(files.getClusterFilePath());
        return new TestCluster(InProcessCluster.start(files, new StoredJsonValues()));
    }

    /** Writes the archive that the argument names. */
    static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory("stored-json");
        try (TestCluster cluster = startCluster(directory)) {
            for (String key : List.of("opera", "ballet")) {
                cluster.call("ada", ADD, key, 10L);
                cluster.call("mallory", ADD, key, 5L);
                cluster.call("bob", ADD, key, 1L);
                cluster.call("carol", COUNT, key, null);
            }
            cluster.call("ada", ADD, "circus", 3L);
            cluster.getNodes().stopNode("bank-0");
            cluster.call("ada", ORDER, "concert", null);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !"".equals(cluster.call("ada", GET_JSON, "concert", "booking")));
        }
        System.exit(ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "-cMf", arguments[0], "-C", directory.toString(), "data"));
    }
}
