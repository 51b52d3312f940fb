package dev.untaint.simulator.workload;

import dev.untaint.model.record.CallId;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The versions and the declarations of the code that all simulated services run. */
public final class Deployment {
    /**
     * One version of the code.
     *
     * @param epoch the number of repairs that had committed when it was deployed
     * @param revisions by handler, a number on which its results depend. The version has no other handler.
     * @param earlierVersions those that it registers, each with the handlers that its successor has changed
     */
    public record Version(int epoch, Map<String, Integer> revisions, List<Integer> earlierVersions) {}

    /** A durable record of a version, with the layout of its time. */
    private record Start(ShardInfo shard, Topology topology, StreamRecord.CodeStarted record) {}

    private final List<Version> versions = new ArrayList<>(List.of(
            new Version(0, Program.HANDLERS.stream().collect(Collectors.toMap(name -> name, _ -> 0)), List.of())));

    private final List<Start> starts = new ArrayList<>();
    private final Map<CallId, Set<Integer>> versionsByCall = new HashMap<>();
    private List<String> pinnedFields = List.of();

    private List<String> reconciledTypes = List.of(EffectType.TRANSFER.name());
    private List<String> compensatedTypes = List.of(EffectType.RESERVATION.name());
    private boolean allowsReplay = true;

    public static String formatVersion(int version) {
        return "v" + version;
    }

    /** Adds {@code version}, and replaces all running processes at once, so that a later repair sees one version. */
    public void deployVersion(Cluster cluster, Version version) {
        versions.add(version);
        cluster.getEvents().log(() -> formatVersion(getVersion()) + " is deployed: " + version);
        for (ShardNode node : cluster.getShardNodes()) {
            boolean wasDown = node.getProcess().isCrashed();
            node.getInstances().forEach(instance -> instance.process().crash());
            if (!wasDown) {
                node.restart(SimulatedStore.Recovery.INTACT);
            }
        }
    }

    public int getVersion() {
        return versions.size() - 1;
    }

    /** Returns the version that the repair of {@code epoch} ran. */
    public int getVersion(int epoch) {
        return (int) versions.stream()
                .skip(1)
                .filter(version -> version.epoch < epoch)
                .count();
    }

    /** Returns null if {@code version} lacks the handler. */
    public @Nullable Integer findRevision(int version, String handler) {
        return versions.get(version).revisions.get(handler);
    }

    /** Returns whether a later version that registers {@code version} gives it that handler. */
    public boolean registersHandler(int version, String handler) {
        Integer revision = findRevision(version, handler);
        return revision != null && !revision.equals(findRevision(version + 1, handler));
    }

    /** Returns the earlier versions that {@code version} registers, from the oldest. */
    public List<Integer> listEarlierVersions(int version) {
        return versions.get(version).earlierVersions;
    }

    public void onDurable(DurableRecord durable, Topology topology) {
        if (durable.record() instanceof StreamRecord.CodeStarted record) {
            starts.add(new Start(durable.shard(), topology, record));
        }
    }

    /** Returns the versions that the shards of {@code key} have recorded while they owned it, by timestamp. */
    public NavigableMap<Long, String> listRecordedVersions(ServiceKey key) {
        NavigableMap<Long, String> names = new TreeMap<>();
        for (Start start : starts) {
            ShardInfo owner = start.topology.findOwner(key.service(), key.key());
            if (owner != null && owner.id() == start.shard.id()) {
                names.put(start.record.timestamp(), start.record.version());
            }
        }
        return names;
    }

    /** Notes a live execution. It throws if the key's shard has not durably recorded an upgrade before it serves. */
    void addExecution(CallId call, ServiceKey key, int version) {
        versionsByCall.computeIfAbsent(call, _ -> new HashSet<>()).add(version);
        if (version > 0 && !listRecordedVersions(key).containsValue(formatVersion(version))) {
            throw new IllegalStateException(formatVersion(version) + " runs on " + key + " without a record of it");
        }
    }

    /** Returns the version of a call's live executions, or null unless they all had one. */
    public @Nullable Integer findExecutedVersion(CallId call) {
        Set<Integer> executed = versionsByCall.get(call);
        return executed == null || executed.size() > 1
                ? null
                : executed.iterator().next();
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
