package dev.untaint.control.coordinator;

import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * What an administrator sees of the layout.
 *
 * @param transfer the change in progress
 * @param waitingFor what that change needs next, or an empty string
 */
public record LayoutStatus(
        Topology topology, LayoutState.@Nullable Transfer transfer, long copiedBytes, String waitingFor) {}
