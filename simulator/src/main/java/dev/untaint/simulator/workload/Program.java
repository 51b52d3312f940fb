package dev.untaint.simulator.workload;

import java.util.List;

/** What one call does. A query only reads, and calls only queries. */
public record Program(ServiceKey target, boolean isQuery, List<Instruction> instructions) {
    static final String QUERY_HANDLER = "query";
    static final String COMMAND_HANDLER = "command";

    public static Program createCommand(ServiceKey target, Instruction... instructions) {
        return new Program(target, false, List.of(instructions));
    }

    public static Program createQuery(ServiceKey target, Instruction... instructions) {
        return new Program(target, true, List.of(instructions));
    }

    String getHandler() {
        return isQuery ? QUERY_HANDLER : COMMAND_HANDLER;
    }
}
