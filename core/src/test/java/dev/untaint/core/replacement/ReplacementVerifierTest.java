package dev.untaint.core.replacement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.NodeIds;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replacement of log-0-2 by a spare is on some disks, and may be of an earlier cluster. */
class ReplacementVerifierTest {
    private static final ReplacementTable EMPTY = ReplacementTable.EMPTY;
    private static final ReplacementTable CLAIM =
            EMPTY.withReplacement(new Replacement(NodeIds.ofLogNode(0, 2), 1, "spare"));

    @Test
    void currentReplicaRefutesAnyNumberOfDisks() {
        NodeReport holder = createReport("log-0-0", CLAIM, 9);
        NodeReport spare = createReport("spare", CLAIM, 9);
        NodeReport current =
                new NodeReport("", "log-0-1", true, List.of(), EMPTY, new DiskReport(0, true, 1, EMPTY, false));

        assertThat(runRounds(current, holder, spare)).isEqualTo(EMPTY);
        assertThat(runRounds(holder, current, spare)).isEqualTo(EMPTY);
        assertThat(runRounds(spare, current, holder)).isEqualTo(CLAIM);
    }

    @Test
    void laterStepsRefuteOneDiskAtAStart() {
        NodeReport holder = createReport("log-0-0", CLAIM, 1);
        NodeReport peer = createReport("log-0-1", EMPTY, 2);
        NodeReport replaced = createReport("log-0-2", EMPTY, 2);

        assertThat(runRounds(holder, peer, replaced)).isEqualTo(EMPTY);
        assertThat(runRounds(replaced, holder, peer)).isEqualTo(EMPTY);
    }

    @Test
    void onlySurvivingDiskPassesItsReplacementOn() {
        NodeReport survivor = createReport("log-0-0", CLAIM, 1);
        NodeReport emptied = createReport("log-0-1", EMPTY, 0);

        assertThat(runRounds(emptied, survivor)).isEqualTo(CLAIM);
        assertThat(runRounds(survivor, emptied, createReport("log-0-2", EMPTY, 1)))
                .isEqualTo(CLAIM);
    }

    @Test
    void twoSparesNeedTheLatestStepAtAStart() {
        ReplacementTable both = CLAIM.withReplacement(new Replacement(NodeIds.ofLogNode(0, 1), 1, "other"));
        NodeReport spare = createReport("spare", both, 2);
        NodeReport other = createReport("other", both, 2);

        assertThat(runRounds(createReport("log-0-0", EMPTY, 3), spare, other)).isEqualTo(EMPTY);
        assertThat(runRounds(createReport("log-0-0", EMPTY, 1), spare, other)).isEqualTo(both);
    }

    @Test
    void currentReplicaTakesAProvenReplacement() {
        NodeReport current =
                new NodeReport("", "log-0-1", true, List.of(), EMPTY, new DiskReport(0, true, 1, EMPTY, false));
        NodeReport leader =
                new NodeReport("", "log-0-0", true, List.of(), CLAIM, new DiskReport(0, true, 1, CLAIM, false));

        assertThat(runRounds(current, leader)).isEqualTo(CLAIM);
    }

    /** Returns the table of the node of the first report. */
    private static ReplacementTable runRounds(NodeReport... reports) {
        var verifier = new ReplacementVerifier();
        verifier.updateTable(EMPTY, reports[0], List.of(reports));
        verifier.updateTable(EMPTY, reports[0], List.of(reports));
        return verifier.updateTable(EMPTY, reports[0], List.of(reports));
    }

    private static NodeReport createReport(String name, ReplacementTable table, long lastUseMillis) {
        return new NodeReport("", name, false, List.of(), table, new DiskReport(0, false, lastUseMillis, EMPTY, false));
    }
}
