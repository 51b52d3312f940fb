package dev.untaint.core.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.message.CallMessage;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The result of a "charge" goes to handler "on_result" of the remote service. */
class EffectResultTest extends PairingFixture {
    @Test
    void resultIsSentOnceThoughACrashLosesTheFirstExecution() {
        Emitter emitter = emit("k", "charge", 0, "5");
        group.stalled = true;
        completeAttempt();
        assertThat(takeMessages(CallMessage.Deliver.class)).isEmpty();
        crashAndRestart();
        advance(50);
        completeAttempt();

        CallMessage.Deliver delivery = takeMessage(CallMessage.Deliver.class);
        assertThat(delivery.request())
                .isEqualTo(emitter.getRequest().createChild(delivery.request().id()));
        assertThat(List.of(delivery.key(), delivery.handler(), new String(delivery.input(), UTF_8)))
                .containsExactly("k", "on_result", "result of 5");
        restartAfter(0);
        assertThat(takeMessage(CallMessage.Deliver.class).request()).isEqualTo(delivery.request());
        assertThat(listSenders()).hasSize(1);
    }

    @Test
    void resultWaitsForAFence() {
        Emitter emitter = emit("k", "charge", 0, "5");
        group.fence();
        completeAttempt();
        assertThat(listSenders()).isEmpty();

        group.commit();
        advance(100);

        assertThat(listSenders()).containsExactly(emitter.getRequest());
        assertThat(takeMessage(CallMessage.Deliver.class).epoch()).isEqualTo(1);
    }

    @Test
    void resultOfARemovedRequestIsSentOnlyOnceThatIsRestored() {
        Emitter emitter = emit("k", "charge", 0, "5");
        stageAndFence(emitter.createMember());
        completeAttempt();
        group.commit();
        finishRepair();
        assertThat(listSenders()).isEmpty();

        assertThat(repair(emitter.createRerun("5"))).containsExactly("UNCHANGED 5 5");
        repair(emitter.createRerun("6"));

        assertThat(listSenders()).containsExactly(emitter.getRequest());
        assertThat(listExecutedPayloads()).containsExactly("5");
    }

    @Test
    void restoredRequestKeepsItsOwnResult() {
        Emitter emitter = execute("k", "charge", "5");
        repair(emitter.createMember());
        repair(emitter.createRerun("5"));

        assertThat(listSenders()).containsExactly(emitter.getRequest());
    }

    @Test
    void requestThatTakesOverTheEffectOfARemovedOneGetsItsResult() {
        Emitter removed = execute("k", "charge", "5");
        Emitter retry = emit("k", "charge", HOUR_MILLIS, "other");
        repair(removed.createMember());
        repair(retry.createRerun("5"));

        assertThat(listSenders()).containsExactly(removed.getRequest(), retry.getRequest());
        assertThat(listExecutedPayloads()).containsExactly("5");
    }

    @Test
    void resultOfARunningAttemptGoesToTheRequestThatTakesItOver() {
        Emitter removed = emit("k", "charge", 0, "5");
        Emitter retry = emit("k", "charge", HOUR_MILLIS, "other");
        stageAndFence(removed.createRemoval(0), retry.createRerun("5"));
        completeAttempt();
        group.commit();
        finishRepair();

        assertThat(listSenders()).containsExactly(retry.getRequest());
    }

    private void completeAttempt() {
        service.executions.getLast().onCompletion().accept(true);
        advance(100);
    }

    private List<RequestInfo> listSenders() {
        return getSteps().stream()
                .filter(StreamRecord.Step::isEffectResult)
                .map(StreamRecord.Step::request)
                .toList();
    }
}
