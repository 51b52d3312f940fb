package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayoutDecisionsTest {
    private final Topology initial = new Topology(2, List.of(new ShardInfo(0, "s", 0, 0), new ShardInfo(1, "s", 1, 1)));
    private final LayoutDecisions layout = new LayoutDecisions(initial, LayoutSnapshot.EMPTY);

    @Test
    void refusesChangesThatDoNotFitTheLayout() {
        assertThat(List.of(
                        new LayoutChange.AddGroup(3),
                        new LayoutChange.AddGroup(-1),
                        new LayoutChange.MoveStream(0, 2),
                        new LayoutChange.MoveStream(7, 1),
                        new LayoutChange.SplitShard(7, 2, 2, 0, 1),
                        new LayoutChange.SplitShard(0, 2, 2, 0, 0)))
                .allSatisfy(change -> assertThat(submitChange(change)).isInstanceOf(CommandResult.Conflict.class));
        assertThat(layout.getState()).isEqualTo(LayoutState.INITIAL);
    }

    @Test
    void acceptsARepeatedChangeAndRefusesASecondOne() {
        submitChange(new LayoutChange.MoveStream(0, 1));
        LayoutState started = layout.getState();

        assertThat(submitChange(new LayoutChange.MoveStream(0, 1))).isInstanceOf(CommandResult.Accepted.class);
        assertThat(submitChange(new LayoutChange.MoveStream(0, 0))).isInstanceOf(CommandResult.Conflict.class);
        assertThat(layout.getState()).isEqualTo(started);
    }

    @Test
    void handoverWaitsForRepairsAndCannotBeCancelled() {
        submitChange(new LayoutChange.AddGroup(2));
        var handover = new MetadataCommand.SetHandover(layout.getState().sequence(), true);

        layout.apply(handover, true);
        assertThat(layout.getState().isHandingOver()).isFalse();
        layout.apply(handover, false);
        assertThat(layout.apply(new MetadataCommand.CancelLayoutChange(), false))
                .isInstanceOf(CommandResult.Conflict.class);
    }

    @Test
    void cancelledShardCannotTakeOtherKeys() {
        ShardInfo shard = new ShardInfo(2, "s", 2, 0);
        submitChange(initial.createSplit(0, shard));
        layout.apply(new MetadataCommand.CancelLayoutChange(), false);

        assertThat(submitChange(initial.createSplit(1, shard))).isInstanceOf(CommandResult.Conflict.class);
        assertThat(submitChange(initial.createSplit(0, shard))).isInstanceOf(CommandResult.Accepted.class);
    }

    @Test
    void refusesASplitThatUsesTheIdOfAnotherService() {
        submitChange(new LayoutChange.AddService("added", List.of(new ShardInfo(2, "added", 0, 0))));
        layout.apply(new MetadataCommand.FinishLayoutChange(layout.getState().sequence()), false);

        assertThat(submitChange(initial.createSplit(0, new ShardInfo(2, "s", 2, 0))))
                .isEqualTo(new CommandResult.Conflict("shard_id 2 belongs to added-0"));
    }

    private CommandResult submitChange(LayoutChange change) {
        return layout.apply(new MetadataCommand.ChangeLayout(change), false);
    }
}
