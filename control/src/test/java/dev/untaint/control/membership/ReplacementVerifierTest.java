package dev.untaint.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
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
        NodeReport current = new NodeReport(
                "", "log-0-1", true, List.of(), EMPTY, new DiskReport(0, true, 1, List.of(), EMPTY, false));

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
        NodeReport current = new NodeReport(
                "", "log-0-1", true, List.of(), EMPTY, new DiskReport(0, true, 1, List.of(), EMPTY, false));
        NodeReport leader = new NodeReport(
                "", "log-0-0", true, List.of(), CLAIM, new DiskReport(0, true, 1, List.of(), CLAIM, false));

        assertThat(runRounds(current, leader)).isEqualTo(CLAIM);
    }

    @Test
    void replacedNodeThatStillRunsLearnsItsReplacement() {
        NodeReport replaced = createRunningReport("log-0-2", EMPTY, false);
        NodeReport peer = createRestartedReport("log-0-1", CLAIM);
        NodeReport spare = createRestartedReport("spare", CLAIM);
        NodeReport emptied = createReport("log-0-0", EMPTY, 0);

        assertThat(runRounds(peer, replaced, spare, emptied)).isEqualTo(CLAIM);
        assertThat(runRounds(emptied, replaced, peer, spare)).isEqualTo(CLAIM);
        assertThat(runRounds(replaced, peer, spare, emptied)).isEqualTo(CLAIM);
    }

    @Test
    void replacedNodeThatStillRunsDoesNotRefuteTheFirstDiskThatStarts() {
        NodeReport peer = createRestartedReport("log-0-1", CLAIM);

        assertThat(runRounds(peer, createRunningReport("log-0-2", EMPTY, false)))
                .isEqualTo(CLAIM);
        assertThat(runRounds(peer, createRunningReport("log-0-2", EMPTY, true))).isEqualTo(CLAIM);
    }

    @Test
    void twoNodesThatWereReplacedInTurnRefuteNothing() {
        ReplacementTable both = CLAIM.withReplacement(new Replacement(NodeIds.ofLogNode(0, 1), 1, "other"));

        assertThat(runRounds(
                        createRestartedReport("log-0-0", both),
                        createRunningReport("log-0-2", EMPTY, false),
                        createRunningReport("log-0-1", CLAIM, false)))
                .isEqualTo(both);
    }

    @Test
    void runningMajorityRefutesADiskOfItsOwnHistory() {
        NodeReport holder = createRestartedReport("log-0-0", CLAIM);
        NodeReport spare = createReport("spare", CLAIM, 0);
        NodeReport ready = createRunningReport("log-0-2", EMPTY, true);

        assertThat(runRounds(holder, spare, ready, createRunningReport("log-0-1", EMPTY, true)))
                .isEqualTo(EMPTY);
        assertThat(runRounds(ready, holder, spare)).isEqualTo(EMPTY);
    }

    @Test
    void currentReplicaWithoutALeaderRefutesAnotherHistory() {
        NodeReport holder = createReport("log-0-0", CLAIM, 9);
        NodeReport spare = createReport("spare", CLAIM, 9);
        NodeReport current = createRunningReport("log-0-2", EMPTY, false);

        assertThat(runRounds(holder, spare, current)).isEqualTo(EMPTY);
        assertThat(runRounds(current, holder, spare)).isEqualTo(EMPTY);
    }

    private static NodeReport createRunningReport(String name, ReplacementTable table, boolean isReady) {
        return new NodeReport(
                "", name, isReady, List.of(), table, new DiskReport(0, true, 1, List.of(7L), EMPTY, false));
    }

    /** Its log continues the history of {@link #createRunningReport}, without a later step. */
    private static NodeReport createRestartedReport(String name, ReplacementTable table) {
        return new NodeReport(
                "", name, false, List.of(), table, new DiskReport(0, false, 1, List.of(7L, 8L), EMPTY, false));
    }

    /** Returns the table of the node of the first report. */
    private static ReplacementTable runRounds(NodeReport... reports) {
        var verifier = new ReplacementVerifier();
        verifier.updateTable(EMPTY, reports[0], List.of(reports));
        verifier.updateTable(EMPTY, reports[0], List.of(reports));
        return verifier.updateTable(EMPTY, reports[0], List.of(reports));
    }

    private static NodeReport createReport(String name, ReplacementTable table, long lastUseMillis) {
        return new NodeReport(
                "", name, false, List.of(), table, new DiskReport(0, false, lastUseMillis, List.of(), EMPTY, false));
    }
}
