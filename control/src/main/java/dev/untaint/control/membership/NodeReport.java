package dev.untaint.control.membership;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.placement.ReplacementTable;
import java.util.List;

/**
 * The response of a log node or a spare to a probe.
 *
 * @param isReady for a log node, that its replicas have caught up and have a leader
 * @param unreachableNames the nodes that did not respond to its own last probes
 */
public record NodeReport(
        String clusterId,
        String name,
        boolean isReady,
        List<String> unreachableNames,
        ReplacementTable table,
        DiskReport disk) {
    public static final Codec<NodeReport> CODEC = Codecs.get(NodeReport.class);
}
