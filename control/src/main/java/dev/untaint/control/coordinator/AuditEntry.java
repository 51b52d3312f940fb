package dev.untaint.control.coordinator;

/** One entry of the audit log. {@code outcome} is {@link #ACCEPTED}, or why the action was refused. */
public record AuditEntry(long sequence, Action action, String outcome) {
    public static final String ACCEPTED = "accepted";

    /** The outcome of an action for which the actor lacks the role. */
    public static final String FORBIDDEN = "forbidden";

    /** The name of the action that only reads, and that a viewer can therefore repeat at will. */
    public static final String EXPORT = "export";

    /** The name of the action that a migration repeats for each batch. */
    public static final String IMPORT = "state.import";

    /** The name in the entry with sequence 0, which stands for all dropped entries and passes every filter. */
    public static final String TRUNCATE = "audit.truncate";

    /** What an administrator asked for. An empty {@code target} stands for the repair that the action creates. */
    public record Action(long timeMillis, String actor, String name, String target, String details) {}
}
