package dev.untaint.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first run sent a timer of 16 s, which the repair dropped. The new run sends its timer 6 s later. */
class RestoredDueTimeTest {
    private static final long FIRST_MILLIS = Ids.START_MILLIS + 1_000;
    private static final long SITE = 101;
    private static final long TARGET_DIGEST = 7;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a fixed time, 1, 10000, 16000",
        "a constant delay, 1, 16000, 16000",
        "a delay that the forged value had extended, 1, 3000, 3000",
        "a fixed time with another input, 2, 10000, 16000",
        "another time with another input, 2, 7000, 7000"
    })
    void computesTheDueTimeInTheFirstRun(String description, byte input, long delayMillis, long expectedDelayMillis) {
        var send = new Op.Send(createId(6_000, 2), "lots", "lot", "close", new byte[] {input}, delayMillis);

        Rerun.ChildSite child =
                Objects.requireNonNull(createRerun().describeChild(send, SITE, TARGET_DIGEST, 0, false));

        assertThat(List.of(child.dueMillis(), child.recordedDueMillis()))
                .as(description)
                .containsOnly(FIRST_MILLIS + expectedDelayMillis);
    }

    /** The handler cannot pass a negative delay, so it passes 0, as it would if only a forged value had caused one. */
    @Test
    @ExpectedFailure(message = "the due time of a timer whose fixed time has passed")
    void countsFromAFixedTimeThatHasPassed() {
        var send = new Op.Send(createId(20_000, 2), "lots", "lot", "close", new byte[] {1}, 0);

        Rerun.ChildSite child =
                Objects.requireNonNull(createRerun().describeChild(send, SITE, TARGET_DIGEST, 0, false));

        assertThat(child.recordedDueMillis())
                .as("the due time of a timer whose fixed time has passed")
                .isEqualTo(FIRST_MILLIS + 16_000);
    }

    /** This send equals that of {@link #countsFromAFixedTimeThatHasPassed}, so no rule passes both tests. */
    @Test
    void countsFromTheFirstSendIfOnlyAForgedValueCausedTheDelay() {
        var send = new Op.Send(createId(20_000, 2), "lots", "lot", "close", new byte[] {1}, 0);

        Rerun.ChildSite child =
                Objects.requireNonNull(createRerun().describeChild(send, SITE, TARGET_DIGEST, 0, false));

        assertThat(child.recordedDueMillis()).isEqualTo(FIRST_MILLIS);
    }

    private static Rerun createRerun() {
        var timer = new Rerun.PriorDescendant(
                createId(0, 1), SITE, TARGET_DIGEST, Rerun.PriorEffect.computeDigest(new byte[] {1}), false, 16_000);
        return new Rerun(
                1,
                createId(0, 0),
                createId(6_000, 1),
                FIRST_MILLIS,
                List.of(),
                List.of(),
                createId(6_000, 0),
                List.of(),
                List.of(timer.id()),
                List.of(SITE),
                0,
                List.of(),
                List.of(),
                List.of(timer),
                false,
                0,
                0,
                List.of(),
                0,
                List.of(),
                Ids.NONE);
    }

    private static long createId(long elapsedMillis, int sequence) {
        return Ids.create(FIRST_MILLIS + elapsedMillis, 1, false, sequence);
    }
}
