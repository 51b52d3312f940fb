package dev.untaint.core.report.worklist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.scan.BudgetedIdSet;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.faults.ExpectedFailure;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorklistViewTest {
    private static final SignOff.Category CATEGORY = new SignOff.Category("ledger", "payout", "changed_effect");

    @Test
    void storedSignOffWithoutIdsKeepsItsEffectsWhenTheCategoryGrows() {
        BudgetedIdSet idSet = new BudgetedIdSet(new ReportMemory(new MemoryBudget(1 << 20)));
        LongArrayList ids = new LongArrayList();
        for (int index = 1; index <= 60; index++) {
            ids.add(Ids.create(Ids.START_MILLIS + index, 0, false, 0));
            idSet.add(ids.topLong());
        }
        // At 20 ms, two more effects existed than the signer saw, and nothing says which.
        Map.of(18, 42L, 20, 60L).forEach((signedMillis, expectedOpenCount) -> {
            var signed = new SignOff.CategorySize(CATEGORY, 18, new long[0], false);
            var signOff =
                    new SignOff(1, "alice", Ids.START_MILLIS + signedMillis, "paid", new long[0], List.of(signed));
            var view = new WorklistView(Map.of(CATEGORY, idSet), Map.of(CATEGORY, ids), List.of(signOff));
            assertThat(view.createSummary().open()).isEqualTo(expectedOpenCount);
        });
    }

    @Test
    @ExpectedFailure(message = "exceeds the tracer's memory budget")
    void worklistBeyondTheMemoryBudgetHasAllItsEffects() {
        var worklist = new Worklist(new ReportMemory(new MemoryBudget(64 << 10)));
        for (int index = 1; index <= 100_000; index++) {
            worklist.addEffect(CATEGORY, Ids.create(Ids.START_MILLIS + index, 0, false, 0));
        }

        assertThat(worklist.createView(List.of()).createSummary().open()).isEqualTo(100_000);
    }
}
