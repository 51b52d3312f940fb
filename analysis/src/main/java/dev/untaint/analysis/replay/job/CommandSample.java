package dev.untaint.analysis.replay.job;

import java.util.List;

/**
 * The requests whose root calls have ended in one log group during a period of the history.
 *
 * @param spanMillis the length of that period
 */
public record CommandSample(List<Command> commands, long spanMillis) {
    public static final CommandSample EMPTY = new CommandSample(List.of(), 1);

    /** {@code isChanged} means that the request has seen a difference, or is removed. */
    public record Command(
            String service, String handler, String key, int shardId, boolean isChild, boolean isChanged) {}
}
