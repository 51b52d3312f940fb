package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One step of an execution.
 *
 * @param order null for a step of an original that has no timestamp
 * @param readsTime it is known to have read {@code timeMillis}
 * @param actions only the reads, if the step failed
 * @param readFields the fields before it; in a scoped pass, only those that it read
 * @param sleepMillis of the sleep with which it ends. An original has it only once it is reproduced.
 */
record StepTrace(
        @Nullable Order order,
        long timeMillis,
        boolean readsTime,
        List<Action> actions,
        Map<String, Value> readFields,
        List<CallTrace> callees,
        long sleepMillis) {
    static StepTrace createUnrecorded() {
        return new StepTrace(null, 0, false, List.of(), Map.of(), new ArrayList<>(), 0);
    }

    /** Returns this step with what only its handler can tell. */
    StepTrace withHandlerResult(boolean hasTimestamp, boolean hasReadTime, long durationMillis) {
        return hasTimestamp
                ? new StepTrace(order, timeMillis, hasReadTime, actions, readFields, callees, durationMillis)
                : new StepTrace(null, 0, false, List.of(), Map.of(), callees, durationMillis);
    }
}
