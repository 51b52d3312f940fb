package dev.untaint.simulator.workload;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Retires a service, and reinstates it later. In between it usually restarts the service's processes, which must then
 * refuse every command, also one that arrives before the layout.
 */
public final class RetirementWorkload {
    private static final long RETRY_MICROS = 150_000;

    private final Cluster cluster;
    private final EventQueue events;
    private final Administrator administrator;
    private final Clients clients;
    private final ServiceKey key;
    private final List<ClientRequest> probes = new ArrayList<>();
    private List<ClientRequest> acceptedProbes = List.of();
    private boolean isFinished;

    /** The service is that of {@code key}. */
    public RetirementWorkload(Cluster cluster, Administrator administrator, Clients clients, ServiceKey key) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.administrator = administrator;
        this.clients = clients;
        this.key = key;
    }

    /** Schedules the retirement within the next {@code durationMicros}. */
    public void start(long durationMicros) {
        events.schedule(events.getRandom().nextLong(durationMicros), () -> setRetired(true, this::probeService));
    }

    /** Returns whether the service is reinstated in every log group. */
    public boolean isFinished() {
        return isFinished;
    }

    /** Returns the commands that the service acknowledged while it was retired. */
    public List<ClientRequest> getAcceptedProbes() {
        return acceptedProbes;
    }

    private void probeService() {
        if (events.drawBoolean(0.7)) {
            for (ShardNode node : cluster.getShardNodes(key.service())) {
                node.getInstances().forEach(instance -> instance.process().crash());
                node.restart(SimulatedStore.Recovery.INTACT);
                probes.add(clients.submit(
                        node.getNewestInstance(), "user", Program.createCommand(key, new Instruction.Add("a", 1))));
            }
        }
        events.schedule(events.drawMicros(300, 6_000), () -> {
            acceptedProbes =
                    probes.stream().filter(ClientRequest::isAcknowledged).toList();
            setRetired(false, () -> isFinished = true);
        });
    }

    /** The coordinator refuses the change during a transfer, and a repetition after a lost response. */
    private void setRetired(boolean isRetired, Runnable onFollowed) {
        var change = new LayoutChange.SetRetired(key.service(), isRetired);
        if (cluster.getDurableState().getTopology().isRetired(key.service()) != isRetired) {
            administrator.submit(
                    new MetadataCommand.ChangeLayout(change),
                    _ -> events.schedule(RETRY_MICROS, () -> setRetired(isRetired, onFollowed)));
        } else if (cluster.getDurableState().isLayoutFollowed()) {
            onFollowed.run();
        } else {
            events.schedule(RETRY_MICROS, () -> setRetired(isRetired, onFollowed));
        }
    }
}
