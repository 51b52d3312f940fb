package dev.untaint.cli;

import static dev.untaint.api.HandlerOption.PUBLIC;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.Operation;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.api.ValueType;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.testkit.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Two services on two log groups, with a rule, an operation, a child request and effects, and the command for them. */
final class MarketplaceCluster implements AutoCloseable {
    static final CommandRef<Long, Void> SET_RATE = CommandRef.of("sellers", "set_rate", Long.class);
    static final CommandRef<String, Void> SET_ADDRESS = CommandRef.of("sellers", "set_address", String.class);
    static final CommandRef<Long, Void> COUNT_SALE = CommandRef.of("sellers", "count_sale", Long.class);
    static final QueryRef<Void, Long> GET_RATE = QueryRef.of("sellers", "get_rate", Long.class);
    static final CommandRef<Long, Void> SETTLE = CommandRef.of("ledger", "settle", Long.class);
    static final CommandRef<Long, Void> ADJUST = CommandRef.of("ledger", "adjust", Long.class);
    static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);

    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> BALANCE = Field.int64("balance");
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final EffectType<Long> HOLD = new EffectType<>("hold", Long.class);
    private static final Operation<Long, Long> KEEP_MAX = new Operation<>(
            "keep_max",
            ValueType.INT64,
            ValueType.INT64,
            (current, candidate) -> current == null ? candidate : Math.max(current, candidate));

    final TestCluster nodes;
    private final Path directory;

    MarketplaceCluster(Path directory, Map<String, ?> settings) throws InterruptedException {
        this.directory = directory;
        nodes = TestCluster.start(
                directory,
                new Marketplace(),
                ClusterSpec.builder("marketplace")
                        .service("sellers", 1)
                        .service("ledger", 2)
                        .logGroupCount(2)
                        .settings(settings));
    }

    /** Returns the id of the acknowledged request. */
    <I> String call(String principal, CommandRef<I, ?> handler, String key, I input) throws InterruptedException {
        return nodes.getServiceClient()
                .call(principal, handler.service(), key, handler.name(), input)
                .requireSuccess()
                .getRequestId();
    }

    long query(String principal, QueryRef<Void, Long> handler, String key) throws InterruptedException {
        return Objects.requireNonNull(nodes.call(principal, handler, key, null));
    }

    /** Runs {@code untaint} with the words of {@code command}, this cluster's directory and {@code arguments}. */
    CommandResult run(String command, Object... arguments) {
        return CommandResult.runCommand(
                Stream.of(Stream.of(command.split(" ")), Stream.of("--dir", directory), Stream.of(arguments))
                        .flatMap(part -> part)
                        .toArray());
    }

    List<JsonNode> runForJson(String command, Object... arguments) {
        return run(command + " --json", arguments)
                .requireSuccess()
                .lines()
                .map(JsonMapper.shared()::readTree)
                .toList();
    }

    /** Returns the id of a new plan. */
    String plan(Object... selector) {
        return runForJson("repair plan", selector).getFirst().path("id").asString();
    }

    @Override
    public void close() {
        nodes.close();
    }

    private static final class Marketplace implements Application {
        @Override
        public String name() {
            return "marketplace";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            Service sellers = Service.named("sellers")
                    .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                    .voidCommand(
                            SET_ADDRESS,
                            (context, address) -> {
                                context.set(Field.string("address"), address);
                                context.send(COUNT_SALE, context.key(), 0L);
                            },
                            PUBLIC)
                    .voidCommand(
                            COUNT_SALE,
                            (context, amount) -> {
                                context.add(Field.int64("sales"), 1);
                                context.apply(Field.int64("largest_sale"), KEEP_MAX, amount);
                            },
                            PUBLIC)
                    .query(GET_RATE, context -> context.getOrDefault(RATE, 1L), PUBLIC)
                    .operation(KEEP_MAX)
                    .build();
            Service ledger = Service.named("ledger")
                    .voidCommand(
                            SETTLE,
                            (context, price) -> {
                                long amount = price * context.call(GET_RATE, context.key());
                                context.add(BALANCE, amount);
                                context.emit(PAYOUT, amount);
                                context.emit(HOLD, amount);
                                context.send(COUNT_SALE, context.key(), amount);
                            },
                            PUBLIC)
                    .voidCommand(ADJUST, (context, delta) -> context.add(BALANCE, delta), PUBLIC)
                    .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                    .effect(PAYOUT, (_, _) -> {})
                    .effect(HOLD, (_, _) -> {}, (_, _) -> {})
                    .rule("balance is not negative", (_, fields) -> fields.getOrDefault(BALANCE, 0L) >= 0)
                    .build();
            return List.of(sellers, ledger);
        }
    }
}
