package dev.untaint.simulator.workload;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.environment.EventQueue;

/** Contains a principal for a while, repeats or narrows that at random, and leaves its tracers little memory. */
final class ContainmentWorkload {
    private static final long MAX_FREE_BYTES = 8_000;

    private final Cluster cluster;
    private final EventQueue events;
    private final Responder responder;
    private final String principal;

    ContainmentWorkload(Cluster cluster, Responder responder, String principal) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.responder = responder;
        this.principal = principal;
    }

    void start() {
        responder.containPrincipal(principal, this::scheduleChange);
        if (events.drawBoolean(0.5)) {
            events.schedule(events.drawMicros(10, 3_000), this::exhaustMemory);
        }
    }

    private void scheduleChange() {
        events.schedule(events.drawMicros(500, 10_000), () -> {
            if (events.drawBoolean(0.25)) {
                responder.containAgain(principal, this::scheduleLift);
            } else if (events.drawBoolean(0.15)) {
                responder.confirmContainment(
                        principal,
                        Math.max(
                                0,
                                responder.findLatestTimeMillis().orElse(0)
                                        - events.getRandom().nextLong(2_000, 10_000)),
                        this::scheduleLift);
            } else {
                responder.liftContainment(principal);
            }
        });
    }

    private void scheduleLift() {
        events.schedule(events.drawMicros(1_000, 3_000), () -> responder.liftContainment(principal));
    }

    private void exhaustMemory() {
        long freeBytes = events.getRandom().nextLong(MAX_FREE_BYTES);
        long durationMicros = events.drawMicros(300, 5_000);
        cluster.getLogNodes().forEach(node -> {
            MemoryBudget.Reservation reservation = node.reserveTracerMemory(freeBytes);
            events.schedule(durationMicros, reservation::close);
        });
    }
}
