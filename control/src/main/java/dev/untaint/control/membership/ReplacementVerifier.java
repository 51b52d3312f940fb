package dev.untaint.control.membership;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which replacements a node keeps, since any node's saved table may be of an earlier cluster. Not thread-safe.
 *
 * <p>A replacement is <b>proven</b> by a current replica of the metadata group, or by a current replica of its own
 * group, whose peers had to have it too. Nodes pass those on. While a group has no current replica, it needs its
 * replacements to start, so each of its nodes decides from the reports of the group's disks.
 *
 * <p>A node that was paused or cut off while it was replaced is still current, and lacks that replacement. So one
 * current replica refutes only the disks of another history.
 */
public final class ReplacementVerifier {
    /** A group's nodes learn a proven replacement within this many rounds. */
    private static final int REFUTING_ROUND_COUNT = 3;

    private final Map<Replacement, Integer> refutationCounts = new HashMap<>();
    private ReplacementTable provenTable = ReplacementTable.EMPTY;
    private ReplacementTable confirmedTable = ReplacementTable.EMPTY;

    public ReplacementTable getProvenTable() {
        return provenTable;
    }

    /** Returns whether {@code replacement} is proven, or the last round's reports of its group support it. */
    public boolean isConfirmed(Replacement replacement) {
        return confirmedTable.contains(replacement);
    }

    /**
     * Returns the node's next table.
     *
     * @param decidedTable that of this node's replica of the metadata group if it is current; else empty
     * @param reports this round's, with {@code own}, whose table is the saved one
     */
    public ReplacementTable updateTable(ReplacementTable decidedTable, NodeReport own, Collection<NodeReport> reports) {
        provenTable = reports.stream()
                .map(report -> report.disk().provenTable())
                .reduce(provenTable.merge(decidedTable), ReplacementTable::merge)
                .merge(own.table().filter(saved -> own.disk().isCurrent() && isOfGroup(saved, own)));
        confirmedTable = reports.stream()
                .map(NodeReport::table)
                .reduce(ReplacementTable.EMPTY, ReplacementTable::merge)
                .filter(claim ->
                        (isOfGroup(claim, own) || claim.spareName().equals(own.name())) && isSupported(claim, reports))
                .merge(provenTable);
        // A spare's own replacement describes its files, which only an operator removes.
        List<Replacement> refuted = own.table().replacements().stream()
                .filter(saved ->
                        own.table().findBySpare(own.name()) == null && !isConfirmed(saved) && isRefuted(saved, reports))
                .toList();
        refutationCounts.keySet().retainAll(refuted);
        refuted.forEach(saved -> refutationCounts.merge(saved, 1, Integer::sum));
        return own.table()
                .filter(saved -> refutationCounts.getOrDefault(saved, 0) < REFUTING_ROUND_COUNT)
                .merge(confirmedTable);
    }

    /**
     * One disk suffices if it is a log node's with the latest step, or of a current replica's history. Two do unless
     * they are older spares. A ready replica has a leader, so it takes only proven replacements.
     */
    private static boolean isSupported(Replacement claim, Collection<NodeReport> reports) {
        List<NodeReport> holders = selectGroupReports(claim, true, reports);
        List<NodeReport> others = selectGroupReports(claim, false, reports);
        List<NodeReport> currentOthers = selectCurrentReports(others);
        if (!currentOthers.isEmpty()) {
            return currentOthers.stream().noneMatch(NodeReport::isReady)
                    && !isRefutedByCurrentReplicas(holders, currentOthers);
        }
        boolean hasLogNode = holders.stream().anyMatch(holder -> holder.table().findBySpare(holder.name()) == null);
        long leadMillis = getLastUseMillis(holders) - getLastUseMillis(others);
        return holders.size() > 1 ? hasLogNode || leadMillis >= 0 : hasLogNode && !others.isEmpty() && leadMillis > 0;
    }

    private static boolean isRefuted(Replacement claim, Collection<NodeReport> reports) {
        List<NodeReport> holders = selectGroupReports(claim, true, reports);
        long claimUseMillis = getLastUseMillis(holders);
        List<NodeReport> others = selectGroupReports(claim, false, reports);
        return isRefutedByCurrentReplicas(holders, selectCurrentReports(others))
                || others.stream()
                                .filter(other ->
                                        claimUseMillis == 0 || other.disk().lastUseMillis() > claimUseMillis)
                                .count()
                        > 1;
    }

    /** Two replaced nodes never have the same replacements of their group: the later one has the earlier one's. */
    private static boolean isRefutedByCurrentReplicas(List<NodeReport> holders, List<NodeReport> currentOthers) {
        long tableCount = currentOthers.stream()
                .map(other -> other.table().filter(saved -> isOfGroup(saved, other)))
                .distinct()
                .count();
        return tableCount < currentOthers.size()
                || currentOthers.stream()
                        .anyMatch(other -> holders.stream()
                                .allMatch(holder -> Collections.disjoint(
                                        holder.disk().termIds(), other.disk().termIds())));
    }

    private static List<NodeReport> selectCurrentReports(List<NodeReport> reports) {
        return reports.stream().filter(report -> report.disk().isCurrent()).toList();
    }

    private static List<NodeReport> selectGroupReports(
            Replacement claim, boolean hasClaim, Collection<NodeReport> reports) {
        return reports.stream()
                .filter(report -> isOfGroup(claim, report) && report.table().contains(claim) == hasClaim)
                .toList();
    }

    private static long getLastUseMillis(List<NodeReport> reports) {
        return reports.stream()
                .mapToLong(report -> report.disk().lastUseMillis())
                .reduce(0, Math::max);
    }

    private static boolean isOfGroup(Replacement replacement, NodeReport report) {
        return NodeIds.getGroup(replacement.nodeId()) == report.disk().group();
    }
}
