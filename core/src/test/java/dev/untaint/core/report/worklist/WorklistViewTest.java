package dev.untaint.core.report.worklist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.scan.BudgetedIdSet;
import dev.untaint.core.report.scan.ReportMemory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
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
            var view = new WorklistView(Map.of(CATEGORY, idSet), Map.of(CATEGORY, ids), Map.of(), List.of(signOff));
            assertThat(view.createSummary().open()).isEqualTo(expectedOpenCount);
        });
    }

    @Test
    void earlierSignOffsDoNotCoverALatePairing() {
        var category = new SignOff.Category("ledger", "payout", "changed");
        Worklist worklist = new Worklist(new ReportMemory(new MemoryBudget(1 << 20)));
        worklist.addEffect(category, 1);
        List<SignOff> signOffs = new ArrayList<>();
        signOffs.add(signCategory(worklist.createView(signOffs), 10));
        signOffs.add(new SignOff(1, "alice", 10, "it was irreversible then", new long[] {2}, List.of()));
        worklist.addLateEffect(category, 2, 20);

        WorklistView view = worklist.createView(signOffs);
        assertThat(view.createSummary().categories())
                .containsExactly(new Worklist.CategoryCounts("ledger", "payout", "changed", 2, 1, true));
        assertThat(view.listSignOffs(2, category)).isEmpty();

        signOffs.add(signCategory(view, 30));
        view = worklist.createView(signOffs);
        assertThat(view.createSummary().open()).isZero();
        assertThat(view.listSignOffs(1, category)).containsExactly(signOffs.getFirst());
        assertThat(view.listSignOffs(2, category)).containsExactly(signOffs.getLast());
    }

    private static SignOff signCategory(WorklistView view, long timeMillis) {
        SignOff.CategorySize selected =
                view.selectEffects(view.createSummary().categories().getFirst(), false);
        return new SignOff(1, "alice", timeMillis, "booked", new long[0], List.of(selected));
    }
}
