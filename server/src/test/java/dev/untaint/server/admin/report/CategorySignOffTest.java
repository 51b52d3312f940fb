package dev.untaint.server.admin.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.coordinator.SignOff;
import dev.untaint.core.record.Ids;
import dev.untaint.core.report.scan.ReportMemory;
import dev.untaint.core.report.worklist.EffectIdStorage;
import dev.untaint.core.report.worklist.Worklist;
import dev.untaint.core.report.worklist.WorklistView;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.server.admin.format.ApiException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A sign-off by category of an effect that was repeated after its review. */
class CategorySignOffTest {
    @Test
    void runbookCommandHasTheReviewOptions() throws IOException {
        assertThat(Files.readAllLines(Path.of("../docs/runbook.md")))
                .filteredOn(line -> line.startsWith("untaint repair sign-off"))
                .isNotEmpty()
                .allSatisfy(line -> assertThat(line).contains("--reviewed ", "--reviewed-open ", "--reviewed-digest "));
    }

    @Test
    void signOffWithTheReviewedDigestRejectsAnUnseenRepetition() {
        assertSignOffIsRejected(0L);
    }

    @Test
    @ExpectedFailure(message = "the rejection of the sign-off")
    void signOffWithoutADigestRejectsAnUnseenRepetition() {
        assertSignOffIsRejected(null);
    }

    private static void assertSignOffIsRejected(@Nullable Long reviewedDigest) {
        var worklist = new Worklist(new EffectIdStorage(new ReportMemory(new MemoryBudget(1 << 20))));
        long effectId = Ids.create(Ids.START_MILLIS + 1, 0, false, 0);
        worklist.addEffect(new SignOff.Category("ledger", "payout", "irreversible"), effectId);
        worklist.getRepetitions().addRepetition(effectId, 20);
        WorklistView view = worklist.createView(List.of(), List.of(), _ -> List.of());
        var request = new WorklistEndpoints.SignOffRequest(
                "reversed", null, null, "payout", null, false, null, null, reviewedDigest, null);

        assertThat(catchThrowable(() -> WorklistEndpoints.selectCategories(request, view, Stream.empty())))
                .as("the rejection of the sign-off")
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("open and repeated");
    }
}
