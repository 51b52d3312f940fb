package dev.untaint.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.replication.LogLineage.Term;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class GroupAssessmentTest {
    private static final Term FIRST = new Term(1, 101, 0, -1);
    private static final PeerStatus EMPTY = createWithoutLineage(0, -1);
    private static final PeerStatus INITIALIZED = EMPTY.withLineage(LogLineage.EMPTY);

    @Test
    void emptyReplicasStartALogOnlyIfOneIsFormatted() {
        assertThat(new GroupAssessment(List.of(EMPTY, EMPTY, EMPTY)).findLossEvidence())
                .contains("unformatted");
        assertHealthy(INITIALIZED, EMPTY, EMPTY);
    }

    @Test
    void firstStartGoesOnAfterACrashAtAnyStep() {
        PeerStatus firstLeader = createStatus(TermIndex.valueOf(1, 0), TermIndex.INITIAL_VALUE, 0, FIRST);
        PeerStatus holder = createStatus(TermIndex.valueOf(1, 9), TermIndex.valueOf(1, 9), 1, FIRST);

        assertThat(assertHealthy(INITIALIZED, INITIALIZED, EMPTY).isInitialized())
                .isFalse();
        assertThat(assertHealthy(INITIALIZED, INITIALIZED, INITIALIZED).isInitialized())
                .isTrue();
        assertThat(assertHealthy(firstLeader, INITIALIZED, EMPTY).isInitialized())
                .isTrue();
        assertThat(assertHealthy(holder, INITIALIZED, EMPTY).isInitialized()).isTrue();
    }

    @Test
    void uncommittedEntriesAndTermsAreNoDivergence() {
        PeerStatus deposed =
                createStatus(TermIndex.valueOf(2, 51), TermIndex.valueOf(1, 9), 1, FIRST, new Term(2, 102, 1, 50));
        PeerStatus current =
                createStatus(TermIndex.valueOf(3, 20), TermIndex.valueOf(3, 20), 2, FIRST, new Term(3, 103, 1, 9));

        assertHealthy(deposed, current, current);
    }

    @Test
    void committedEntriesFromBeforeAnAcceptedLossAreADivergence() {
        PeerStatus found = createStatus(TermIndex.valueOf(1, 50), TermIndex.valueOf(1, 40), 1, FIRST);
        PeerStatus current =
                createStatus(TermIndex.valueOf(2, 60), TermIndex.valueOf(2, 60), 2, FIRST, new Term(2, 102, 1, 9));

        var assessment = new GroupAssessment(List.of(found, current, current));

        assertThat(assessment.isMember(0)).isFalse();
        assertThat(assessment.findLossEvidence()).isEmpty();
        assertThat(new GroupAssessment(List.of(found, current, EMPTY)).findLossEvidence())
                .contains("different histories");
    }

    @Test
    void replicaThatHasNotCaughtUpStillCountsAsLost() {
        PeerStatus holder = createStatus(TermIndex.valueOf(1, 9), TermIndex.valueOf(1, 9), 1, FIRST);
        PeerStatus partial = createWithoutLineage(1, 4)
                .withLineage(assertHealthy(EMPTY, holder, holder).createInitialLineage(0));

        assertThat(new GroupAssessment(List.of(partial, EMPTY, holder)).findLossEvidence())
                .startsWith("replicas 0 and 1");
    }

    @Test
    void logsWithoutALineageAreTrustedOnlyUntilTheFirstElection() {
        PeerStatus old = createWithoutLineage(3, 50);
        PeerStatus upgraded =
                createStatus(TermIndex.valueOf(4, 60), TermIndex.valueOf(4, 60), 2, new Term(4, 104, 3, 50));

        assertHealthy(old, old, EMPTY);
        assertHealthy(old.withLineage(LogLineage.EMPTY), upgraded, upgraded);
        assertThat(new GroupAssessment(List.of(old, upgraded, upgraded)).isMember(0))
                .isFalse();
        assertThat(new GroupAssessment(List.of(old, EMPTY, EMPTY)).findLossEvidence())
                .startsWith("replicas 1 and 2");
    }

    @Test
    void prunedTermsExcludeOnlyAReplicaThatEndsAmongThem() {
        PeerStatus current = createWithOneEntryPerTerm(2 * LogLineage.MAX_TERMS);

        assertThat(current.getLineageOrEmpty().terms()).hasSize(LogLineage.OLDEST_TERM_COUNT + LogLineage.MAX_TERMS);
        assertHealthy(createWithOneEntryPerTerm(LogLineage.MAX_TERMS + 1), current, current);
        assertThat(new GroupAssessment(List.of(createWithOneEntryPerTerm(9), current, current)).isMember(0))
                .isFalse();
    }

    @Test
    void survivorIsOfTheHistoryThatWasUsedLastHoweverLongTheOtherIs() throws IOException {
        PeerStatus trial =
                createStatus(TermIndex.valueOf(1, 200), TermIndex.valueOf(1, 200), 1, new Term(1, 999, 0, -1));
        PeerStatus present = createStatus(TermIndex.valueOf(1, 50), TermIndex.valueOf(1, 50), 2, FIRST);

        PeerStatus survivor = new GroupAssessment(List.of(trial, trial, present))
                .selectSurvivor(new LossAcceptance(3, "root", "test"));

        assertThat(survivor.lastEntry()).isEqualTo(present.lastEntry());
        assertThat(trial.hasDivergedFrom(survivor)).isTrue();
    }

    private static GroupAssessment assertHealthy(PeerStatus... statuses) {
        var assessment = new GroupAssessment(List.of(statuses));
        assertThat(assessment.findLossEvidence()).isEmpty();
        assertThat(List.of(0, 1, 2)).allMatch(assessment::isMember);
        return assessment;
    }

    private static PeerStatus createWithOneEntryPerTerm(int termCount) {
        TermIndex last = TermIndex.valueOf(termCount, termCount - 1);
        return createStatus(
                last,
                last,
                termCount,
                LongStream.rangeClosed(1, termCount)
                        .mapToObj(term -> new Term(term, 100 + term, term - 1, term - 2))
                        .toArray(Term[]::new));
    }

    private static PeerStatus createWithoutLineage(long term, long index) {
        return new PeerStatus(term, TermIndex.valueOf(term, index), PeerStatus.Health.RECOVERING);
    }

    private static PeerStatus createStatus(TermIndex last, TermIndex committed, long lastUseMillis, Term... terms) {
        return createWithoutLineage(last.getTerm(), last.getIndex())
                .withLineage(LogLineage.EMPTY
                        .withTerms(List.of(terms))
                        .withProgress(LogLineage.Progress.of(LossAcceptance.NONE, committed, _ -> -1), lastUseMillis));
    }
}
