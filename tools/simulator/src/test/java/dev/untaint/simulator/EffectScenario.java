package dev.untaint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.selector.Selector;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes requests through several incidents, and lists what became of their effects. Each service has two shards. */
final class EffectScenario {
    final Scenario scenario =
            new Scenario(new ClusterOptions(2, 2, 2, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));

    EffectScenario() {
        scenario.runFor(2_000);
    }

    static Instruction emitPayout(String payload, long delayMillis) {
        return new Instruction.Emit(EffectType.PAYOUT, delayMillis, payload);
    }

    static Instruction callKey(ServiceKey key, Instruction... instructions) {
        return Scenario.call(Program.createCommand(key, instructions));
    }

    static Instruction sendChild(ServiceKey key, long delayMillis, Instruction... instructions) {
        return new Instruction.Send(Program.createCommand(key, instructions), delayMillis);
    }

    /** Ends the call unless {@code field} is set. */
    static Instruction requireFlag(String field) {
        return new Instruction.AtLeast(field, 1, true);
    }

    static Instruction setFlag(String field, boolean isSet) {
        return new Instruction.Put(field, new Value.Int(isSet ? 1 : 0));
    }

    /** Returns a key of the service of {@code key} on its other shard. */
    ServiceKey findKeyOnOtherShard(ServiceKey key) {
        return IntStream.range(0, 100)
                .mapToObj(index -> new ServiceKey(key.service(), "k" + index))
                .filter(other -> !scenario.getShard(other).equals(scenario.getShard(key)))
                .findFirst()
                .orElseThrow();
    }

    ClientRequest submitWithKey(Program program, String idempotencyKey) {
        return scenario.getSimulation()
                .getClients()
                .submit(
                        scenario.getShard(program.target()).getNewestInstance(),
                        Scenario.USER,
                        program,
                        idempotencyKey);
    }

    void abortRun(Program program, String forger) {
        ClientRequest request = submitWithKey(program, "key");
        scenario.runFor(1_500);
        runRepair(forger);
        assertThat(scenario.waitForOutcome(request)).isEqualTo(Outcome.REQUEST_UNDONE);
    }

    void completeRun(Program program) {
        assertThat(scenario.waitForOutcome(submitWithKey(program, "key"))).isEqualTo(Outcome.OK);
    }

    void assertEffects(List<String> executedPayloads, List<String> worklistPayloads) {
        scenario.assertPromisesHold();
        assertThat(listExecutedPayloads()).as("executed").isEqualTo(executedPayloads);
        assertThat(listWorklistPayloads()).as("on a worklist").isEqualTo(worklistPayloads);
    }

    /** Undoes all requests of {@code principal}, and returns the repair's id. */
    int runRepair(String principal) {
        int epoch = getState().getDoneEpoch() + 1;
        scenario.runFor(10);
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(now -> new Selector(principal, 0, now, null, null), true, _ -> {});
        scenario.waitUntil("the repair is done", () -> getState().getDoneEpoch() == epoch);
        return epoch;
    }

    /** Returns the payload of each effect id that was attempted and not compensated, in the order of the ids. */
    List<String> listExecutedPayloads() {
        Map<Long, String> payloads = new TreeMap<>();
        for (EffectSink.Delivery delivery : scenario.getSimulation().getSink().getDeliveries()) {
            if (!delivery.isCompensation()) {
                payloads.put(delivery.effectId(), delivery.payload());
            } else if (delivery.isSuccessful()) {
                payloads.remove(delivery.effectId());
            }
        }
        return List.copyOf(payloads.values());
    }

    /** Returns the payload of each emit that a new run has listed. */
    List<String> listWorklistPayloads() {
        return streamRecords(StreamRecord.EmitHeld.class)
                .map(held -> new String(held.pairing().getEmitPayload(), StandardCharsets.UTF_8))
                .toList();
    }

    <R extends StreamRecord> Stream<R> streamRecords(Class<R> type) {
        return getState().getRecords().stream()
                .map(DurableRecord::record)
                .filter(type::isInstance)
                .map(type::cast);
    }

    private DurableState getState() {
        return scenario.getCluster().getDurableState();
    }
}
