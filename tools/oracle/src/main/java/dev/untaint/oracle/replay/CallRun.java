package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One call in a pass. It repeats its original or its last replay until it differs from both. Then it stops, or its
 * handler takes over.
 */
final class CallRun {
    final CallTrace trace;

    private final Pass pass;
    private final RequestRun request;
    private final @Nullable CallRun caller;
    /** The corresponding call of the last replay. */
    private final @Nullable CallTrace previous;
    /** The executions whose input and observations have been equal so far. */
    private final List<CallTrace> candidates = new ArrayList<>(2);

    private @Nullable Rerun rerun;
    private int awaitedCalleeCount;

    /** The handler, with the callees of the original, of the last replay and of this run by their targets. */
    private record Rerun(
            HandlerRun handler,
            Map<Target, List<CallTrace>> originalCallees,
            Map<Target, List<CallTrace>> previousCallees,
            Map<Target, List<CallTrace>> callees) {}

    CallRun(Pass pass, RequestRun request, @Nullable CallRun caller, CallTrace trace, @Nullable CallTrace previous) {
        this.pass = pass;
        this.request = request;
        this.caller = caller;
        this.trace = trace;
        this.previous = previous;
        if (trace.original != null && (pass.isReplay() || !request.wasReplayed())) {
            candidates.add(trace.original);
        }
        if (previous != null) {
            candidates.add(previous);
        }
    }

    /** Returns null unless the original of the next step has a timestamp. */
    @Nullable Order findOriginalOrder() {
        StepTrace step = findOriginalStep();
        if (step != null && step.order() != null && step.actions().isEmpty() && mayHaveNewSuccessor()) {
            // Only the handler can tell whether a recorded step without operations has a timestamp.
            request.listStopCauses();
            step = findOriginalStep();
        }
        return step == null ? null : step.order();
    }

    private boolean mayHaveNewSuccessor() {
        int index = trace.steps.size();
        return caller != null
                || request.differsFromOriginal
                || (index > 0
                        && index < Objects.requireNonNull(trace.original).steps.size() - 1);
    }

    void runStep(Order order) {
        int index = trace.steps.size();
        StepTrace original = findOriginalStep();
        long timeMillis = original != null && original.order() != null
                ? original.timeMillis()
                : pass.application.deriveTimeMillis(order);
        candidates.removeIf(candidate -> !hasSameObservations(candidate, index, timeMillis));
        request.differsFromOriginal |= !candidates.contains(trace.original);
        if (!candidates.isEmpty()) {
            repeatStep(candidates.getFirst(), order, timeMillis);
        } else if (rerun != null || (!refuseCall(order) && startRerun(order))) {
            rerunStep(Objects.requireNonNull(rerun), order, timeMillis);
        }
    }

    private @Nullable StepTrace findOriginalStep() {
        return trace.original == null ? null : trace.original.findStep(trace.steps.size());
    }

    private Key getKey() {
        return Objects.requireNonNull(trace.findTarget()).key();
    }

    private boolean hasSameObservations(CallTrace candidate, int index, long timeMillis) {
        if (index == candidate.steps.size()) {
            return false;
        } else if (index == 0) {
            Value input = candidate.findInput();
            if (input != null && !input.equals(trace.findInput())) {
                return false;
            }
        } else {
            List<CallTrace> expected = candidate.steps.get(index - 1).callees();
            List<CallTrace> actual = trace.steps.get(index - 1).callees();
            if (expected.size() != actual.size()) {
                return false;
            }
            for (int callee = 0; callee < expected.size(); callee++) {
                if (!expected.get(callee).isAbandoned
                        && !Objects.equals(expected.get(callee).reply, actual.get(callee).reply)) {
                    return false;
                }
            }
        }
        StepTrace step = candidate.steps.get(index);
        if (step.readsTime() && step.timeMillis() != timeMillis) {
            return false;
        }
        return step.actions().isEmpty()
                || pass.state
                        .createOverlay(getKey(), step.readFields())
                        .runActions(step.actions())
                        .equals(pass.state.createOverlay(getKey()).runActions(step.actions()));
    }

    private void repeatStep(CallTrace source, Order order, long timeMillis) {
        StepTrace step = source.steps.get(trace.steps.size());
        if (!commitStep(step.actions(), order, timeMillis, step.readsTime())) {
            return;
        }
        List<CallRun> callees = new ArrayList<>(step.callees().size());
        for (CallTrace callee : step.callees()) {
            callees.add(createCallee(new CallTrace(callee.original, callee.findTarget(), callee.findInput()), callee));
        }
        endStep(callees, trace.steps.size() == source.steps.size(), source.reply);
    }

    /** Returns true if the callee's service is retired. A call with an original is refused only if that was. */
    private boolean refuseCall(Order order) {
        Reply refusal = trace.original == null
                ? pass.application.findRefusal(Objects.requireNonNull(trace.findTarget()), order)
                : trace.original.isRefused ? trace.original.reply : null;
        if (caller == null || refusal == null) {
            return false;
        }
        trace.steps.add(StepTrace.createUnrecorded());
        endStep(List.of(), true, refusal);
        return true;
    }

    private Application.@Nullable Code findCode(Order order) {
        return trace.original != null
                ? trace.original.code
                : pass.application.listVersions(createSite(), order).stream()
                        .filter(Application.Code::isLookupResult)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns false if the call stops instead. */
    private boolean startRerun(Order order) {
        Set<StopCause> causes = request.listStopCauses();
        Application.Code code = findCode(order);
        if (causes.isEmpty() && code != null) {
            HandlerRun handler = new HandlerRun(code.application(), pass.state, createSite(), trace);
            pass.openHandlers.add(handler);
            pass.runsOtherCode |= code.isOtherCode();
            if (handler.reproduceSteps(trace)) {
                rerun = new Rerun(handler, groupCallees(trace.original), groupCallees(previous), trace.groupCallees());
                return true;
            }
        }
        pass.stopRequest(request.request.id(), causes.isEmpty() ? EnumSet.of(StopCause.NOT_REPRODUCIBLE) : causes);
        return false;
    }

    private CallSite createSite() {
        return caller == null
                ? CallSite.create(request.request, null, trace, 0)
                : CallSite.create(request.request, caller.createSite(), trace, caller.trace.countOccurrences(trace));
    }

    private void rerunStep(Rerun running, Order order, long timeMillis) {
        StepAccess.Result result;
        try {
            result = running.handler.runStep(
                    trace, trace.steps.size(), pass.state.getFields(getKey()), order, timeMillis, Integer.MAX_VALUE);
        } catch (MissingCodeException _) {
            pass.stopRequest(request.request.id(), EnumSet.of(StopCause.NOT_REPRODUCIBLE));
            return;
        }
        if (!commitStep(result.actions(), order, timeMillis, result.readsTime())) {
            return;
        }
        switch (result.end()) {
            case Reply reply -> {
                pass.openHandlers.remove(running.handler);
                running.handler.close();
                endStep(List.of(), true, reply);
            }
            case StepEnd.Wait(List<StepEnd.OutgoingCall> calls) ->
                endStep(calls.stream().map(call -> createCallee(running, call)).toList(), false, null);
        }
    }

    private CallRun createCallee(Rerun running, StepEnd.OutgoingCall call) {
        List<CallTrace> earlier = running.callees.computeIfAbsent(call.target(), _ -> new ArrayList<>());
        CallTrace original = findCallee(running.originalCallees, call.target(), earlier.size());
        CallTrace replayed = findCallee(running.previousCallees, call.target(), earlier.size());
        earlier.add(new CallTrace(original, call.target(), call.input()));
        return createCallee(earlier.getLast(), replayed);
    }

    /** {@code replayed} is the corresponding call of the last replay if {@code callee} has no original. */
    private CallRun createCallee(CallTrace callee, @Nullable CallTrace replayed) {
        CallTrace original = callee.original;
        callee.isAbandoned = original != null && original.isAbandoned;
        trace.steps.getLast().callees().add(callee);
        return new CallRun(pass, request, this, callee, original == null ? replayed : request.findReplay(original));
    }

    private static Map<Target, List<CallTrace>> groupCallees(@Nullable CallTrace call) {
        return call == null ? Map.of() : call.groupCallees();
    }

    private static @Nullable CallTrace findCallee(Map<Target, List<CallTrace>> callees, Target target, int occurrence) {
        List<CallTrace> calls = callees.getOrDefault(target, List.of());
        return occurrence < calls.size() ? calls.get(occurrence) : null;
    }

    /** Returns false if the call stops instead. */
    private boolean commitStep(List<Action> actions, Order order, long timeMillis, boolean readsTime) {
        if (!keepsPinnedWrites(actions, order)) {
            pass.stopRequest(request.request.id(), EnumSet.of(StopCause.PINNED_WRITE));
            return false;
        }
        Map<String, Value> readFields =
                actions.isEmpty() ? Map.of() : pass.commitStep(request.request, getKey(), order, actions);
        trace.steps.add(new StepTrace(order, timeMillis, readsTime, actions, readFields, new ArrayList<>()));
        return true;
    }

    /** Returns whether the writes to each pinned field are a subsequence of the original step's, at its timestamp. */
    private boolean keepsPinnedWrites(List<Action> actions, Order order) {
        Map<String, Integer> nextIndexes = new HashMap<>();
        for (Action action : actions) {
            if (action instanceof Action.Write write && pass.isPinned(getKey(), write.field(), order)) {
                StepTrace original = findOriginalStep();
                if (original == null || !order.equals(original.order())) {
                    return false;
                }
                int from = nextIndexes.getOrDefault(write.field(), 0);
                int offset = original.actions()
                        .subList(from, original.actions().size())
                        .indexOf(write);
                if (offset < 0) {
                    return false;
                }
                nextIndexes.put(write.field(), from + offset + 1);
            }
        }
        return true;
    }

    /** {@code reply} is null after the last step of a call that never ended. */
    private void endStep(List<CallRun> callees, boolean isLast, @Nullable Reply reply) {
        for (CallRun callee : callees) {
            awaitedCalleeCount += callee.trace.isAbandoned ? 0 : 1;
        }
        if (isLast) {
            trace.reply = reply;
            if (caller == null) {
                pass.endRequest(request, trace);
            } else if (!trace.isAbandoned && --caller.awaitedCalleeCount == 0) {
                pass.pushCall(caller);
            }
        } else if (awaitedCalleeCount == 0) {
            pass.pushCall(this);
        }
        callees.reversed().forEach(pass::pushCall);
    }
}
