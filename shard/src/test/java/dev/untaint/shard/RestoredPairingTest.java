package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.repair.Policy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Repairs in a restored cluster, whose original may have run the same repairs until the release. */
class RestoredPairingTest extends PairingFixture {
    private static final long FORK_MILLIS = 60_000;

    @BeforeEach
    void defineRefund() {
        service.define("refund", step -> {
            step.emit("email", "refund".getBytes(UTF_8), 0);
            return DONE;
        });
    }

    @Test
    void effectOfAChildOfTheBackupWaits() {
        service.define("send", step -> FakeService.createReturn(step.send("local", "k", "refund", NO_INPUT, 500)));
        submit("k", "send");
        setFork();

        advance(1_000);

        assertRefundHasRun();
        assertThat(listExecutedPayloads()).isEmpty();
    }

    @Test
    void effectOfAReconcilersChildWaits() {
        Emitter emitter = execute("k", "payout", "send");
        setFork();

        repair(emitter.createRemoval());
        advance(1_000);

        assertRefundHasRun();
        assertThat(listExecutedPayloads()).as("the executed payloads").containsExactly("send");
    }

    /** The original has run both children before the release. This cluster resumes them after it. */
    @Test
    @ExpectedFailure(message = "the payloads after the removal.*refund")
    void effectOfAReconcilersChildWaitsIfTheReconciledRequestRanLate() {
        service.define("pay", step -> {
            step.emit("payout", "send".getBytes(UTF_8), 0);
            return DONE;
        });
        service.define("forward", step -> FakeService.createReturn(step.send("local", "k", "pay", NO_INPUT, 0)));
        service.define("send", step -> FakeService.createReturn(step.send("local", "k", "forward", NO_INPUT, 500)));
        submit("k", "send");
        setFork();
        restartAfter(2 * FORK_MILLIS);
        advance(1_000);
        var emitter = new Emitter(getSteps().stream()
                .filter(step -> step.handler().equals("pay"))
                .findFirst()
                .orElseThrow());
        assertThat(listExecutedPayloads()).as("the payout waits").isEmpty();

        repair(emitter.createRemoval());
        advance(1_000);

        assertRefundHasRun();
        assertThat(listExecutedPayloads()).as("the payloads after the removal").isEmpty();
    }

    @Test
    void removalReportsAHeldEmitOfTheBackupAsUnknown() {
        Emitter emitter = execute("k", "email", "a");
        repair(emitter.createRerun("a", "new"));
        setFork();

        assertThat(repair(emitter.createRemoval())).contains("UNKNOWN new -");
    }

    @Test
    void removalReportsAnEmitThatWasHeldAfterTheBackupAsUnknown() {
        Emitter emitter = execute("k", "email", "a");
        setFork();
        assertThat(repair(emitter.createRerun("a", "new"))).contains("HELD - new");

        assertThat(repair(emitter.createRemoval()))
                .as("the rows of the removal")
                .contains("UNKNOWN new -");
    }

    @Test
    void reconcilerOfARequestAfterTheReleaseHoldsNoEffect() {
        setFork();
        advance(2 * FORK_MILLIS);

        repair(execute("k", "payout", "send").createRemoval());
        advance(1_000);

        assertThat(listExecutedPayloads()).containsExactly("send", "refund");
    }

    @Test
    void removalCancelsAHeldEmitOfARequestAfterTheRelease() {
        setFork();
        advance(2 * FORK_MILLIS);
        Emitter emitter = execute("k", "email", "a");
        repair(emitter.createRerun("a", "new"));

        assertThat(repair(emitter.createRemoval())).contains("CANCELLED - new").doesNotContain("UNKNOWN new -");
    }

    /** Ends the backup now. No effect waits for the release, but the original may run for {@link #FORK_MILLIS}. */
    private void setFork() {
        long restoreMillis = process.getWallMillis();
        var fork = new Fork(restoreMillis, restoreMillis + FORK_MILLIS, 0);
        group.policy = new Policy(1, List.of(), null, restoreMillis, false, List.of(fork), fork.releaseMillis(), false);
        group.send(group.createDirective());
        advance(10);
    }

    private void assertRefundHasRun() {
        assertThat(getSteps()).anyMatch(step -> step.handler().equals("refund"));
    }
}
