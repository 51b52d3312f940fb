package dev.untaint.control.coordinator;

import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.LayoutState.Transfer;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.LayoutReport;
import dev.untaint.protocol.message.ControlMessage.TransferProgress;

/**
 * Drives the layout change in progress for one term of the coordinator. The copy runs beside repairs. Only the handover
 * excludes them: it starts when no repair is queued, and a repair that is queued meanwhile starts after it.
 */
final class LayoutControl {
    /** After an aborted handover, the held calls and the repairs get this long before the next attempt. */
    private static final long RETRY_PAUSE_MILLIS = 4_000;

    private final CoordinatorTerm term;
    private final MetadataState state;
    private final GroupReports groups;
    private long retryMillis = Long.MIN_VALUE;
    private boolean proposing;

    LayoutControl(CoordinatorTerm term) {
        this.term = term;
        state = term.state;
        groups = term.groups;
    }

    void reconcile() {
        LayoutState layout = state.getLayout().getState();
        Transfer transfer = layout.transfer();
        if (transfer == null || proposing) {
            return;
        }
        long now = term.node.getMonotonicMillis();
        if (!transfer.handingOver()) {
            if (describeWait(transfer).isEmpty() && now >= retryMillis) {
                proposeCommand(new MetadataCommand.SetHandover(layout.sequence(), true));
            }
        } else if (getReport(transfer.change().group()).progress() == TransferProgress.COMPLETE) {
            proposeCommand(new MetadataCommand.FinishLayoutChange(layout.sequence()));
        } else if (getReport(transfer.sourceGroup()).progress() == TransferProgress.ABORTED) {
            retryMillis = now + RETRY_PAUSE_MILLIS;
            proposeCommand(new MetadataCommand.SetHandover(layout.sequence(), false));
        }
    }

    LayoutStatus createStatus() {
        Topology topology = state.getLayout().getTopology();
        Transfer transfer = state.getLayout().getState().transfer();
        if (transfer == null) {
            return new LayoutStatus(topology, null, 0, "");
        }
        String wait = describeWait(transfer);
        return new LayoutStatus(
                topology,
                transfer,
                getReport(transfer.change().group()).copiedBytes(),
                wait.isEmpty() && transfer.attemptCount() > 0 ? describeRunningCalls(transfer, topology) : wait);
    }

    private static String describeRunningCalls(Transfer transfer, Topology topology) {
        return transfer.change() instanceof LayoutChange.SplitShard split
                ? "running calls on the keys that move, which the owner of "
                        + topology.getShard(split.sourceShardId()).getName()
                        + " names in its log; `cluster cancel-change` ends the wait"
                : "the next attempt of the handover";
    }

    /** Returns what keeps a handover from starting or ending, or an empty string. */
    private String describeWait(Transfer transfer) {
        for (int group : new int[] {transfer.change().group(), transfer.sourceGroup()}) {
            if (groups.findLiveLeader(group) < 0) {
                return "log group " + group;
            }
        }
        if (transfer.handingOver()) {
            return "the handover";
        }
        Repair repair = state.findCurrent();
        if (repair != null) {
            return "repair " + repair.id();
        }
        return switch (getReport(transfer.change().group()).progress()) {
            case READY -> "";
            case LOADING_SHARD -> "the new shard";
            default -> "the copy";
        };
    }

    /** A report on an earlier state of the layout says nothing. */
    private LayoutReport getReport(int group) {
        ControlMessage.GroupReport report = groups.findReport(group);
        long sequence = state.getLayout().getState().sequence();
        return report != null && report.layout().sequence() == sequence
                ? report.layout()
                : new LayoutReport(sequence, TransferProgress.NONE, 0);
    }

    private void proposeCommand(MetadataCommand command) {
        proposing = true;
        term.propose(command, _ -> proposing = false);
    }
}
