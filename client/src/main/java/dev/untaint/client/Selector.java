package dev.untaint.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the commands that a repair marks: those that satisfy every member that is not null. */
public record Selector(
        @Nullable String principal,
        @Nullable Instant from,
        @Nullable Instant to,
        @Nullable List<String> requestIds,
        @Nullable List<String> traceIds) {
    public static Selector ofPrincipal(String principal) {
        return new Selector(principal, null, null, null, null);
    }

    public static Selector ofRequestIds(List<String> requestIds) {
        return new Selector(null, null, null, requestIds, null);
    }
}
