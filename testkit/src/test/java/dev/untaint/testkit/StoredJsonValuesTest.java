package dev.untaint.testkit;

import static dev.untaint.testkit.StoredJsonValues.ADD;
import static dev.untaint.testkit.StoredJsonValues.GET_CHARGES;
import static dev.untaint.testkit.StoredJsonValues.GET_JSON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.client.AdminClient;
import dev.untaint.client.ApplyBound;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.RepairStatus;
import dev.untaint.client.Selector;
import dev.untaint.transport.WallClockOverride;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes and repairs what {@link StoredJsonValues} has left in the data of the last release before canonical JSON. */
class StoredJsonValuesTest {
    private static final Instant OPENING_TIME = Instant.parse("2027-01-09T23:00:00Z");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(240)
    void resumesAndRepairsValuesInBothFormats(boolean replays, @TempDir Path directory) throws Exception {
        Path archive = Path.of("src/test/resources/stored-data/4a12fc92-json.zip");
        StoredRequests.runJarTool(
                "--extract", "--file", archive.toAbsolutePath().toString(), "--dir", directory.toString());
        try (var _ = WallClockOverride.setTime(OPENING_TIME);
                TestCluster cluster = StoredJsonValues.startCluster(directory)) {
            cluster.awaitQuiescence();
            assertThat(getJson(cluster, "concert", "booking")).isEqualTo("{'paid':5,'state':'paid'} ");
            assertThat(cluster.call("auditor", GET_CHARGES, "fees", null)).isEqualTo(2);

            repairNewOperations(cluster, replays);
            repairLegacyOperations(cluster, replays);
        }
    }

    private static void repairNewOperations(TestCluster cluster, boolean replays) throws InterruptedException {
        cluster.call("eve", ADD, "circus", 4L);
        cluster.call("bob", ADD, "circus", 2L);

        cluster.repair(createRequest("eve", replays));

        assertThat(getJson(cluster, "circus", "show")).isEqualTo("{'seats':[{'number':2},{'number':3}]} ");
    }

    private static void repairLegacyOperations(TestCluster cluster, boolean replays) throws InterruptedException {
        AdminClient admin = cluster.getAdminClient();
        cluster.call("dan", ADD, "opera", 2L);
        RepairStatus plan = cluster.plan(createRequest("mallory", replays));

        // The version that has written the stored data is not registered.
        ApplyOption[] confirmations = replays
                ? new ApplyOption[] {ApplyOption.ALLOW_LEGACY_OPERATIONS, ApplyOption.ALLOW_OTHER_CODE}
                : new ApplyOption[] {ApplyOption.ALLOW_LEGACY_OPERATIONS};
        assertThat(plan.listRequiredConfirmations()).containsExactly(confirmations);
        assertThatThrownBy(() -> admin.applyRepair(plan.getId())).hasMessageContaining("shows/show: 2");
        admin.applyRepair(plan.getId(), ApplyBound.NONE, confirmations);
        admin.awaitRepair(plan.getId(), RepairStatus::isDone);

        assertThat(getJson(cluster, "opera", "show")).isEqualTo("{'seats':[{'number':10},{'number':1},{'number':2}]} ");
        assertThat(getJson(cluster, "ballet", "show"))
                .isEqualTo("{'seats':[{'number':1,'sold':false,'note':null},{'number':10,'sold':false,'note':null}]}");
        assertThat(getJson(cluster, "opera", "booking")).isEqualTo(replays ? "{'paid':2,'state':'counted'} " : "");
    }

    private static RepairRequest createRequest(String principal, boolean replays) {
        Selector selector = Selector.ofPrincipal(principal);
        return replays ? RepairRequest.replay(selector) : RepairRequest.remove(selector);
    }

    private static String getJson(TestCluster cluster, String key, String field) throws InterruptedException {
        return String.valueOf(cluster.call("auditor", GET_JSON, key, field)).replace('"', '\'');
    }
}
