package dev.untaint.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.explain.DifferenceSearch;
import dev.untaint.analysis.report.honest.HonestSummary;
import dev.untaint.analysis.report.honest.StoppedList;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.ReplayCounts;
import dev.untaint.simulator.RandomRun;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares the reports of the replay engine's repairs with the shards' records and the engines' own counts. */
class ReplayReportsTest {
    private static final int SEED_COUNT = Integer.getInteger("untaint.reportSeeds", 30);

    @Test
    void agreesWithTheCommittedRepairsOfRandomRuns() {
        assertThat(LongStream.range(0, SEED_COUNT)
                        .parallel()
                        .map(ReplayReportsTest::checkSeed)
                        .sum())
                .isGreaterThan(SEED_COUNT);
    }

    /** The engine names a field that differs only from the original. The difference is in a {@code get_all}. */
    @Test
    void findsTheSourceOfAGetAllThatDiffersFromAnEarlierReplay() {
        assertThat(checkSeed(40)).isPositive();
    }

    /** Returns the number of replayed requests. */
    private static long checkSeed(long seed) {
        RandomRun run = new RandomRun(seed, RandomRun.Scale.SMALL, true, null);
        Cluster cluster = run.getSimulation().getCluster();
        if (cluster.getOptions().hasShortRetention()) {
            return 0;
        }
        assertThat(run.run().violations()).as("seed %d", seed).isEmpty();
        DurableState state = cluster.getDurableState();
        long keptCount = 0;
        for (Repair repair : state.getRepairs()) {
            Repair.Committed commit = repair.findCommit();
            if (commit != null && commit.counts().replay() != null) {
                try {
                    checkChanges(state, commit.epoch());
                    checkCauses(state, commit.epoch());
                    keptCount += checkRequests(state, commit, repair.kind());
                } catch (AssertionError | Exception error) {
                    throw new AssertionError(
                            "seed " + seed + ", " + repair.kind() + " " + commit + ": " + error.getMessage(), error);
                }
            }
        }
        return keptCount;
    }

    private static void checkChanges(DurableState state, int epoch) throws Exception {
        SimulatedReports reports = new SimulatedReports(state);
        List<ReportRow> changes = listRows(reports, ReportPart.CHANGES, epoch, true);
        assertThat(listRows(reports, ReportPart.CHANGES, epoch, false)).containsExactlyInAnyOrderElementsOf(changes);
        for (ReportRow row : changes) {
            ReportRow.Change change = (ReportRow.Change) row;
            int group = Objects.requireNonNull(state.getTopology().findOwner(change.service(), change.key()))
                    .group();
            var search = new DifferenceSearch(reports.readClosure(group, epoch, true), SimulatedReports.createMemory());
            assertThat(search.findWriter(change.service(), change.key(), change.field()))
                    .as("the writer of %s", change)
                    .isNotEqualTo(Ids.NONE);
        }
    }

    /** Each request that is rerun or removed for what it has read names another one as its cause. */
    private static void checkCauses(DurableState state, int epoch) throws Exception {
        SimulatedReports reports = new SimulatedReports(state);
        GroupClosure source = reports.readClosure(0, epoch, true);
        List<Long> ids = new ArrayList<>();
        listRows(reports, ReportPart.REPLAYED, epoch, true)
                .forEach(row -> ids.add(((ReportRow.Replayed) row).request().getId()));
        listRows(reports, ReportPart.MEMBER_IDS, epoch, true)
                .forEach(row -> ids.add(((ReportRow.MemberId) row).requestId()));
        for (long id : ids) {
            long cause = source.findCause(id);
            assertThat(cause).as("the cause of %d", id).isNotEqualTo(id);
            List<DifferenceSearch.KeyCall> calls = listCalls(state, epoch, id);
            // A child request follows its sender, and one that stays removed follows the earlier repair.
            boolean needsSource = (cause == Closure.NO_CAUSE || cause == MemberBatch.STOPPED)
                    && Closure.findRemoval(source.earlierClosures(), id) == null
                    && calls.stream().allMatch(call -> call.call().request().parentId() == Ids.NONE);
            if (needsSource && !calls.isEmpty()) {
                assertThat(calls).as("the calls of %d", id).anyMatch(DifferenceSearch.KeyCall::hasSource);
            }
        }
    }

    private static List<DifferenceSearch.KeyCall> listCalls(DurableState state, int epoch, long requestId) {
        List<DifferenceSearch.KeyCall> calls = new ArrayList<>();
        for (int group = 0; group < state.getTopology().getGroupCount(); group++) {
            new DifferenceSearch(
                            new SimulatedReports(state).readClosure(group, epoch, true),
                            SimulatedReports.createMemory())
                    .forEachCall(requestId, true, calls::add);
        }
        return calls;
    }

    private static List<ReportRow> listRows(SimulatedReports reports, ReportPart part, int epoch, boolean committed)
            throws Exception {
        List<ReportRow> rows = new ArrayList<>();
        reports.readPart(part, epoch, committed)
                .forEachRowBlock(block -> block.forEachLine(line -> rows.add(reports.decodeRow(line))));
        return rows;
    }

    private static long checkRequests(DurableState state, Repair.Committed commit, RepairKind kind) throws Exception {
        SimulatedReports reports = new SimulatedReports(state);
        ReplayCounts counts = Objects.requireNonNull(commit.counts().replay());
        ReportMemory memory = SimulatedReports.createMemory();
        HonestSummary summary = HonestSummary.build(
                StoppedList.addUndescribed(
                        reports.readPart(ReportPart.HONEST, commit.epoch(), true), _ -> new byte[0], memory),
                memory,
                _ -> {});
        List<ReportRow.Member> members = new ArrayList<>();
        reports.createMemberList(members).writeRows(reports.readPart(ReportPart.MEMBERS, commit.epoch(), true));
        List<ReportRow> replayed = listRows(reports, ReportPart.REPLAYED, commit.epoch(), true);

        assertThat(members).hasSize((int) commit.counts().taintedRequests());
        assertThat(members)
                .filteredOn(member -> member.cause() == MemberBatch.MARKED)
                .allMatch(member -> member.origin() != null, "is described");
        assertThat(listRows(reports, ReportPart.MEMBER_IDS, commit.epoch(), true))
                .map(row -> ((ReportRow.MemberId) row).requestId())
                .containsExactlyInAnyOrderElementsOf(
                        members.stream().map(ReportRow.Member::requestId).toList());
        assertThat(replayed)
                .map(row -> ((ReportRow.Replayed) row).request().getId())
                .doesNotHaveDuplicates()
                .hasSize((int) summary.kept());
        assertThat(summary.kept()).as("kept").isEqualTo(counts.rerunRequests());
        assertThat(summary.changedResponses()).as("changed responses").isEqualTo(counts.changedResponses());
        assertThat(summary.corrected()).isBetween(summary.changedResponses(), summary.kept());
        assertThat(summary.stopped()).as("stopped").isEqualTo(kind.replays() ? counts.stoppedRequests() : 0);
        assertThat(summary.moved()).as("moved").isEqualTo(commit.counts().countFindings(Finding.Kind.MOVED_REQUESTS));
        assertThat(listRows(reports, ReportPart.NEW_CHILDREN, commit.epoch(), true))
                .as("new children")
                .hasSize((int) counts.newChildren());
        return summary.kept();
    }
}
