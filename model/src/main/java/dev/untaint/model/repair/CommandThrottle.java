package dev.untaint.model.repair;

/**
 * Limits how many requests of one root handler start while a replay is behind the live traffic.
 *
 * @param key the root call's key if {@code isExactKey}, and otherwise a prefix of it
 * @param intervalMicros the mean time between two starts on one shard
 * @param changedPercent how many of the matching requests the replay has recently changed
 */
public record CommandThrottle(
        String service, String handler, String key, boolean isExactKey, long intervalMicros, int changedPercent) {
    /** Returns whether this limits a root call of {@link #service}. */
    public boolean matchesCall(String callHandler, String callKey) {
        return handler.equals(callHandler) && (isExactKey ? callKey.equals(key) : callKey.startsWith(key));
    }

    /** Returns the part that identifies the limited requests. */
    public CommandThrottle withoutRates() {
        return new CommandThrottle(service, handler, key, isExactKey, 0, 0);
    }
}
