package dev.untaint.control.coordinator;

import dev.untaint.model.repair.Policy;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.Topology;

/** Computes the first state of a restored cluster's metadata group, without a cluster. Not thread-safe. */
public final class MetadataRestorer {
    private final MetadataState state;

    public MetadataRestorer(Topology initialTopology, MetadataSnapshot snapshot) {
        state = new MetadataState(initialTopology, snapshot);
    }

    /** Applies the next command after the checkpoint. */
    public void applyCommand(byte[] command) {
        CommandResult _ = state.apply(MetadataCommand.CODEC.decode(command));
    }

    public LayoutState getLayout() {
        return state.getLayout().getState();
    }

    public int getEpoch() {
        return state.getEpoch();
    }

    public Policy getPolicy() {
        return state.getPolicies().getPolicy();
    }

    /**
     * Holds all effects, and revokes the named tokens, since a revocation may have followed the backup. The result has
     * no address of the original cluster: it lacks the processes, their assignments and the replacements by spares.
     *
     * @param idLimitMillis no id in the backup is later
     * @param restoreMillis only for the audit log, since the clock of the restoring machine may be wrong
     * @param backupName describes the backup in the audit log
     */
    public MetadataSnapshot finishRestore(long idLimitMillis, long restoreMillis, String backupName) {
        AdminRecords records = state.getAdminRecords();
        records.listTokens().forEach(token -> records.revokeToken(token.name()));
        records.appendAuditEntry(
                new AuditEntry.Action(restoreMillis, "root", "backup.restore", "cluster", backupName),
                new CommandResult.Accepted(0));
        state.getPolicies().holdEffects(idLimitMillis);
        state.forgetNodesAndBackup();
        return state.createSnapshot();
    }
}
