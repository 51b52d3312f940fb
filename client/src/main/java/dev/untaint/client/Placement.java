package dev.untaint.client;

import java.net.URI;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * The processes of all services, and which of them serves each shard.
 *
 * @param protocolVersion the newest that the coordinator and all active processes support
 * @param removedProcesses their names, which no other process can have
 * @param moves the last ones, newest first
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record Placement(
        int protocolVersion,
        long moveCount,
        long failoverCount,
        List<ServiceProcess> processes,
        List<String> removedProcesses,
        List<Shard> shards,
        List<Move> moves) {
    /** {@code state} is active or draining, and {@code health} is up, stopping or down. */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    public record ServiceProcess(
            String name,
            String service,
            URI httpUrl,
            String state,
            String health,
            List<String> servedShards,
            List<String> standbyShards) {}

    /** The {@code standby} can take over at once if {@code standbyCurrent}. */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    public record Shard(
            String name,
            String service,
            @Nullable String owner,
            boolean serving,
            @Nullable String standby,
            boolean standbyCurrent,
            @Nullable String movingTo,
            long callsPerSecond) {}

    /** {@code cause} is failover or handover. */
    public record Move(String time, String shard, String from, String to, String cause) {}

    /** Returns whether the process is the owner, the standby or the target of a shard. */
    public boolean isAssigned(String processName) {
        return shards.stream()
                .anyMatch(shard -> Arrays.asList(shard.owner, shard.standby, shard.movingTo)
                        .contains(processName));
    }
}
