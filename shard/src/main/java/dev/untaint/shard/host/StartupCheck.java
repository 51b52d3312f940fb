package dev.untaint.shard.host;

import dev.untaint.model.placement.ShardReport;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new process from being ready until its peers can stop, since a rolling restart stops the next one then. So
 * each shard that they own must have a current standby. Once passed, the check stays so. It runs on the owner thread.
 */
final class StartupCheck {
    /** Without a list from the coordinator for this long, only the process's own copies count. */
    private static final long LIST_TIMEOUT_MILLIS = 8_000;

    /** A longer gap between two updates is a pause of this process, and restarts that timeout. */
    private static final long MAX_UPDATE_GAP_MILLIS = 1_000;

    private @Nullable List<Integer> missingShardIds;
    private long listMillis;
    private long updateMillis;
    private boolean hasFollowedHome;
    private boolean passed;

    StartupCheck(long nowMillis) {
        listMillis = nowMillis;
        updateMillis = nowMillis;
    }

    void onMissingStandbys(List<Integer> shardIds, long nowMillis) {
        missingShardIds = shardIds;
        listMillis = nowMillis;
    }

    /** Call it at each tick, and before {@link #isPassed} decides a response. */
    void update(long nowMillis, @Nullable HostedShard home, Collection<HostedShard> shards) {
        if (passed) {
            return;
        }
        if (nowMillis - updateMillis > MAX_UPDATE_GAP_MILLIS) {
            listMillis = nowMillis;
        }
        updateMillis = nowMillis;
        hasFollowedHome |= home != null && home.shard.isStandby();
        // No peer has taken the home shard, so this is the start of the service, or of its only process.
        boolean isColdStart = home != null && !hasFollowedHome && home.shard.isServing();
        passed = isColdStart
                || (missingShardIds != null && listCurrentShardIds(shards).containsAll(missingShardIds))
                || (nowMillis - listMillis >= LIST_TIMEOUT_MILLIS
                        && shards.stream().anyMatch(HostedShard::isReady)
                        && shards.stream().noneMatch(hosted -> hosted.getRole() == ShardReport.Role.CATCHING_UP));
    }

    /** The process knows its own copies before the coordinator does. */
    private static List<Integer> listCurrentShardIds(Collection<HostedShard> shards) {
        return shards.stream()
                .filter(hosted -> hosted.getRole() == ShardReport.Role.STANDBY)
                .map(HostedShard::getId)
                .toList();
    }

    boolean isPassed() {
        return passed;
    }

    String describeWait() {
        return missingShardIds == null
                ? "the process does not know yet whether its service's shards have current standbys"
                : "the standbys of " + missingShardIds.size() + " of the service's shards are not current yet";
    }
}
