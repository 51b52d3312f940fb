package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.selector.Selector;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiredRecordTest extends ReplayEngineTestBase {
    /** With a small cache, the engine reads the record of the request's first step again when that request ends. */
    @Test
    void refusalNamesTheRequestWhoseRecordExpiresDuringTheRepair() {
        define("slow", step -> getNumber(step, "rate") > 0 ? call("s1", "k", "query") : DONE, _ -> DONE);
        long requestId = cluster.startRequest("ada", createTarget("s0", "k", "slow"));
        cluster.runRequestStep(requestId);
        define("addRate", ReplayEngineTestBase::addRate);
        // These displace that record from the smallest cache.
        for (int count = 0; count < 50; count++) {
            cluster.startRequest("bob", createTarget("s0", "k", "addRate"));
        }
        TestRepair repair = new TestRepair(
                cluster,
                random,
                new EngineSetup(RepairKind.REPLAY, 0, List.of()),
                new Selector("mallory", 0, cluster.nowMillis, null, null),
                List.of(),
                new EngineLimits(0, 16_384, 32_768, 64, 1_024, 1_000),
                budget);
        repair.runRound(cluster.getKnownOrder());
        assertThat(repair.refusal).isEmpty();

        cluster.histories.getFirst().expire(cluster.histories.getFirst().getEndOffset());
        cluster.drain();
        repair.runRound(cluster.getKnownOrder());

        assertThat(repair.refusal).contains("request " + Ids.formatRequestId(requestId) + ", which is past retention");
    }
}
