package dev.untaint.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.coordinator.CommandResult.Accepted;
import dev.untaint.core.coordinator.CommandResult.Conflict;
import dev.untaint.core.lineage.LossAcceptance;
import dev.untaint.core.loss.LineageCommand;
import dev.untaint.core.placement.Member;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.repair.TraceCounts;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MetadataStateTest {
    private static final Selector SELECTOR = new Selector("attacker", 0, 1, null, null);

    private final MetadataState state = new MetadataState(new Topology(1, List.of()), MetadataSnapshot.EMPTY);

    @Test
    void returnsTheSameRepairForAnIdempotencyKey() {
        assertThat(createRepair(true, "key", 7)).isEqualTo(new Accepted(1));
        assertThat(createRepair(true, "key", 7)).isEqualTo(new Accepted(1));
        assertThat(createRepair(true, "key", 8)).isInstanceOf(Conflict.class);
        assertThat(createRepair(true, "", 7)).isEqualTo(new Accepted(2));
    }

    @Test
    void letsTheLogOrderDecideBetweenCancelAndCommit() {
        createRepair(true, "", 0);
        createRepair(true, "", 0);
        assertThat(state.apply(new MetadataCommand.Cancel(1, "mistake"))).isEqualTo(new Accepted(1));
        assertThat(commitRepair(1)).isEqualTo(new Conflict("repair 1 is cancelled"));
        assertThat(commitRepair(2)).isEqualTo(new Accepted(2));
        assertThat(state.apply(new MetadataCommand.Cancel(2, "late")))
                .isEqualTo(new Conflict("repair 2 has committed"));
        assertThat(state.getEpoch()).isEqualTo(1);
    }

    @Test
    void boundsTheIdsOfOpenRepairsAndDropsThoseOfCancelledOnes() {
        Selector selector = new Selector(null, 0, 1, LongStream.range(0, 1_000).toArray(), null);
        MetadataCommand create = new MetadataCommand.Create(selector, "", false, "", 0, 1, 1_000, 1_500);
        assertThat(state.apply(create)).isEqualTo(new Accepted(1));
        assertThat(state.apply(create)).isInstanceOf(Conflict.class);

        state.apply(new MetadataCommand.Cancel(1, "mistake"));

        assertThat(Codecs.get(MetadataSnapshot.class).encode(state.createSnapshot()))
                .hasSizeLessThan(500);
        assertThat(state.createSnapshot().repairs().getFirst().getIdCounts().requestIds())
                .isEqualTo(1_000);
        assertThat(state.apply(create)).isEqualTo(new Accepted(2));
    }

    @Test
    void queuesRepairsInTheOrderOfTheirApply() {
        createRepair(false, "", 0);
        createRepair(true, "", 0);
        state.apply(new MetadataCommand.Apply(1, Long.MAX_VALUE));
        Codec<MetadataSnapshot> codec = Codecs.get(MetadataSnapshot.class);
        MetadataState restored =
                new MetadataState(new Topology(1, List.of()), codec.decode(codec.encode(state.createSnapshot())));
        assertThat(restored.findCurrent()).extracting(Repair::id).isEqualTo(2L);
    }

    /** With a start time of 0, any accepted loss makes the resubmission skip its requests. */
    @Test
    void resubmissionInAnEarlierReleasesCheckpointStartsAfterItsRepair() {
        var commit = new Repair.Committed(1, new Stamp(1, 1), TraceCounts.ZERO, false);
        createRepair(true, "", 0);
        state.apply(new MetadataCommand.Commit(1, commit));
        state.apply(new MetadataCommand.Finish(1, new Repair.Done(commit, 0, 0, 5_000)));
        state.apply(new MetadataCommand.Resubmit(1, 500, false, true));
        MetadataSnapshot snapshot = state.createSnapshot();
        var expected = new Resubmission(1, 1, 500, false, null, 5_000);
        assertThat(snapshot.policies().resubmissions()).containsExactly(expected);
        var policies = new PolicyState.Snapshot(1, List.of(), List.of(new Resubmission(1, 1, 500, false, null, 0)));
        var earlierSnapshot = new MetadataSnapshot(
                snapshot.repairs(),
                snapshot.lastRepairId(),
                snapshot.lastOrder(),
                snapshot.layout(),
                policies,
                snapshot.adminRecords(),
                snapshot.lineage(),
                snapshot.placement(),
                snapshot.replacements());

        var restored = new MetadataState(new Topology(1, List.of()), earlierSnapshot);

        assertThat(restored.createSnapshot().policies().resubmissions())
                .as("the restored resubmissions")
                .containsExactly(expected);
    }

    /** The lost commands may include an earlier resubmission of the repair. */
    @Test
    void restoredResubmissionHasNoStartTimeIfItsRepairPrecedesAMetadataLoss() {
        var commit = new Repair.Committed(1, new Stamp(1, 1), TraceCounts.ZERO, false);
        createRepair(true, "", 0);
        state.apply(new MetadataCommand.Commit(1, commit));
        state.apply(new MetadataCommand.ChangeLineage(
                new LineageCommand.AcceptLoss(1, new LossAcceptance(4_000, "root", "test"))));
        state.apply(new MetadataCommand.Finish(1, new Repair.Done(commit, 0, 0, 5_000)));
        state.apply(new MetadataCommand.Resubmit(1, 500, false, true, 6_000));

        var restored = new MetadataState(new Topology(1, List.of()), state.createSnapshot());

        assertThat(restored.createSnapshot().policies().resubmissions())
                .containsExactly(new Resubmission(1, 1, 500, false, null, 0));
    }

    private CommandResult createRepair(boolean apply, String key, long digest) {
        return state.apply(new MetadataCommand.Create(SELECTOR, apply, key, digest, 1, 1_000));
    }

    private CommandResult commitRepair(long id) {
        return state.apply(
                new MetadataCommand.Commit(id, new Repair.Committed(1, new Stamp(1, 1), TraceCounts.ZERO, false)));
    }

    @Test
    void nodeGetsAnotherShardIdOnlyUntilItsShardIsAdded() {
        var member = new Member(2, "s-2", "s", "host", 1, "", "", 1, Member.State.ACTIVE);
        var layout = new MetadataState(new Topology(1, List.of(new ShardInfo(3, "s", 0, 0))), MetadataSnapshot.EMPTY);
        layout.apply(new MetadataCommand.SaveMember(member));

        assertThat(layout.apply(new MetadataCommand.SaveMember(member.withNodeId(3))))
                .isEqualTo(new Accepted(3));
        assertThat(layout.apply(new MetadataCommand.SaveMember(member.withNodeId(3))))
                .isEqualTo(new Accepted(3));
        assertThat(layout.apply(new MetadataCommand.SaveMember(member.withNodeId(4))))
                .isInstanceOf(Conflict.class);
    }
}
