package dev.untaint.cli.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.client.Selector;
import dev.untaint.testkit.TestCluster;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class WorklistSearchTest {
    private static final CommandRef<Long, Void> PAY = CommandRef.of("shop", "pay", Long.class);
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final int EFFECTS_PER_REQUEST = 40;
    private static final int REQUEST_COUNT = ListOptions.MAX_PAGE_ROWS / EFFECTS_PER_REQUEST + 1;

    @Test
    void findsAllEffectsIfWorklistIsRecomputedBetweenPages(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            for (long amount = 0; amount < REQUEST_COUNT; amount++) {
                cluster.call("attacker", PAY, "shop", amount);
            }
            cluster.awaitQuiescence();
            String repairId = cluster.repair(Selector.ofPrincipal("attacker")).getId();
            cluster.call("accomplice", PAY, "other", 1L);
            // Each done repair changes the version of all worklists. A FutureTask runs only once.
            var secondRepair = new FutureTask<>(() -> cluster.repair(Selector.ofPrincipal("accomplice")));
            var search = new WorklistSearch(repairId, "open", "true", _ -> {
                secondRepair.run();
                return true;
            });

            WorklistSearch.Result result = search.findEffects(cluster.getAdminClient());

            assertThat(secondRepair.resultNow().isDone()).isTrue();
            assertThat(result.effectIds()).hasSize(REQUEST_COUNT * EFFECTS_PER_REQUEST);
        }
    }

    private static Service createService() {
        return Service.named("shop")
                .voidCommand(
                        PAY,
                        (context, amount) -> {
                            for (int index = 0; index < EFFECTS_PER_REQUEST; index++) {
                                context.emit(PAYOUT, amount);
                            }
                        },
                        HandlerOption.PUBLIC)
                .effect(PAYOUT, (_, _) -> {})
                .build();
    }
}
