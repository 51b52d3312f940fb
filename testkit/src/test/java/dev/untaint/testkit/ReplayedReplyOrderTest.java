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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A callee's output is only in its caller's record, which does not say which of its arrays are sets. */
@Timeout(120)
class ReplayedReplyOrderTest {
    public record Terms(long rate, Set<String> tags, List<String> ranking) {}

    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final CommandRef<Boolean, Terms> GET_TERMS =
            CommandRef.of("shop", "get_terms", Boolean.class, Terms.class);
    private static final CommandRef<Boolean, Void> SELL = CommandRef.of("shop", "sell", Boolean.class);
    private static final Field<Long> RATE = Field.int64("rate");
    private static final List<String> NAMES = List.of("a", "b", "c");

    /** Stands for a restart, after which a view of a set has another hash order. */
    private final AtomicBoolean isRestarted = new AtomicBoolean();

    @Test
    void replayKeepsAReplyWithAReorderedSetAndStopsOneWithAReorderedList(@TempDir Path directory)
            throws InterruptedException {
        Service service = Service.named("shop")
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC)
                .command(
                        GET_TERMS, (context, reordersList) -> createTerms(context.getOrDefault(RATE, 0L), reordersList))
                .voidCommand(
                        SELL,
                        (context, reordersList) -> context.set(
                                RATE,
                                context.call(GET_TERMS, "terms", reordersList).rate()),
                        PUBLIC,
                        RESUBMITTABLE)
                .build();
        try (TestCluster cluster = TestCluster.start(directory, service)) {
            cluster.call("mallory", SET_RATE, "terms", 99L);
            cluster.call("ada", SELL, "first", false);
            cluster.call("bob", SELL, "second", true);
            isRestarted.set(true);

            String path =
                    AdminClient.getRepairPath(cluster.repair(RepairRequest.replay(Selector.ofPrincipal("mallory")))
                            .getId());

            assertThat(cluster.getAdminClient().getList(path + "/replayed"))
                    .extracting(row -> row.path("principal").asString())
                    .containsExactly("ada");
            assertThat(cluster.getAdminClient().getList(path + "/stopped"))
                    .extracting(row -> row.path("principal").asString() + " "
                            + row.path("reason").asString())
                    .containsExactly("bob not_reproducible");
        }
    }

    private Terms createTerms(long rate, boolean reordersList) {
        List<String> names = isRestarted.get() ? NAMES.reversed() : NAMES;
        return new Terms(rate, Collections.unmodifiableSet(new LinkedHashSet<>(names)), reordersList ? names : NAMES);
    }
}
