package dev.untaint.simulator.workload;

import dev.untaint.model.record.Cause;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consumers outside the cluster, which answer some attempts of effects with a command that names its cause. They lag
 * by up to several seconds, so their commands arrive before, during and after repairs.
 */
public final class CauseWorkload {
    private static final int MAX_CONSEQUENCES = 80;
    private static final long MAX_LAG_MICROS = 8_000_000;

    private final Cluster cluster;
    private final EventQueue events;
    private final Clients clients;
    private final boolean hasReplays;
    private int consequenceCount;

    /** With {@code hasReplays}, what the commands do depends on what they read. */
    public CauseWorkload(Cluster cluster, Clients clients, boolean hasReplays) {
        this.cluster = cluster;
        this.clients = clients;
        this.hasReplays = hasReplays;
        events = cluster.getEvents();
    }

    /** An operator releases the corrected payloads of some changed effects. */
    public void onDurable(DurableRecord durable) {
        for (Release release : Release.listCorrections(durable.record())) {
            if (events.drawBoolean(0.7)) {
                clients.scheduleRepetition(
                        events.drawMicros(20, 1_500),
                        () -> release.send(cluster, durable.shard().service()));
            }
        }
    }

    public void onAttempt(Cause cause) {
        if (consequenceCount >= MAX_CONSEQUENCES || !events.drawBoolean(0.8)) {
            return;
        }
        List<ServiceKey> keys = clients.getRequests().stream()
                .map(request -> request.getProgram().target())
                .distinct()
                .toList();
        Program program = new ProgramGenerator(events, keys, hasReplays).drawProgram(false);
        String key = events.drawBoolean(0.5) ? "consequence-" + consequenceCount : null;
        consequenceCount++;
        for (int count = key == null ? 1 : events.getRandom().nextInt(1, 4); count > 0; count--) {
            clients.scheduleRepetition(
                    events.drawBoolean(0.6)
                            ? events.drawMicros(0.1, 300)
                            : events.getRandom().nextLong(MAX_LAG_MICROS),
                    () -> submitCommand(program, key, cause));
        }
    }

    private void submitCommand(Program program, @Nullable String idempotencyKey, Cause cause) {
        ShardNode server = events.drawBoolean(0.7)
                ? cluster.getOwner(program.target().service(), program.target().key())
                : events.drawElement(cluster.getShardNodes(program.target().service()));
        clients.submit(events.drawElement(server.getInstances()), "consumer", program, idempotencyKey, cause);
    }
}
