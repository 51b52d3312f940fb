package dev.untaint.core.coordinator;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.placement.MemberReport;
import java.util.Map;

/** The placement as a replica of the metadata group knows it. Only the leader has {@code reports}, by node id. */
public record PlacementStatus(Topology topology, PlacementState.Snapshot state, Map<Integer, MemberReport> reports) {}
