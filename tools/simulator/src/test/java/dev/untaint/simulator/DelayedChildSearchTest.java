package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.analysis.selection.RequestSearch;
import dev.untaint.model.id.Ids;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A child request has the time at which it was sent, however much later it starts. */
class DelayedChildSearchTest {
    private static final long DELAY_MILLIS = 660_000;

    @Test
    void findsChildRequestsThatStartLongAfterTheTimeRange() {
        Scenario scenario = new Scenario();
        var send = new Instruction.Send(Program.createCommand(A, add(1)), DELAY_MILLIS);
        long senderId = scenario.runCommand(USER, A, send, send).getResponse().requestId();
        scenario.runFor(DELAY_MILLIS + 5_000);
        DurableState state = scenario.getCluster().getDurableState();
        long toMillis = Ids.getTimeMillis(senderId) + 1_000;

        for (String principal : new String[] {USER, null}) {
            List<Long> parentIds = new ArrayList<>();
            new RequestSearch(new Selector(principal, 0, toMillis, null, null), RootCallFilter.NONE)
                    .searchPage(
                            new GroupHistory(state.getHistory(0), state.getTopology()),
                            0,
                            (found, _) -> parentIds.add(found.request().parentId()),
                            () -> false);

            assertThat(parentIds).containsExactly(Ids.NONE, senderId, senderId);
        }
    }
}
