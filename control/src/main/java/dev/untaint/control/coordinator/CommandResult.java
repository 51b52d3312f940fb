package dev.untaint.control.coordinator;

/** The outcome of a {@link MetadataCommand}. */
public sealed interface CommandResult {
    record Accepted(long repairId) implements CommandResult {}

    record NotFound(String message) implements CommandResult {}

    /** The repair's state forbids the command. */
    record Conflict(String message) implements CommandResult {}

    /** This replica does not lead, or stopped leading. The command may still take effect. */
    record Unavailable() implements CommandResult {}
}
