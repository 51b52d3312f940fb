package dev.untaint.model.placement;

/**
 * The spare {@code spareName} takes over the log node id {@code nodeId} for good.
 *
 * @param generation counts the replacements of that id; the node of the cluster file has generation 0
 */
public record Replacement(int nodeId, int generation, String spareName) {}
