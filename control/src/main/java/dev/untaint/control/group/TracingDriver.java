package dev.untaint.control.group;

import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.protocol.message.ControlMessage.RunSetup;
import java.util.stream.Collectors;

/** A driver that has a reservation of the memory budget. */
interface TracingDriver extends RunDriver {
    /** Returns the name of its repair or containments in the {@link dev.untaint.protocol.environment.CrashHistory}. */
    String getWorkName();

    /** Returns whether it has not caught up with the history, and has not stopped. */
    boolean isComputing();

    /** Stops it for good. */
    void refuse(String reason);

    static String formatWorkName(long repairId) {
        return "repair " + repairId;
    }

    /** Principals are users' text, so containments are named by their creation times. */
    static String formatWorkName(RunSetup setup) {
        ContainmentScope scope = setup.scope();
        return scope == null
                ? formatWorkName(setup.repairId())
                : scope.containments().stream()
                        .map(containment -> Long.toString(containment.createdMillis()))
                        .collect(Collectors.joining(" ", "containment ", ""));
    }
}
