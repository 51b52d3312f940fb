package dev.untaint.server.replica;

import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.PlacementState;
import dev.untaint.control.coordinator.PlacementStatus;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.metrics.MetricsPage;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.ShardReport;
import dev.untaint.replication.RaftReplica;
import dev.untaint.replication.ReplicaMetrics;
import dev.untaint.replication.ReplicaRole;
import java.util.List;
import java.util.Locale;

/** Names a log node's metrics. It runs on the owner thread. */
final class LogNodeMetrics {
    private LogNodeMetrics() {}

    static void addReplica(MetricsPage page, String name, RaftReplica replica) {
        ReplicaMetrics metrics = replica.getMetrics();
        String[] labels = {"log", name};
        page.addGauge("log_leader", metrics.role() == ReplicaRole.LEADER ? 1 : 0, labels);
        page.addGauge("log_term", (double) metrics.term(), labels);
        page.addGauge("log_applied_index", (double) metrics.appliedIndex(), labels);
        page.addGauge("log_pending_bytes", (double) replica.getPendingBytes(), labels);
        page.addCounter("log_commits", (double) metrics.commitCount(), labels);
        page.addCounter("log_commit_seconds", metrics.commitNanos() / 1e9, labels);
    }

    /** Only the coordinator knows whether a repair is blocked. */
    static void addRepairs(MetricsPage page, Coordinator coordinator) {
        List<RepairStatus> statuses = coordinator.listStatuses();
        for (RepairStatus.Phase phase : RepairStatus.Phase.values()) {
            long count =
                    statuses.stream().filter(status -> status.phase() == phase).count();
            page.addGauge("repairs", (double) count, "state", phase.name().toLowerCase(Locale.ROOT));
        }
        Double backupLagSeconds = coordinator.findBackupLagSeconds();
        if (backupLagSeconds != null) {
            page.addGauge("backup_lag_seconds", backupLagSeconds);
        }
        page.addGauge("restored_effects_held", coordinator.isHoldingEffects() ? 1 : 0);
        addPlacement(page, coordinator.getPlacementStatus());
    }

    private static void addPlacement(MetricsPage page, PlacementStatus status) {
        PlacementState.Snapshot state = status.state();
        page.addCounter("shard_moves", (double) state.failoverCount(), "cause", "failover");
        page.addCounter("shard_moves", (double) (state.moveCount() - state.failoverCount()), "cause", "handover");
        page.addGauge("unserved_shards", (double) status.countShardsWithout(ShardReport.Role.SERVING));
        page.addGauge("shards_without_standby", (double) status.countShardsWithout(ShardReport.Role.STANDBY));
        page.addGauge("down_processes", (double) state.table().members().stream()
                .filter(member -> member.state() == Member.State.ACTIVE
                        && !status.reports().containsKey(member.nodeId()))
                .count());
    }
}
