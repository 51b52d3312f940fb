package dev.untaint.analysis.report.worklist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.worklist.WorklistView.Review;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.SignOff;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.spill.SpillFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single cases of sign-offs, and those of earlier releases. {@link SignOffInvariantTest} has random ones. */
class WorklistViewTest {
    private static final SignOff.Category EXECUTED = new SignOff.Category("ledger", "payout", "irreversible");
    private static final SignOff.Category WITHHELD = new SignOff.Category("ledger", "payout", "changed_effect");
    private static final RowEvent REPETITION = new RowEvent(1, true, RowEvent.Kind.PAIRED, "unchanged");
    private static final RowEvent RELISTING = new RowEvent(2, false, RowEvent.Kind.LISTED, "irreversible");
    private static final RowEvent SECOND_REPETITION = new RowEvent(2, true, RowEvent.Kind.PAIRED, "unchanged");

    private final List<SignOff> signOffs = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "70000, false", "70000, true"})
    void pairedEffectsAreOpenOnlyIfTheyWereSignedOff(int rowCount, boolean isSigned) {
        Worklist worklist = createWorklist(EXECUTED, 1, rowCount);
        if (isSigned) {
            signOff(worklist, EXECUTED, Review.NONE);
        }
        IntStream.rangeClosed(1, rowCount).forEach(index -> worklist.addEvent(createId(index), REPETITION));

        signOff(worklist, EXECUTED, Review.NONE);
        assertThat(countOpen(worklist)).isEqualTo(isSigned ? rowCount : 0);
        signOff(worklist, EXECUTED, Review.DIGEST);
        assertThat(countOpen(worklist)).isZero();
    }

    @Test
    void rowStaysClosedIfItsSignerHasTakenTheReversalBack() {
        Worklist worklist = createWorklist(EXECUTED, 1, 1);
        signOff(worklist, EXECUTED, Review.NONE);
        worklist.addEvent(createId(1), REPETITION);
        signOff(worklist, EXECUTED, Review.DIGEST);

        worklist.addEvent(createId(1), RELISTING);
        assertThat(countOpen(worklist)).isZero();
        worklist.addEvent(createId(1), SECOND_REPETITION);
        assertThat(countOpen(worklist)).isZero();
    }

    @Test
    @ExpectedFailure(message = "open rows after the return to the first signed version")
    void rowOpensWhenItReturnsToAVersionThatWasSignedEarlier() {
        var category = new SignOff.Category("ledger", "credit", Worklist.MISSING_CONSEQUENCE_STATUS);
        signOff(createWorklist(category, 1, 1), category, Review.DIGEST);

        Worklist afterRedelivery = createWorklist(category, 1, 1);
        afterRedelivery.addEvent(
                createId(1), new RowEvent(Integer.MAX_VALUE, true, RowEvent.Kind.RESOLVED, "restored"));
        assertThat(countOpen(afterRedelivery)).isOne();
        signOff(afterRedelivery, category, Review.DIGEST);
        assertThat(countOpen(afterRedelivery)).isZero();

        // After a repair undoes the redelivery, the rebuilt worklist has no event for the row.
        assertThat(countOpen(createWorklist(category, 1, 1)))
                .as("open rows after the return to the first signed version")
                .isOne();
    }

    @Test
    void withheldEmitIsOpenWhileARequestReliesOnIt() {
        Worklist worklist = createWorklist(WITHHELD, 1, 1);
        worklist.addEvent(createId(1), RELISTING);
        assertThat(countOpen(worklist)).isZero();

        worklist.addEvent(createId(1), SECOND_REPETITION);

        signOff(worklist, WITHHELD, Review.NONE);
        assertThat(countOpen(worklist)).isOne();
        signOff(worklist, WITHHELD, Review.TOTAL);
        assertThat(countOpen(worklist)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 2_000})
    void signOffOmitsAnEffectThatReplacesALostOne(int rowCount) {
        signOff(createWorklist(EXECUTED, 1, rowCount), EXECUTED, Review.DIGEST);

        Worklist afterLoss = createWorklist(EXECUTED, 3, rowCount + 1);
        afterLoss.markTruncated();
        afterLoss.addLoss(Ids.START_MILLIS + 2);

        assertThat(afterLoss.createView(signOffs).isOpen(createId(rowCount + 1), EXECUTED))
                .isTrue();
    }

    @Test
    void signOffOutlastsTheExpiryOfSomeRows() {
        signOff(createWorklist(EXECUTED, 1, 2_000), EXECUTED, Review.NONE);

        Worklist truncated = createWorklist(EXECUTED, 500, 2_000);
        truncated.markTruncated();

        assertThat(countOpen(truncated)).isZero();
    }

    @Test
    void storedSignOffWithoutIdsKeepsItsEffectsWhenTheCategoryGrows() {
        Worklist worklist = createWorklist(WITHHELD, 1, 60);
        // At 20 ms, two more effects existed than the signer saw, and nothing says which.
        Map.of(18, 42L, 20, 60L).forEach((signedMillis, expectedOpenCount) -> {
            SignOff signOff = createUnversioned(WITHHELD, 18, signedMillis, null);
            assertThat(worklist.createView(List.of(signOff)).createSummary().open())
                    .isEqualTo(expectedOpenCount);
        });
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "4, 4"})
    void storedSignOffCoversNothingOfACategoryThatHasGrown(int rowCount, int expectedOpenCount) {
        signOffs.add(createUnversioned(EXECUTED, 3, 10, null));

        assertThat(countOpen(createWorklist(EXECUTED, 1, rowCount))).isEqualTo(expectedOpenCount);
    }

    @ParameterizedTest
    @CsvSource({"irreversible, 9, 0", "irreversible, 11, 3", "changed_effect, 9, 0", "changed_effect, 11, 3"})
    void storedSignOffWithOnlyACountCoversNoRowAfterALaterLoss(String status, int lossMillis, int expectedOpenCount) {
        var category = new SignOff.Category("ledger", "payout", status);
        signOffs.add(createUnversioned(category, 3, 10, null));
        Worklist worklist = createWorklist(category, 2, 4);

        worklist.addLoss(Ids.START_MILLIS + lossMillis);

        assertThat(countOpen(worklist)).isEqualTo(expectedOpenCount);
        assertThat(worklist.createView(signOffs).isAmbiguous(createId(4), category))
                .isEqualTo(expectedOpenCount > 0);
        signOff(worklist, category, Review.DIGEST);
        assertThat(countOpen(worklist)).isZero();
    }

    @Test
    void storedSignOffThatMayPrecedeARepetitionIsAmbiguous() {
        Worklist worklist = createWorklist(EXECUTED, 1, 3);
        worklist.addEvent(createId(1), REPETITION);
        worklist.addEvent(createId(2), REPETITION);

        WorklistView view = worklist.createView(List.of(createUnversioned(EXECUTED, 3, 10, new long[] {createId(1)})));

        assertThat(IntStream.rangeClosed(1, 3).filter(index -> view.isOpen(createId(index), EXECUTED)))
                .containsExactly(2);
        assertThat(IntStream.rangeClosed(1, 3).filter(index -> view.isAmbiguous(createId(index), EXECUTED)))
                .containsExactly(2);
    }

    @Test
    void rowThatAnAliasMayStandForNeedsAReviewedSignOff() {
        Worklist worklist = createWorklist(EXECUTED, 1, 1);
        signOffs.add(createUnversioned(EXECUTED, 1, 10, null));
        worklist.addEvent(createId(1), new RowEvent(0, true, RowEvent.Kind.AMBIGUOUS, ""));

        signOff(worklist, EXECUTED, Review.TOTAL);
        assertThat(countOpen(worklist)).isOne();
        signOff(worklist, EXECUTED, Review.DIGEST);
        assertThat(countOpen(worklist)).isZero();
    }

    @Test
    void worklistBeyondTheMemoryBudgetHasAllItsEffects() {
        var worklist = new Worklist(new ReportMemory(new MemoryBudget(64 << 10, HeapSpillFile::new)));
        for (int index = 1; index <= 100_000; index++) {
            worklist.addRow(EXECUTED, createId(2 * index));
            worklist.addRow(WITHHELD, createId(2 * index + 1));
        }

        assertThat(countOpen(worklist)).isEqualTo(200_000);
        assertThat(worklist.listCategories(createId(200_000))).containsExactly(EXECUTED);
        assertThat(worklist.listCategories(createId(200_001))).containsExactly(WITHHELD);
    }

    private long countOpen(Worklist worklist) {
        return worklist.createView(signOffs).createSummary().open();
    }

    private void signOff(Worklist worklist, SignOff.Category category, Review review) {
        SignOff.CategorySize selected = worklist.createView(signOffs).selectRows(category, review, false);
        signOffs.add(new SignOff(
                1, "alice", Ids.START_MILLIS + 1, "handled", new long[0], List.of(selected), null, new long[0]));
    }

    private static SignOff createUnversioned(
            SignOff.Category category, int effectCount, int millis, long @Nullable [] repeatedIds) {
        var signed = new SignOff.CategorySize(category, effectCount, new long[0], false, new long[0], null, null, null);
        return new SignOff(
                1, "alice", Ids.START_MILLIS + millis, "paid", new long[0], List.of(signed), repeatedIds, null);
    }

    private static Worklist createWorklist(SignOff.Category category, int firstIndex, int lastIndex) {
        var worklist = new Worklist(new ReportMemory(new MemoryBudget(64 << 20)));
        IntStream.rangeClosed(firstIndex, lastIndex).forEach(index -> worklist.addRow(category, createId(index)));
        return worklist;
    }

    private static long createId(int index) {
        return Ids.create(Ids.START_MILLIS + index, 0, false, 0);
    }

    private static final class HeapSpillFile implements SpillFile {
        @Override
        public ByteBuffer allocate(int byteCount) {
            return ByteBuffer.allocate(byteCount);
        }

        @Override
        public void delete() {}
    }
}
