package dev.untaint.api;

import java.util.Set;

/** A handler as registered with a {@link Service}. */
public sealed interface HandlerDefinition<I, O> {
    /** Returns the handler's name and types. */
    HandlerRef<I, O> ref();

    /** Returns what was declared about the handler. */
    Set<HandlerOption> options();

    /** A registered query handler. */
    record Query<I, O>(QueryRef<I, O> ref, QueryHandler<I, O> handler, Set<HandlerOption> options)
            implements HandlerDefinition<I, O> {}

    /** A registered command handler. */
    record Command<I, O>(CommandRef<I, O> ref, CommandHandler<I, O> handler, Set<HandlerOption> options)
            implements HandlerDefinition<I, O> {}
}
