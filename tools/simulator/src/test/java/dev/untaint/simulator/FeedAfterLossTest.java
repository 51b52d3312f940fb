package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.ChangeCursor;
import dev.untaint.analysis.history.ChangeSource;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.group.LegacyGroupCommands;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.cluster.GroupBackup;
import dev.untaint.simulator.environment.ReplicaSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedAfterLossTest {
    private final Scenario scenario = new Scenario();
    private final DurableState state = scenario.getCluster().getDurableState();

    @Test
    void feedContinuesAfterAMoveIntoAGroupWithAnEarlierLoss() {
        scenario.restoreAndAcceptLoss(loseWriteOfB());

        assertFeedContinuesAfterAMove();
    }

    @Test
    @ExpectedFailure(message = "the page after the move")
    void feedContinuesAfterAMoveIntoAGroupWithALossOfAnEarlierRelease() {
        scenario.restoreAndAcceptLoss(loseWriteOfB());
        var log = scenario.getCluster().getGroupLog(1);
        List<ReplicaSet.Entry> entries = log.copyEntries().stream()
                .map(entry -> new ReplicaSet.Entry(
                        entry.term(),
                        entry.commands().stream()
                                .map(LegacyGroupCommands::dropFirstIntactTransferId)
                                .toList()))
                .toList();
        log.replaceEntries(entries);
        GroupBackup.create(scenario.getCluster(), 1).restore(); // The replicas apply the log again.
        scenario.runFor(15_000);

        assertFeedContinuesAfterAMove();
    }

    private void assertFeedContinuesAfterAMove() {
        scenario.runCommand(USER, A, add(1));
        ChangeSource source = openChanges();
        var cursor = new ChangeCursor.ShardPosition(0, source.endPosition(), source.lossMillis());

        moveStream();
        scenario.runFor(10_000);
        assertThat(state.getTopology().getShard(0).group()).isEqualTo(1);

        assertThat(openChanges().readPage(cursor, 1_000))
                .as("the page after the move")
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 50, 100, 200, 10_000})
    void feedEndsAfterALossOfTheTargetDuringOrAfterTheMove(int backupDelayMillis) {
        scenario.restoreAndAcceptLoss(loseWriteOfB());
        scenario.runCommand(USER, A, add(1));
        moveStream();
        scenario.runFor(backupDelayMillis);
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runFor(10_000);
        scenario.runCommand(USER, A, add(1));
        var cursor = new ChangeCursor.ShardPosition(0, 0, openChanges().lossMillis());

        scenario.restoreAndAcceptLoss(backup);

        assertThat(openChanges().readPage(cursor, 1_000)).isNull();
    }

    private GroupBackup loseWriteOfB() {
        GroupBackup backup = GroupBackup.create(scenario.getCluster(), 1);
        scenario.runCommand(USER, B, add(1));
        return backup;
    }

    private void moveStream() {
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(new LayoutChange.MoveStream(0, 1)));
    }

    private ChangeSource openChanges() {
        return Objects.requireNonNull(state.openChanges(state.getTopology().getShard(0)));
    }
}
