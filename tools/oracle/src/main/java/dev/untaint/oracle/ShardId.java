package dev.untaint.oracle;

/** One shard of a service. */
public record ShardId(String service, int index) {
    @Override
    public String toString() {
        return service + "-" + index;
    }
}
