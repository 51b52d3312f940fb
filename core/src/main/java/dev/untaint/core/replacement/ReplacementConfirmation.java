package dev.untaint.core.replacement;

import java.util.Collection;
import java.util.List;

/** Decides whether a spare's own replacement belongs to this cluster, or its disk to an earlier one. */
public final class ReplacementConfirmation {
    private ReplacementConfirmation() {}

    /**
     * A peer must report {@code replacement} too. If only spares do, they may all have old disks. Then no node that
     * lacks it may have a log that was used more recently than theirs.
     *
     * @param peerNames the other two replicas of the group, according to the spare
     */
    public static boolean isConfirmed(Replacement replacement, List<String> peerNames, Collection<NodeReport> reports) {
        boolean hasPeer = false;
        boolean hasOriginalNode = false;
        long confirmingUseMillis = 0;
        long otherUseMillis = 0;
        for (NodeReport report : reports) {
            if (report.table().replacements().contains(replacement)) {
                hasPeer |= peerNames.contains(report.name());
                // An unused spare has no log, and may have learned its table from the others.
                hasOriginalNode |= report.table().findBySpare(report.name()) == null
                        && (report.lastUseMillis() > 0 || peerNames.contains(report.name()));
                confirmingUseMillis = Math.max(confirmingUseMillis, report.lastUseMillis());
            } else {
                otherUseMillis = Math.max(otherUseMillis, report.lastUseMillis());
            }
        }
        return hasPeer && (hasOriginalNode || confirmingUseMillis >= otherUseMillis);
    }
}
