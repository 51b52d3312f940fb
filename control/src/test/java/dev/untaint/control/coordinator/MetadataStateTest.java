package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.control.coordinator.CommandResult.Accepted;
import dev.untaint.control.coordinator.CommandResult.Conflict;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.placement.Member;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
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
