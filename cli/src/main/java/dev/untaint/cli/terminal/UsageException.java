package dev.untaint.cli.terminal;

/** The arguments of a command are invalid whatever the state of the cluster. The exit status is 2. */
public final class UsageException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public UsageException(String message) {
        super(message);
    }
}
