package dev.untaint.simulator.workload;

import dev.untaint.model.record.Cause;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The outside world. It records each attempt to execute or compensate an effect, and answers after a delay. */
public final class EffectSink {
    /** An attempt; {@code timestamp} is the logical time at which the shard started it. */
    public record Delivery(
            long effectId, String payload, boolean isCompensation, boolean isSuccessful, long timestamp) {}

    private final EventQueue events;
    private final List<Delivery> deliveries = new ArrayList<>();
    private Consumer<Cause> causeListener = _ -> {};
    private double failureProbability;
    private long delayMillis;

    public EffectSink(EventQueue events) {
        this.events = events;
    }

    public void setFailureProbability(double failureProbability) {
        this.failureProbability = failureProbability;
    }

    /** Adds {@code delayMillis} to the time that each answer takes. */
    public void setDelayMillis(long delayMillis) {
        this.delayMillis = delayMillis;
    }

    /** {@code listener} gets the cause of each attempt, also of one that fails. */
    public void setCauseListener(Consumer<Cause> listener) {
        causeListener = listener;
    }

    void publishCause(Cause cause) {
        causeListener.accept(cause);
    }

    public List<Delivery> getDeliveries() {
        return deliveries;
    }

    void deliver(
            long effectId,
            byte[] payload,
            boolean isCompensation,
            SimulatedProcess process,
            Consumer<Boolean> onCompletion) {
        var delivery = new Delivery(
                effectId,
                new String(payload, StandardCharsets.UTF_8),
                isCompensation,
                !events.drawBoolean(failureProbability),
                events.createTimestamp());
        events.log(delivery::toString);
        deliveries.add(delivery);
        process.executeAfter(
                delayMillis * 1_000 + events.drawMicros(0.5, 700), () -> onCompletion.accept(delivery.isSuccessful()));
    }
}
