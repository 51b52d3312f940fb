package dev.untaint.model.topology;

/**
 * One shard of a service.
 *
 * @param id unique in the cluster; also the id of the shard's node and of its stream
 * @param index the shard's number within its service, from 0
 * @param group the log group that stores the shard's stream
 */
public record ShardInfo(int id, String service, int index, int group) {
    /** Returns the node name, such as {@code ledger-2}. */
    public String getName() {
        return service + "-" + index;
    }
}
