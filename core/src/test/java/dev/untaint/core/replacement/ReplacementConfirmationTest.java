package dev.untaint.core.replacement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.NodeIds;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplacementConfirmationTest {
    private static final Replacement FIRST = new Replacement(NodeIds.ofLogNode(0, 0), 1, "spare-0");
    private static final ReplacementTable TABLE =
            new ReplacementTable(List.of(FIRST, new Replacement(NodeIds.ofLogNode(0, 1), 1, "spare-1")));

    @ParameterizedTest
    @CsvSource({"false, 0, true", "false, 50, true", "false, 200, false", "true, 200, true"})
    void twoSparesOutvoteOnlyAnOlderLog(boolean thirdHasTable, long thirdUseMillis, boolean expected) {
        List<NodeReport> reports = List.of(
                createReport("spare-0", TABLE, 100),
                createReport("spare-1", TABLE, 100),
                createReport("log-0-2", thirdHasTable ? TABLE : ReplacementTable.EMPTY, thirdUseMillis));

        assertThat(ReplacementConfirmation.isConfirmed(FIRST, List.of("spare-1", "log-0-2"), reports))
                .isEqualTo(expected);
    }

    private static NodeReport createReport(String name, ReplacementTable table, long lastUseMillis) {
        return new NodeReport("cluster", name, false, List.of(), table, lastUseMillis);
    }
}
