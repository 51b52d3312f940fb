package dev.untaint.simulator.workload;

import java.util.List;

/** What one call does. A query only reads, and calls only queries. */
public record Program(ServiceKey target, boolean isQuery, List<Instruction> instructions, boolean isReplayable) {
    static final String QUERY_HANDLER = "query";
    static final String COMMAND_HANDLER = "command";
    static final String UNREPLAYABLE_HANDLER = "unreplayable";

    /** A query handler that some versions lack. */
    static final String REMOVABLE_HANDLER = "removable";

    static final List<String> HANDLERS =
            List.of(QUERY_HANDLER, REMOVABLE_HANDLER, COMMAND_HANDLER, UNREPLAYABLE_HANDLER);

    public Program(ServiceKey target, boolean isQuery, List<Instruction> instructions) {
        this(target, isQuery, instructions, true);
    }

    public static Program createCommand(ServiceKey target, Instruction... instructions) {
        return new Program(target, false, List.of(instructions));
    }

    public static Program createQuery(ServiceKey target, Instruction... instructions) {
        return new Program(target, true, List.of(instructions));
    }

    /** Returns a copy whose handler is not resubmittable, or for a query, the removable one. */
    public Program withoutReplay() {
        return new Program(target, isQuery, instructions, false);
    }

    String getHandler() {
        if (isQuery) {
            return isReplayable ? QUERY_HANDLER : REMOVABLE_HANDLER;
        }
        return isReplayable ? COMMAND_HANDLER : UNREPLAYABLE_HANDLER;
    }
}
