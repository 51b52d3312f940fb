package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/** The code of a query. It may run more than once for one request, when a repair commits meanwhile. */
@FunctionalInterface
public interface QueryHandler<I, O> {
    /** Returns the call's output. An exception fails the call. */
    @Nullable O handle(QueryContext context, I input);
}
