package dev.untaint.testkit;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.untaint.api.Application;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Service;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.launcher.ClusterSpec;
import dev.untaint.runtime.Caller;
import dev.untaint.runtime.EmbeddedShard;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An embedded caller gets all fields of an output, and an HTTP client never does. */
class EmbeddedOutputTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final ZonedDateTime TIME = ZonedDateTime.parse("2027-01-09T10:00+01:00[Europe/Oslo]");
    private static final CommandRef<Long, Quote> QUOTE = CommandRef.of("shop", "quote", Long.class, Quote.class);

    static final class Quote {
        public ZonedDateTime validUntil = TIME;
        long costCents;
    }

    private final AtomicInteger runCount = new AtomicInteger();

    private final class Shop implements Application {
        @Override
        public String name() {
            return "shop";
        }

        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(Service.named("shop")
                    .command(QUOTE, (_, cents) -> createQuote(cents), PUBLIC)
                    .build());
        }
    }

    @Test
    @Timeout(180)
    void storedOutputOfAnEmbeddedShardReachesAClientWithoutPrivateFields(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(
                directory, new Shop(), ClusterSpec.builder("shop").service("shop", 1))) {
            cluster.getNodes().stopNode("shop-0");
            Path clusterFile = ClusterDirectory.open(directory).getClusterFilePath();
            try (EmbeddedShard shard = EmbeddedShard.start(clusterFile, "shop-0", new Shop())) {
                await().atMost(TIMEOUT).until(shard::isReady);

                assertThat(shard.call(new Caller("ada", null, null, "key-1"), QUOTE, "cart", 500L)
                                .output())
                        .extracting(quote -> quote.costCents, quote -> quote.validUntil.getZone())
                        .containsExactly(500L, TIME.getZone());
            }
            cluster.getNodes().up();

            assertThat(cluster.getServiceClient()
                            .callIdempotently("ada", "shop", "cart", "quote", "500", "key-1", TIMEOUT)
                            .requireSuccess()
                            .body())
                    .hasToString("{\"validUntil\":\"2027-01-09T10:00:00+01:00\"}");
            assertThat(runCount).hasValue(1);
        }
    }

    private Quote createQuote(long cents) {
        runCount.incrementAndGet();
        var quote = new Quote();
        quote.costCents = cents;
        return quote;
    }
}
