package dev.untaint.cli;

import java.util.List;

/** Adds subcommands to the {@code untaint} command. Implementations are found by {@link java.util.ServiceLoader}. */
public interface CommandPlugin {
    /** Returns classes with picocli's {@code Command} annotation. */
    List<Class<?>> getCommands();

    /** Returns whether the message of {@code failure} is written for the user, who then gets no stack trace. */
    boolean isUserError(Exception failure);
}
