package dev.untaint.config;

import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies a {@link ReplacementTable} to a cluster file, which a replacement never changes on disk. */
public final class Spares {
    private Spares() {}

    /**
     * Returns {@code file} with each spare in place of the log node that it has replaced, and only the unused ones as
     * spares. A log node stays while the file lacks its spare.
     */
    public static ClusterFile applyReplacements(ClusterFile file, ReplacementTable table) {
        if (table.replacements().isEmpty()) {
            return file;
        }
        Map<String, SpareNodeConfig> usedSpares = new HashMap<>();
        file.getSpareNodes().stream()
                .filter(spare -> table.findBySpare(spare.name()) != null)
                .forEach(spare -> usedSpares.put(spare.name(), spare));
        List<NodeConfig> nodes = new ArrayList<>(file.nodes());
        nodes.removeAll(usedSpares.values());
        List<String> addedNodes = new ArrayList<>(file.addedNodes());
        addedNodes.removeAll(usedSpares.keySet());
        for (LogNodeConfig node : file.getLogNodes()) {
            Replacement newest = table.findNewest(node.getNodeId());
            SpareNodeConfig spare = newest == null ? null : usedSpares.remove(newest.spareName());
            if (spare != null) {
                Collections.replaceAll(nodes, node, spare.toLogNode(node));
                Collections.replaceAll(addedNodes, node.name(), spare.name());
            }
        }
        return file.withNodes(nodes, addedNodes);
    }

    /** Returns the name of the spare that has replaced {@code node} for good, or null. */
    public static @Nullable String findSuccessor(NodeConfig node, ReplacementTable table) {
        Replacement own = table.findBySpare(node.name());
        Replacement newest = table.findNewest(own == null ? node.getNodeId() : own.nodeId());
        return newest == null || newest.equals(own) ? null : newest.spareName();
    }
}
