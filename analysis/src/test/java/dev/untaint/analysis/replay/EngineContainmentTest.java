package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.repair.Containment;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.spill.MemoryBudget;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A containment's run on the engine has each request that removing any subset of its members would taint. */
class EngineContainmentTest extends ReplayCaseTestBase {
    EngineContainmentTest() {
        define("add", (step, locals) -> {
            step.add("n", Long.parseLong(locals.input));
            return DONE;
        });
        define("check", (step, locals) -> reply(step.atLeast("n", Long.parseLong(locals.input)) ? 1 : 0));
        define("scan", (step, _) -> reply(step.getAll().size()));
        run("k", "set", "n=10");
    }

    @Test
    void readOfARestoredValueIsAMemberUntilAnHonestPut() {
        forge("k", "set", "n=99");
        forge("k", "set", "n=10");
        long readerId = run("k", "get", "n");
        long scannerId = run("k", "scan", "");
        long writerId = run("k", "set", "n=10");
        long laterReaderId = run("k", "get", "n");

        assertThat(listMembers(readerId, scannerId, writerId, laterReaderId)).containsExactly(readerId, scannerId);
    }

    @Test
    void addsThatCancelOutTaintOnlyTheThresholdsInTheirRange() {
        forge("k", "add", "-8");
        forge("k", "add", "8");
        long adderId = run("k", "add", "1");
        long insideId = run("k", "check", "5");
        long outsideId = run("k", "check", "3");

        assertThat(listMembers(adderId, insideId, outsideId)).containsExactly(insideId);
    }

    private List<Long> listMembers(Long... requestIds) {
        var scope = new ContainmentScope(
                List.of(new Containment(1, "mallory", 0, cluster.nowMillis, "", 0, 0)), new long[0], 86_400_000, 0, 0);
        var run = new TestRepair(
                cluster,
                random,
                new EngineSetup(RepairKind.REMOVE, 0, List.of()),
                scope.createSelector(),
                scope,
                List.of(),
                limits,
                new MemoryBudget(1 << 28));
        run.runRound(StepOrder.MAX);

        return Stream.of(requestIds).filter(id -> run.isMember(id)).toList();
    }
}
