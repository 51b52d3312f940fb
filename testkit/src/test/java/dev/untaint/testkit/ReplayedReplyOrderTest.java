package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A callee's output is only in its caller's record, in the hash order of the JVM that has run it. */
@Timeout(120)
class ReplayedReplyOrderTest {
    /** A hash table has keys with equal hash codes in the order of their insertion. */
    public record Region(String name) {
        @Override
        public int hashCode() {
            return 0;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Region region && region.name.equals(name);
        }
    }

    public record Quote(Map<Region, Long> prices, List<String> ranking) {}

    public record Receipt(Set<Region> regions, List<String> ranking) {}

    private static final CommandRef<Long, Void> SET_FEE = CommandRef.of("shop", "set_fee", Long.class);
    private static final CommandRef<Boolean, Object> BOOK = CommandRef.of("shop", "book", Boolean.class, Object.class);
    private static final CommandRef<Boolean, String> SELL = CommandRef.of("shop", "sell", Boolean.class, String.class);
    private static final Field<Long> FEE = Field.int64("fee");
    private static final List<String> NAMES = List.of("a", "b", "c");

    /** Stands for a restart, after which a hash table has another order. */
    private final AtomicBoolean isRestarted = new AtomicBoolean();

    @Test
    void calleeThatRunsAgainRepliesInTheRecordedOrder(@TempDir Path directory) throws InterruptedException {
        Service service = Service.named("shop")
                .voidCommand(SET_FEE, (context, fee) -> context.set(FEE, fee), PUBLIC)
                .command(BOOK, (context, returnsSet) -> {
                    context.add(Field.int64("fees"), context.getOrDefault(FEE, 0L));
                    return createReply(returnsSet);
                })
                .command(
                        SELL,
                        (context, returnsSet) -> String.valueOf(context.call(BOOK, "ledger", returnsSet)),
                        PUBLIC,
                        RESUBMITTABLE)
                .build();
        try (TestCluster cluster = TestCluster.start(directory, service)) {
            cluster.call("mallory", SET_FEE, "ledger", 99L);
            cluster.call("ada", SELL, "first", false);
            cluster.call("bob", SELL, "second", true);
            isRestarted.set(true);

            String id = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")))
                    .getId();

            assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(id) + "/replayed"))
                    .extracting(row -> row.path("principal").asString() + " " + row.path("response_changed"))
                    .containsExactlyInAnyOrder("ada false", "bob false");
        }
    }

    @Test
    void secondReplayKeepsTheReplyOfTheFirstUnlessItChanges(@TempDir Path directory) throws InterruptedException {
        CommandRef<String, Void> setFlag = CommandRef.of("shop", "set_flag", String.class);
        Service service = Service.named("shop")
                .voidCommand(SET_FEE, (context, fee) -> context.set(FEE, fee), PUBLIC)
                .voidCommand(setFlag, (context, name) -> context.set(Field.int64(name), 1L), PUBLIC)
                .command(BOOK, (context, changesWithFee) -> {
                    long fee = context.getOrDefault(FEE, 0L);
                    context.add(Field.int64("fees"), fee);
                    Map<Region, Long> prices = new HashMap<>();
                    long price = 1 + context.getOrDefault(Field.int64("forged"), 0L);
                    (isRestarted.get() ? NAMES.reversed() : NAMES).forEach(name -> prices.put(new Region(name), price));
                    // Without its default members, this reply has the same value and length with either key.
                    prices.put(new Region(changesWithFee && fee == 0 ? "x" : "y"), 0L);
                    return prices;
                })
                .command(
                        SELL,
                        (context, changesWithFee) -> String.valueOf(context.call(BOOK, "ledger", changesWithFee)),
                        PUBLIC,
                        RESUBMITTABLE)
                .build();
        try (TestCluster cluster = TestCluster.start(directory, service)) {
            cluster.call("mallory", setFlag, "ledger", "forged");
            cluster.call("eve", SET_FEE, "ledger", 99L);
            cluster.call("ada", SELL, "first", false);
            cluster.call("bob", SELL, "second", true);
            cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")));
            isRestarted.set(true);

            String id = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("eve")))
                    .getId();

            assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(id) + "/replayed"))
                    .extracting(row -> row.path("principal").asString() + " " + row.path("response_changed"))
                    .containsExactlyInAnyOrder("ada false", "bob true");
        }
    }

    @Test
    void replyThatDoesNotFitBesideTheCalleesValuesStopsNoRequest(@TempDir Path directory) throws InterruptedException {
        CommandRef<String, Void> store = CommandRef.of("shop", "store", String.class);
        List<String> documentNames =
                IntStream.range(0, 36).mapToObj(index -> "d" + index).toList();
        Service service = Service.named("shop")
                .voidCommand(SET_FEE, (context, fee) -> context.set(FEE, fee), PUBLIC)
                .voidCommand(store, (context, name) -> context.set(Field.string(name), "x".repeat(100_000)), PUBLIC)
                .command(BOOK, (context, _) -> {
                    context.add(Field.int64("fees"), context.getOrDefault(FEE, 0L));
                    return new Quote(
                            Map.of(),
                            documentNames.stream()
                                    .map(name -> context.getOrDefault(Field.string(name), ""))
                                    .toList());
                })
                .command(
                        SELL,
                        (context, _) -> context.call(BOOK, "ledger", false) == null ? "" : "ok",
                        PUBLIC,
                        RESUBMITTABLE)
                .build();
        try (TestCluster cluster = TestCluster.start(directory, service)) {
            for (String name : documentNames) {
                cluster.call("ada", store, "ledger", name);
            }
            cluster.call("mallory", SET_FEE, "ledger", 99L);
            cluster.call("ada", SELL, "first", false);

            String id = cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")))
                    .getId();

            assertThat(cluster.getAdminClient().getList(AdminClient.getRepairPath(id) + "/replayed"))
                    .extracting(row -> row.path("principal").asString())
                    .containsExactly("ada");
        }
    }

    private Object createReply(boolean returnsSet) {
        Map<Region, Long> prices = new HashMap<>();
        (isRestarted.get() ? NAMES.reversed() : NAMES).forEach(name -> prices.put(new Region(name), 1L));
        return returnsSet ? new Receipt(Collections.unmodifiableMap(prices).keySet(), NAMES) : new Quote(prices, NAMES);
    }
}
