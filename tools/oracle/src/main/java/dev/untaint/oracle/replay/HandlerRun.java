package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One execution of a call's handler. */
final class HandlerRun implements AutoCloseable {
    private final Application application;
    private final State state;
    private final CallSite site;
    private final Handler handler;
    private final OutputIds ids;

    HandlerRun(Application application, State state, CallSite site, CallTrace trace) {
        this.application = application;
        this.state = state;
        this.site = site;
        handler = application.createHandler(site, Objects.requireNonNull(trace.findInput()));
        ids = new OutputIds(application, site, trace.original);
    }

    /** Runs step {@code index} on {@code fields}, with the replies that the earlier steps of {@code trace} got. */
    StepAccess.Result runStep(
            CallTrace trace,
            int index,
            Map<String, Value> fields,
            @Nullable Order order,
            long timeMillis,
            int fieldLimit) {
        List<Reply> replies = index == 0
                ? List.of()
                : trace.steps.get(index - 1).callees().stream()
                        .map(callee -> Objects.requireNonNull(callee.reply))
                        .toList();
        KeyOverlay overlay = state.createOverlay(site.target().key(), fields);
        StepAccess step = new StepAccess(overlay, ids, timeMillis, replies, fieldLimit);
        if (order != null) {
            step.setSendRefusals(target -> application.findRefusal(target, order));
        } else if (trace.reply != null && application.isRefusal(trace.reply)) {
            // A step whose only action is a refused send has no timestamp.
            step.setSendRefusals(_ -> trace.reply);
        }
        return step.runHandler(handler);
    }

    /**
     * Runs the steps of {@code trace} on the fields before them, and returns whether the handler gives the same writes,
     * calls, sends, emits and output, whatever else it reads, if the call has a record.
     * That completes the targets and inputs
     * of callees without a record, and the durations of sleeps. It takes the timestamp from a step that has a record
     * only by chance.
     */
    boolean reproduceSteps(CallTrace trace) {
        try {
            return compareSteps(trace);
        } catch (MissingCodeException _) {
            return false;
        }
    }

    private boolean compareSteps(CallTrace trace) {
        // A shard learns of a retirement with a delay, and a refused send ends its call with INVALID_REQUEST.
        boolean mayHaveRefusedSend = trace.reply == null || trace.reply.status() == Reply.Status.INVALID_REQUEST;
        for (int index = 0; index < trace.steps.size(); index++) {
            StepTrace step = trace.steps.get(index);
            // A step that exceeds the limit has observed all fields.
            int fieldLimit = trace.hasRecord && step.actions().contains(new Action.GetAll())
                    ? application.getMaxFieldsPerKey()
                    : Integer.MAX_VALUE;
            Order refusalOrder = mayHaveRefusedSend ? step.order() : null;
            StepAccess.Result result =
                    runStep(trace, index, step.readFields(), refusalOrder, step.timeMillis(), fieldLimit);
            Reply expected = index == trace.steps.size() - 1 ? trace.reply : null;
            // The message of a failure may depend on the ids of discarded sends, which no record has.
            boolean hasSameEnd = switch (result.end()) {
                case Reply reply ->
                    expected != null
                            && (reply.status() == Reply.Status.OK
                                    ? expected.matches(reply)
                                    : expected.status() == reply.status());
                case StepEnd.Wait(var calls) -> expected == null && matchCalls(calls, step.callees());
                case StepEnd.Sleep _ -> expected == null && step.callees().isEmpty();
            };
            if (expected != null && expected.exceedsStepSize()) {
                return true;
            } else if (!hasSameEnd
                    || !listOutputs(result.actions()).equals(listOutputs(step.actions()))
                    || (!trace.hasRecord
                            && trace.original == trace
                            && (!result.actions().isEmpty() || result.readsTime()))) {
                return false;
            }
            boolean hasTimestamp = !step.actions().isEmpty()
                    || result.hasOperation()
                    || result.readsTime()
                    || (index == 0
                            ? site.caller() == null
                            : trace.steps.get(index - 1).callees().isEmpty());
            long sleepMillis = result.end() instanceof StepEnd.Sleep(long durationMillis) ? durationMillis : 0;
            trace.steps.set(index, step.withHandlerResult(hasTimestamp, result.readsTime(), sleepMillis));
        }
        return true;
    }

    private static List<Action> listOutputs(List<Action> actions) {
        List<Action> outputs = new ArrayList<>(actions);
        outputs.removeIf(action -> !action.isOutput());
        return outputs;
    }

    private static boolean matchCalls(List<StepEnd.OutgoingCall> calls, List<CallTrace> callees) {
        if (calls.size() != callees.size()) {
            return false;
        }
        for (int index = 0; index < calls.size(); index++) {
            StepEnd.OutgoingCall call = calls.get(index);
            CallTrace callee = callees.get(index);
            if (callee.findTarget() == null) {
                callee.target = call.target();
                callee.input = call.input();
            } else if (!call.target().equals(callee.findTarget())
                    || !call.input().equals(callee.findInput())) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() {
        handler.close();
    }
}
