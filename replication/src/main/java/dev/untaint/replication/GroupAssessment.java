package dev.untaint.replication;

import dev.untaint.model.lineage.LossAcceptance;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides from the statuses of the three replicas which history is the group's, and whether it is complete. Immutable.
 *
 * <p>The <em>members</em> are the replicas that have not diverged from each other. One that has diverged from both
 * others counts as empty. Each acknowledged entry was on two replicas, so it survives unless two have lost data.
 */
final class GroupAssessment {
    private final List<PeerStatus> statuses;
    private final List<Integer> members;
    private final LogLineage lineage;

    /** {@code statuses} is indexed by replica. */
    GroupAssessment(List<PeerStatus> statuses) {
        this.statuses = statuses;
        members = selectReplicas(replica -> countDivergences(replica) < 2);
        lineage = mergeLineages(members);
    }

    List<TermIndex> listLastEntries() {
        return statuses.stream().map(PeerStatus::lastEntry).toList();
    }

    boolean isMember(int replica) {
        return members.contains(replica);
    }

    /** Returns what the members know, together. */
    LogLineage getLineage() {
        return lineage;
    }

    /** Returns the first lineage of {@code replica}. If that has lost its data, it counts so until it has caught up. */
    LogLineage createInitialLineage(int replica) {
        LogLineage.Progress known = lineage.progress();
        boolean isEmptied = !isMember(replica) || isReplaced(replica);
        return lineage.withProgress(
                LogLineage.Progress.of(
                        known.acceptance(),
                        known.getCommitted(),
                        other -> isEmptied && other == replica ? Math.max(0, known.committedIndex()) : -1),
                0);
    }

    TermIndex getLastEntry(List<Integer> replicas) {
        return replicas.stream()
                .filter(this::isMember)
                .map(replica -> statuses.get(replica).lastEntry())
                .max(Comparator.naturalOrder())
                .orElse(TermIndex.INITIAL_VALUE);
    }

    /** All three store a lineage before the first election, so that a replica without one has provably lost it. */
    boolean isInitialized() {
        return !lineage.terms().isEmpty()
                || members.stream().allMatch(replica -> statuses.get(replica).lineage() != null);
    }

    /** Returns why the group may have lost an acknowledged entry, or an empty string. */
    String findLossEvidence() {
        if (members.size() < 2 || members.stream().anyMatch(this::hasDivergedFromMember)) {
            return "the replicas hold different histories";
        }
        List<Integer> incomplete = selectReplicas(this::hasLostData);
        if (incomplete.size() >= 2) {
            return "replicas " + incomplete.stream().map(String::valueOf).collect(Collectors.joining(" and "))
                    + " have empty, old or corrupt disks";
        }
        if (statuses.stream().allMatch(status -> status.lineage() == null && status.isEmpty())) {
            return "all replicas have empty, unformatted disks (a new log needs `untaint cluster format`)";
        }
        TermIndex committed = lineage.progress().getCommitted();
        return getLastEntry(members).compareTo(committed) < 0
                ? "no replica has the committed entry " + committed.getIndex()
                : "";
    }

    /** Returns whether the members' history serves, has clients' data, and got some no earlier than {@code replica}. */
    boolean supersedesHistoryOf(int replica) {
        return members.stream().anyMatch(member -> statuses.get(member).isServing())
                && lineage.lastUseMillis() >= Math.max(1, statuses.get(replica).getLastUseMillis());
    }

    /**
     * Returns the status of the most complete replica of the history that was in use last, with the lineage that all
     * three must adopt to go on from it.
     */
    PeerStatus selectSurvivor(LossAcceptance acceptance) throws IOException {
        List<PeerStatus> holders =
                statuses.stream().filter(status -> !status.isEmpty()).toList();
        if (holders.isEmpty() && statuses.stream().anyMatch(PeerStatus::isCorrupt)) {
            throw new IOException(
                    "every replica is empty or corrupt; move the corrupt ones away to resume without data");
        }
        PeerStatus newest = Collections.max(
                holders.isEmpty() ? statuses : holders, Comparator.comparingLong(PeerStatus::getLastUseMillis));
        PeerStatus survivor = statuses.stream()
                .filter(status -> !status.hasDivergedFrom(newest))
                .max(Comparator.comparing(PeerStatus::lastEntry))
                .orElse(newest);
        List<Integer> kept = selectReplicas(replica -> !statuses.get(replica).hasDivergedFrom(survivor));
        LogLineage.Progress known = survivor.getLineageOrEmpty().progress();
        var progress = LogLineage.Progress.of(
                acceptance,
                Collections.min(List.of(known.getCommitted(), survivor.lastEntry())),
                replica -> kept.contains(replica)
                        ? Math.min(
                                known.commitIndexes().get(replica),
                                statuses.get(replica).lastEntry().getIndex())
                        : -1);
        return survivor.withLineage(survivor.getLineageOrEmpty().withProgress(progress, 0));
    }

    private boolean hasLostData(int replica) {
        PeerStatus status = statuses.get(replica);
        return !isMember(replica)
                || status.isCorrupt()
                || status.health() == PeerStatus.Health.TRUNCATED
                || isReplaced(replica)
                || (status.health() != PeerStatus.Health.CAUGHT_UP
                        && status.lastEntry().getIndex()
                                < lineage.progress().commitIndexes().get(replica));
    }

    private boolean isReplaced(int replica) {
        return statuses.get(replica).lineage() == null
                && statuses.get(replica).isEmpty()
                && (lineage.progress().committedIndex() >= 0
                        || statuses.stream().anyMatch(PeerStatus::hasCommands));
    }

    private boolean hasDivergedFromMember(int replica) {
        return members.stream()
                .anyMatch(other -> other != replica && statuses.get(replica).hasDivergedFrom(statuses.get(other)));
    }

    private int countDivergences(int replica) {
        return selectReplicas(other -> other != replica && statuses.get(replica).hasDivergedFrom(statuses.get(other)))
                .size();
    }

    private LogLineage mergeLineages(List<Integer> replicas) {
        return replicas.stream()
                .map(replica -> statuses.get(replica).getLineageOrEmpty())
                .reduce(LogLineage.EMPTY, LogLineage::merge);
    }

    private static List<Integer> selectReplicas(IntPredicate condition) {
        return IntStream.range(0, ReplicaOptions.REPLICA_COUNT)
                .filter(condition)
                .boxed()
                .toList();
    }
}
