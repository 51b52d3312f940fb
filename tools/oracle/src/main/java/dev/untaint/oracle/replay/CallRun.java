package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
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

    /** The request's new sleeps before the next step have raised {@code now()} to this. */
    private long minTimeMillis = Long.MIN_VALUE;

    /** The end of the new sleep before the next step. */
    private @Nullable Order wakeOrder;

    /** The latest {@code now()} that an earlier step of this call may have read. */
    private long lastTimeMillis = Long.MIN_VALUE;

    /** Whether a step has run at another index than its original's, or read a derived time. */
    private boolean hasShiftedTime;

    /** The latest order of the next step's predecessors. */
    private Order predecessorOrder = Order.FIRST;

    /** The handler, with the callees of the last replay and of this run by their targets. */
    private record Rerun(
            HandlerRun handler,
            Correspondence correspondence,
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

    /** Returns null if the next step takes the timestamp of its predecessors. */
    @Nullable Order findOrder(Order latestPredecessor) {
        predecessorOrder = latestPredecessor;
        if (wakeOrder != null) {
            return wakeOrder;
        }
        StepTrace step = findOriginalStep();
        if (step != null && step.order() != null && step.actions().isEmpty() && mayHaveNewSuccessor()) {
            // Only the handler can tell whether a recorded step without operations has a timestamp.
            request.listStopCauses();
            step = findOriginalStep();
        }
        return step == null ? null : step.order();
    }

    private boolean mayHaveNewSuccessor() {
        int index = getNextLink().originalIndex();
        return caller != null
                || request.differsFromOriginal
                || (index > 0
                        && index < Objects.requireNonNull(trace.original).steps.size() - 1);
    }

    RequestRun getRequest() {
        return request;
    }

    /** Returns the index of each call from the root to this one among its caller's calls. */
    int[] listCallIndexes() {
        if (caller == null) {
            return new int[0];
        }
        return IntStream.concat(
                        Arrays.stream(caller.listCallIndexes()),
                        IntStream.of(caller.trace.listCallees().indexOf(trace)))
                .toArray();
    }

    void runStep(Order order) {
        int index = trace.steps.size();
        wakeOrder = null;
        long timeMillis = computeTimeMillis(order);
        candidates.removeIf(candidate -> !hasSameObservations(candidate, index, timeMillis));
        request.differsFromOriginal |= !candidates.contains(trace.original);
        if (!candidates.isEmpty()) {
            repeatStep(candidates.getFirst(), order, timeMillis);
        } else if (rerun != null || (!refuseCall(order) && startRerun(order))) {
            rerunStep(Objects.requireNonNull(rerun), order, timeMillis);
        }
    }

    /** The times of an original may fall, as after a failover. A call that keeps to its original repeats that. */
    private long computeTimeMillis(Order order) {
        Long originalTime = findOriginalTime();
        long timeMillis =
                Math.max(minTimeMillis, originalTime != null ? originalTime : pass.application.deriveTimeMillis(order));
        return hasShiftedTime || originalTime == null || getNextLink().originalIndex() != trace.steps.size()
                ? Math.max(timeMillis, lastTimeMillis)
                : timeMillis;
    }

    private @Nullable Long findOriginalTime() {
        StepTrace original = findOriginalStep();
        return original == null || original.order() == null ? null : original.timeMillis();
    }

    private CallTrace.Link getNextLink() {
        return trace.getLink(trace.steps.size());
    }

    private @Nullable StepTrace findOriginalStep() {
        return trace.original == null
                ? null
                : trace.original.findStep(getNextLink().originalIndex());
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
        // No record tells whether an original's step has read the time.
        if (candidate == trace.original
                ? step.order() != null && step.timeMillis() < minTimeMillis
                : step.readsTime() && step.timeMillis() != timeMillis) {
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
        if (!commitStep(step.actions(), order, timeMillis, step.readsTime(), step.sleepMillis())) {
            return;
        }
        setNextLink(source.getLink(trace.steps.size()), order, timeMillis);
        List<CallRun> callees = new ArrayList<>(step.callees().size());
        for (CallTrace callee : step.callees()) {
            callees.add(createCallee(new CallTrace(callee.original, callee.findTarget(), callee.findInput()), callee));
        }
        endStep(callees, trace.steps.size() == source.steps.size(), source.reply);
    }

    /**
     * Returns true if the callee's service is retired, and is not the caller's. A call with an original is refused only
     * if that was.
     */
    private boolean refuseCall(Order order) {
        if (trace.original == null
                && caller != null
                && caller.getKey().service().equals(getKey().service())) {
            return false;
        }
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

    /** A new call has the version of its first step, also if it repeats the steps before that at {@code order}. */
    private Application.@Nullable Code findCode(Order order) {
        Order firstOrder = trace.steps.isEmpty()
                ? order
                : Objects.requireNonNull(trace.steps.getFirst().order());
        return trace.original != null
                ? trace.original.code
                : pass.application.listVersions(createSite(), firstOrder).stream()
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
                rerun = new Rerun(
                        handler,
                        new Correspondence(trace.original, trace),
                        previous == null ? Map.of() : previous.groupCallees(),
                        trace.groupCallees());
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
        long sleepMillis = result.end() instanceof StepEnd.Sleep(long durationMillis) ? durationMillis : 0;
        if (!commitStep(result.actions(), order, timeMillis, result.readsTime(), sleepMillis)) {
            return;
        }
        switch (result.end()) {
            case Reply reply -> {
                pass.openHandlers.remove(running.handler);
                running.handler.close();
                endStep(List.of(), true, reply);
            }
            case StepEnd.Sleep _ -> {
                setNextLink(running.correspondence.matchSleep(sleepMillis), order, timeMillis);
                endStep(List.of(), false, null);
            }
            case StepEnd.Wait(List<StepEnd.OutgoingCall> calls) -> {
                Correspondence.Match match = running.correspondence.matchCalls(
                        calls.stream().map(StepEnd.OutgoingCall::target).toList());
                setNextLink(match.link(), order, timeMillis);
                List<CallRun> callees = new ArrayList<>(calls.size());
                for (int index = 0; index < calls.size(); index++) {
                    callees.add(createCallee(
                            running, calls.get(index), match.callees().get(index)));
                }
                endStep(callees, false, null);
            }
        }
    }

    /** {@code order} and {@code timeMillis} are those of the step that has just ended. */
    private void setNextLink(CallTrace.Link link, Order order, long timeMillis) {
        trace.setNextLink(link);
        if (link.newSleepMillis() != CallTrace.Link.NO_SLEEP) {
            minTimeMillis = link.newSleepMillis() == 0 ? minTimeMillis : timeMillis + link.newSleepMillis();
            wakeOrder = pass.computeWakeOrder(request, order, link.newSleepMillis());
        }
    }

    private CallRun createCallee(Rerun running, StepEnd.OutgoingCall call, @Nullable CallTrace original) {
        List<CallTrace> earlier = running.callees.computeIfAbsent(call.target(), _ -> new ArrayList<>());
        List<CallTrace> previousCalls = running.previousCallees.getOrDefault(call.target(), List.of());
        CallTrace replayed = earlier.size() < previousCalls.size() ? previousCalls.get(earlier.size()) : null;
        earlier.add(new CallTrace(original, call.target(), call.input()));
        return createCallee(earlier.getLast(), replayed != null && replayed.original == null ? replayed : null);
    }

    /** {@code replayed} is the corresponding call of the last replay if {@code callee} has no original. */
    private CallRun createCallee(CallTrace callee, @Nullable CallTrace replayed) {
        CallTrace original = callee.original;
        callee.isAbandoned = original != null && original.isAbandoned;
        trace.steps.getLast().callees().add(callee);
        CallRun run =
                new CallRun(pass, request, this, callee, original == null ? replayed : request.findReplay(original));
        run.minTimeMillis = minTimeMillis;
        return run;
    }

    /** Returns false if the call stops instead. */
    private boolean commitStep(
            List<Action> actions, Order order, long timeMillis, boolean readsTime, long sleepMillis) {
        if (!keepsPinnedWrites(actions, order)) {
            pass.stopRequest(request.request.id(), EnumSet.of(StopCause.PINNED_WRITE));
            return false;
        }
        Map<String, Value> readFields =
                actions.isEmpty() ? Map.of() : pass.commitStep(request.request, getKey(), order, actions);
        boolean hasOriginalTime = findOriginalTime() != null;
        hasShiftedTime |= getNextLink().originalIndex() != trace.steps.size() || (readsTime && !hasOriginalTime);
        lastTimeMillis = hasOriginalTime || readsTime ? timeMillis : lastTimeMillis;
        trace.steps.add(
                new StepTrace(order, timeMillis, readsTime, actions, readFields, new ArrayList<>(), sleepMillis));
        return true;
    }

    /**
     * Returns whether the writes to each pinned field are a subsequence of the original step's, at its timestamp. Of
     * two steps that correspond to one, the second is moved.
     */
    private boolean keepsPinnedWrites(List<Action> actions, Order order) {
        Map<String, Integer> nextIndexes = new HashMap<>();
        for (Action action : actions) {
            if (action instanceof Action.Write write && pass.isPinned(getKey(), write.field(), order)) {
                StepTrace original = findOriginalStep();
                if (original == null || !order.equals(original.order()) || !order.isAfter(predecessorOrder)) {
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
            } else if (!trace.isAbandoned) {
                caller.minTimeMillis = Math.max(caller.minTimeMillis, minTimeMillis);
                if (--caller.awaitedCalleeCount == 0) {
                    pass.pushCall(caller);
                }
            }
        } else if (awaitedCalleeCount == 0) {
            pass.pushCall(this);
        }
        callees.reversed().forEach(pass::pushCall);
    }
}
