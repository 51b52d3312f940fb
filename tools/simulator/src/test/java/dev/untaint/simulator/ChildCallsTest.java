package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.USER;
import static dev.untaint.simulator.Scenario.add;
import static dev.untaint.simulator.Scenario.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A child request debits {@code A}, and calls {@code B} to credit it. No fault separates the two. */
class ChildCallsTest {
    private static final long OUTAGE_MILLIS = 40_000;

    private final Scenario scenario = new Scenario();

    @Test
    void callWaitsForCalleeThatHasCrashed() {
        scenario.getShard(B).getProcess().crash();
        sendTransfer(0, 0);
        scenario.runFor(OUTAGE_MILLIS);
        restartWhenEnded(B);
        assertTransferCount(1);
    }

    @Test
    void calleeRestartsGracefullyUnderLoad() {
        for (int index = 0; index < 300; index++) {
            sendTransfer(0, index % 7);
            if (index % 100 == 20) {
                scenario.waitUntilServing(B);
                stopGracefully(B);
            }
            scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT);
            scenario.runFor(10);
        }
        assertTransferCount(300);
    }

    @ParameterizedTest
    @ValueSource(classes = {CallMessage.ResumableInvoke.class, CallMessage.Reply.class, CallMessage.MissingCalls.class})
    void lostMessageIsSentAgain(Class<?> type) {
        Scenario.Hold hold = scenario.holdMessages(envelope -> type.isInstance(envelope.message()));
        sendTransfer(0, 0);
        scenario.runFor(OUTAGE_MILLIS);
        hold.discard();
        scenario.runFor(2_000);
        hold.release();
        assertTransferCount(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 1_500})
    void callsWaitThroughLogStallAndLostLease(long stallAfterMillis) {
        sendTransfer(1_000, 6_000);
        scenario.runFor(stallAfterMillis);
        Scenario.Hold hold = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Append);
        scenario.runFor(OUTAGE_MILLIS);
        hold.discard();
        assertTransferCount(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1", "s0 s1"})
    void childOutlastsGracefulStop(String services) {
        sendTransfer(services.equals("s1") ? 0 : 25_000, 25_000);
        scenario.runFor(500);
        List<ServiceKey> stopped =
                Stream.of(A, B).filter(key -> services.contains(key.service())).toList();
        stopped.forEach(this::stopGracefully);
        stopped.forEach(this::restartWhenEnded);
        scenario.runFor(50_000); // The stops do not wait for the two sleeps.
        assertTransferCount(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childThatCrashInterruptsIsResumed(boolean calleeCrashes) {
        sendTransfer(0, 5_000);
        scenario.runFor(500);

        crashAndWipe(calleeCrashes ? B : A);
        crashAndWipe(A);

        assertTransferCount(1);
    }

    private void sendTransfer(long callerSleepMillis, long calleeSleepMillis) {
        Program credit = Program.createCommand(B, new Instruction.Sleep(calleeSleepMillis), add(1));
        Program transfer = Program.createCommand(A, add(-1), new Instruction.Sleep(callerSleepMillis), call(credit));
        scenario.runCommand(USER, A, new Instruction.Send(transfer, 0));
    }

    private void stopGracefully(ServiceKey key) {
        ShardNode.Instance instance = scenario.getShard(key).getNewestInstance();
        instance.process().execute(() -> instance.shard().stop(instance.process()::crash));
    }

    private void restartWhenEnded(ServiceKey key) {
        scenario.waitUntil(key + " has stopped", scenario.getShard(key).getProcess()::isCrashed);
        scenario.getShard(key).restart(SimulatedStore.Recovery.INTACT);
    }

    private void crashAndWipe(ServiceKey key) {
        scenario.getShard(key).getProcess().crash();
        scenario.getShard(key).restart(SimulatedStore.Recovery.WIPED);
        scenario.runFor(10_000);
    }

    private void assertTransferCount(long expected) {
        scenario.runFor(15_000);
        assertThat(scenario.readField(A)).isEqualTo(new Value.Int(-expected));
        assertThat(scenario.readField(B)).isEqualTo(new Value.Int(expected));
        assertThat(scenario.listDurableRecords(A, StreamRecord.RequestInterrupted.class))
                .isEmpty();
        scenario.assertPromisesHold();
    }
}
