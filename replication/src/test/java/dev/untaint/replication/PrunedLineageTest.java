package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.membership.DiskReport;
import dev.untaint.control.membership.NodeReport;
import dev.untaint.control.membership.ReplacementVerifier;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** log-0-2 is partitioned in term 1 and keeps running. A spare replaces it, and later its peers restart. */
class PrunedLineageTest {
    private static final ReplacementTable EMPTY = ReplacementTable.EMPTY;
    private static final ReplacementTable REPLACED =
            EMPTY.withReplacement(new Replacement(NodeIds.ofLogNode(0, 2), 1, "spare"));
    private static final int ROUND_COUNT = 10;

    @Test
    void peerKeepsTheReplacementWhileItsLineageHasTheReplacedNodesTerm() {
        assertThat(computePeerTable(LogLineage.MAX_TERMS)).isEqualTo(REPLACED);
    }

    @Test
    void peerKeepsTheReplacementAfterManyElections() {
        assertThat(computePeerTable(4 * LogLineage.MAX_TERMS))
                .as("the peer's replacements")
                .isEqualTo(REPLACED);
    }

    /** Returns the table of log-0-0 after a restart in {@code lastTerm}. */
    private static ReplacementTable computePeerTable(int lastTerm) {
        var verifier = new ReplacementVerifier();
        ReplacementTable table = REPLACED;
        for (int round = 0; round < ROUND_COUNT; round++) {
            NodeReport own = createReport("log-0-0", table, false, lastTerm);
            table = verifier.updateTable(
                    EMPTY,
                    own,
                    List.of(
                            own,
                            createReport("log-0-1", REPLACED, false, lastTerm),
                            createReport("spare", REPLACED, false, lastTerm),
                            createReport("log-0-2", EMPTY, true, 1)));
        }
        return table;
    }

    private static NodeReport createReport(String name, ReplacementTable table, boolean isCurrent, int lastTerm) {
        LogLineage lineage = LogLineage.EMPTY.withTerms(LongStream.rangeClosed(1, lastTerm)
                .mapToObj(term -> new LogLineage.Term(term, term, term - 1, term - 2))
                .toList());
        List<Long> termIds = lineage.terms().stream().map(LogLineage.Term::id).toList();
        return new NodeReport(
                "", name, false, List.of(), table, new DiskReport(0, isCurrent, lastTerm, termIds, EMPTY, false));
    }
}
