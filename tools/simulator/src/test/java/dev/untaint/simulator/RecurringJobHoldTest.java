package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.workload.Instruction;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The last period of a recurring job emits a payout while an unrelated principal is contained. */
class RecurringJobHoldTest {
    private static final int PERIOD_COUNT = 50;

    private final EffectScenario incidents = new EffectScenario();
    private final Scenario scenario = incidents.scenario;

    @Test
    void payoutNeedsNoRoundTripForEachEarlierPeriod() {
        Instruction job = sendChild(A, 10_000, emitPayout("pay", 0));
        for (int index = 0; index < PERIOD_COUNT; index++) {
            job = sendChild(A, 0, job);
        }
        scenario.runCommand(Scenario.USER, A, job);
        scenario.getSimulation().getResponder().containPrincipal(Scenario.FORGER, () -> {});
        var messageCount = new AtomicInteger();
        scenario.holdMessages(envelope -> {
            if (envelope.message() instanceof StreamMessage.PolicyRequest) {
                messageCount.incrementAndGet();
            }
            return false;
        });

        scenario.waitUntil(
                "the payout is executed",
                () -> !incidents.listExecutedPayloads().isEmpty());

        assertThat(messageCount.get())
                .as("the shards' containment messages before the payout")
                .isLessThan(PERIOD_COUNT);
    }
}
