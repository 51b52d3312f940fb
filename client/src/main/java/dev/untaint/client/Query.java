package dev.untaint.client;

import org.jspecify.annotations.Nullable;

/** Builds the path of a call with query parameters. Immutable. */
public record Query(String target) {
    /** Returns this query with one more parameter, or unchanged if {@code value} is null. */
    public Query add(String name, @Nullable Object value) {
        return value == null
                ? this
                : new Query(target + (target.contains("?") ? "&" : "?") + name + "="
                        + UrlPaths.encodeSegment(value.toString()));
    }

    @Override
    public String toString() {
        return target;
    }
}
