package dev.untaint.simulator.workload;

import java.util.ArrayList;
import java.util.List;

/** The version and the declarations of the code that all simulated services run. */
public final class Deployment {
    /** For each upgrade, the number of repairs that had committed. */
    private final List<Integer> upgradeEpochs = new ArrayList<>();

    private List<String> pinnedFields = List.of();

    private List<String> reconciledTypes = List.of(EffectType.TRANSFER.name());
    private List<String> compensatedTypes = List.of(EffectType.RESERVATION.name());
    private boolean keepsFirstVersion;
    private boolean allowsReplay = true;

    /** Upgrades all processes at once. No repair may be open, so that each sees one version. */
    public void upgradeCode(int epoch) {
        upgradeEpochs.add(epoch);
    }

    public int getVersion() {
        return upgradeEpochs.size();
    }

    /** Returns the version that the repair of {@code epoch} ran. */
    public int getVersion(int epoch) {
        return (int) upgradeEpochs.stream()
                .filter(upgradeEpoch -> upgradeEpoch < epoch)
                .count();
    }

    /** Lets each upgraded version register the handlers of the first. */
    public void keepFirstVersion() {
        keepsFirstVersion = true;
    }

    /** Returns the earlier versions that {@code version} registers. */
    public List<Integer> listEarlierVersions(int version) {
        return keepsFirstVersion && version > 0 ? List.of(0) : List.of();
    }

    /** Removes the declaration that the command handler is resubmittable. */
    public void disableReplay() {
        allowsReplay = false;
    }

    public boolean isReplayable(String handler) {
        return allowsReplay && handler.equals(Program.COMMAND_HANDLER);
    }

    public List<String> getReconciledTypes() {
        return reconciledTypes;
    }

    public List<String> getCompensatedTypes() {
        return compensatedTypes;
    }

    /** Deploys a reconciler for {@code type} only. The oracles do not follow that. */
    public void setReconciledType(EffectType type) {
        reconciledTypes = List.of(type.name());
    }

    /** Like {@link #setReconciledType}, for the compensator. */
    public void setCompensatedType(EffectType type) {
        compensatedTypes = List.of(type.name());
    }

    public List<String> getPinnedFields() {
        return pinnedFields;
    }

    public void setPinnedFields(List<String> fields) {
        pinnedFields = fields;
    }
}
