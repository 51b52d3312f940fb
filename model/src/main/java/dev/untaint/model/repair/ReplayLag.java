package dev.untaint.model.repair;

import java.util.List;

/**
 * How a replay relates to the live traffic.
 *
 * @param lagMillis the age of the oldest step that it has yet to replay
 * @param isDiverging its rounds do not get shorter
 */
public record ReplayLag(long lagMillis, boolean isDiverging, List<CommandThrottle> throttles) {
    public static final ReplayLag NONE = new ReplayLag(0, false, List.of());
}
