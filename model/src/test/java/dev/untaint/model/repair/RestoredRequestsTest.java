package dev.untaint.model.repair;

import static dev.untaint.model.repair.MemberBatch.ABORTED;
import static dev.untaint.model.repair.MemberBatch.MARKED;
import static dev.untaint.model.repair.MemberBatch.RESTORED;
import static dev.untaint.model.repair.MemberBatch.RETAINED;
import static dev.untaint.model.repair.MemberBatch.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.selector.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestoredRequestsTest {
    private static final long TAINTED = 1_000;

    /** The requests of epoch n have the ids from 10 n on. */
    private final List<Closure> closures = List.of(
            createClosure(1, RepairKind.REPLAY, MARKED, STOPPED),
            createClosure(2, RepairKind.REMOVE, MARKED, TAINTED, ABORTED),
            createClosure(3, RepairKind.REPLAY, MARKED, STOPPED, ABORTED),
            createClosure(4, RepairKind.REMOVE, MARKED, TAINTED),
            createClosure(5, RepairKind.REVERT, RETAINED));

    @Test
    void resubmissionRestoresTheTargetsHonestRequestsAndThoseThatLaterPassesStopped() {
        assertThat(listCandidates(closures, RepairKind.RESUBMIT)).containsExactly(21, 31);
    }

    @Test
    void revertAlsoRestoresWhatTheTargetsSelectorHasRemovedOrRetained() {
        assertThat(listCandidates(closures, RepairKind.REVERT)).containsExactly(20, 21, 31, 50);
    }

    @Test
    void restoredRequestIsNeitherRemovedNorACandidate() {
        List<Closure> later = new ArrayList<>(closures);
        later.add(createClosure(6, RepairKind.RESUBMIT)
                .withContent(List.of(MemberBatch.create(new long[] {21}, RESTORED)), 0, 0));

        assertThat(listCandidates(later, RepairKind.RESUBMIT)).containsExactly(31);
        assertThat(Closure.findRemoval(closures, 21)).isSameAs(closures.get(1));
        assertThat(Closure.findRemoval(later, 21)).isNull();
        assertThat(Closure.findRemoval(later.reversed(), 21)).isNull();
    }

    @Test
    void memberOfARepairWithAResubmissionOfAnEarlierReleaseIsNoCandidate() {
        List<Closure> overlapping = new ArrayList<>(closures);
        overlapping.set(0, closures.getFirst().withContent(List.of(MemberBatch.create(new long[] {21}, 20)), 0, 0));
        var setup = new EngineSetup(
                RepairKind.RESUBMIT, 2, List.of(), List.of(closures.getFirst().repairId()));

        assertThat(RestoredRequests.listCandidates(overlapping, setup)).containsExactly(31);
    }

    @Test
    void withdrawalTakesMembersOutOfEveryEarlierBatch() {
        List<MemberBatch> members = new ArrayList<>();

        MemberBatch.create(new long[] {10, 30}, STOPPED).applyTo(members);
        MemberBatch.create(new long[] {20}, ABORTED).applyTo(members);
        MemberBatch.createWithdrawal(new long[] {20, 30, 40}).applyTo(members);
        MemberBatch.create(new long[] {30}, ABORTED).applyTo(members);

        assertThat(MemberBatch.merge(members).ids()).containsExactly(10, 30);
        assertThat(MemberBatch.merge(members).causes()).containsExactly(STOPPED, ABORTED);
    }

    private static long[] listCandidates(List<Closure> closures, RepairKind kind) {
        return RestoredRequests.listCandidates(closures, new EngineSetup(kind, 2, List.of()));
    }

    private static Closure createClosure(int epoch, RepairKind kind, long... causes) {
        long[] ids = LongStream.range(10L * epoch, 10L * epoch + causes.length).toArray();
        return new Closure(epoch, epoch, Selector.NONE, List.of(new MemberBatch(ids, causes)), 0, 0)
                .withEngineRun(new EngineRun(new Stamp(1, epoch), kind, 0, 0, Long.MAX_VALUE, false));
    }
}
