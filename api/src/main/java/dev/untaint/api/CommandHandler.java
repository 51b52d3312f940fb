package dev.untaint.api;

import org.jspecify.annotations.Nullable;

/** The code of a command. It runs at most once per call. */
@FunctionalInterface
public interface CommandHandler<I, O> {
    /** Returns the call's output. An exception fails the call and discards the writes of its current step only. */
    @Nullable O handle(CommandContext context, I input);
}
