package dev.untaint.control.coordinator;

import dev.untaint.model.id.Stamp;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** What the parts of the coordinator share during one term. It runs on the owner thread. */
final class CoordinatorTerm {
    final LogNodeContext node;
    final MetadataState state;
    final GroupReports groups;
    final long number;

    private final ReplicatedLog log;

    /** One entry for each unapplied proposal. The log applies them in order. */
    private final ArrayDeque<Consumer<CommandResult>> callbacks = new ArrayDeque<>();

    private Stamp stamp;

    CoordinatorTerm(LogNodeContext node, MetadataState state, ReplicatedLog log, long number) {
        this.node = node;
        this.state = state;
        this.log = log;
        this.number = number;
        groups = new GroupReports(node, state.getLayout());
        stamp = new Stamp(number, 0);
    }

    /** Calls back right after {@code command} is applied, or when the term ends. */
    void propose(MetadataCommand command, Consumer<CommandResult> callback) {
        callbacks.add(callback);
        log.propose(number, MetadataCommand.CODEC.encode(command));
    }

    boolean hasPendingProposals() {
        return !callbacks.isEmpty();
    }

    void onApplied(CommandResult result) {
        callbacks.remove().accept(result);
    }

    void failPendingProposals() {
        callbacks.forEach(callback -> callback.accept(new CommandResult.Unavailable()));
    }

    Stamp createStamp() {
        stamp = stamp.next();
        return stamp;
    }

    /** Only for reconciliation, which starts once the cluster time is known. */
    long getClusterMillis() {
        return node.clusterClock().findMillis().orElseThrow();
    }
}
