package dev.untaint.oracle.replay;

import dev.untaint.oracle.Step;
import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the calls of one request share during a pass. */
final class RequestRun {
    final Request request;
    /** Null for a new child. */
    final @Nullable CallTrace original;
    /** Null if the last corrected history has the original, or lacks the request. */
    final @Nullable CallTrace previous;

    boolean differsFromOriginal;

    /** Orders requests at one timestamp: 0 with an original, and else the number of the new child. */
    int tieIndex;

    private final Pass pass;
    private final Map<CallTrace, CallTrace> replaysByOriginal;
    private @Nullable EnumSet<StopCause> stopCauses;
    private @Nullable Target rootTarget;

    RequestRun(Pass pass, Request request, @Nullable CallTrace original, @Nullable CallTrace previous) {
        this.pass = pass;
        this.request = request;
        this.original = original;
        this.previous = previous;
        rootTarget = original == null ? null : original.target;
        replaysByOriginal = previous == null ? Map.of() : new HashMap<>();
        if (previous != null) {
            previous.listTree().forEach(call -> replaysByOriginal.put(call.original, call));
        }
    }

    /** A null {@code target} or {@code input} stands for the original's. */
    CallRun createRoot(@Nullable Target target, Value.@Nullable Bytes input) {
        CallTrace root = new CallTrace(original, target, input);
        rootTarget = root.findTarget();
        return new CallRun(pass, this, null, root, previous);
    }

    /** Returns whether the calls and sends to one service and handler lose a key in {@code root}, and gain another. */
    boolean isMovedBy(CallTrace root) {
        CallTrace earlier = previous != null ? previous : original;
        if (earlier == null || (previous == null && !differsFromOriginal)) {
            return false;
        }
        List<Target> before = earlier.listTargets();
        List<Target> after = root.listTargets();
        return !before.equals(after)
                && !Collections.disjoint(
                        listHandlersOfOtherKeys(before, after), listHandlersOfOtherKeys(after, before));
    }

    private static Set<List<String>> listHandlersOfOtherKeys(List<Target> targets, List<Target> others) {
        Set<Target> excluded = new HashSet<>(others);
        return targets.stream()
                .filter(target -> !excluded.contains(target))
                .map(target -> List.of(target.key().service(), target.handler()))
                .collect(Collectors.toSet());
    }

    boolean wasReplayed() {
        return previous != null;
    }

    @Nullable CallTrace findReplay(CallTrace originalCall) {
        return replaysByOriginal.get(originalCall);
    }

    /** Returns a new set with the causes that stop each of its calls at a difference. */
    Set<StopCause> listStopCauses() {
        if (stopCauses == null) {
            stopCauses = computeStopCauses();
        }
        return EnumSet.copyOf(stopCauses);
    }

    private EnumSet<StopCause> computeStopCauses() {
        if (!pass.isReplay()) {
            return EnumSet.of(StopCause.TAINTED);
        }
        EnumSet<StopCause> causes = EnumSet.noneOf(StopCause.class);
        if (rootTarget != null && !pass.application.isReplayable(rootTarget)) {
            causes.add(StopCause.NOT_REPLAYABLE);
        }
        if (original == null) {
            return causes;
        } else if (original.reply == null) {
            causes.add(StopCause.UNFINISHED);
        } else if (original.reply.status() != Reply.Status.OK
                && (!request.isChild() || request.principal().equals(Step.RECONCILER_PRINCIPAL))) {
            causes.add(StopCause.FAILED);
        }
        for (CallTrace call : original.listTree()) {
            if (call.reply != null && call.reply.status() == Reply.Status.INTERRUPTED) {
                causes.add(StopCause.INTERRUPTED);
            }
            if (call.isIncomplete) {
                causes.add(StopCause.NOT_REPRODUCIBLE);
            }
        }
        if (original.target != null
                && pass.application
                        .listVersions(
                                CallSite.create(request, null, original, 0), findStartOrder(original, Order.FIRST))
                        .isEmpty()) {
            causes.add(StopCause.NOT_REPRODUCIBLE);
        }
        if (causes.isEmpty()
                && reproduceOriginal(request, original, pass.application, pass.state).stream()
                        .anyMatch(call -> !call.hasRecord)) {
            // A crash has lost the only record of that call.
            causes.add(StopCause.NOT_REPRODUCIBLE);
        }
        return causes;
    }

    /** Finds the version that reproduces each call of a complete original, and returns the calls that have none. */
    static List<CallTrace> reproduceOriginal(Request request, CallTrace root, Application application, State state) {
        List<CallTrace> unreproducedCalls = new ArrayList<>();
        Map<CallTrace, CallSite> sites = new HashMap<>();
        sites.put(root, CallSite.create(request, null, root, 0));
        Map<CallTrace, Order> predecessors = new HashMap<>();
        for (CallTrace call : root.listTree()) {
            CallSite site = sites.get(call);
            if (site == null) {
                continue; // It has no record, and no version reproduces its caller.
            }
            call.isRefused = call != root && !call.hasRecord && call.reply != null && application.isRefusal(call.reply);
            if (call.isRefused) {
                continue;
            }
            Order startOrder = findStartOrder(call, predecessors.getOrDefault(call, Order.FIRST));
            Order order = startOrder;
            for (StepTrace step : call.steps) {
                order = step.order() != null && step.order().isAfter(order) ? step.order() : order;
                for (CallTrace callee : step.callees()) {
                    predecessors.put(callee, order);
                }
            }
            call.code = findVersion(call, site, application.listVersions(site, startOrder), state);
            if (call.code == null) {
                unreproducedCalls.add(call);
            }
            call.groupCallees().forEach((target, callees) -> {
                for (int index = 0; target != null && index < callees.size(); index++) {
                    sites.put(callees.get(index), CallSite.create(request, site, callees.get(index), index));
                }
            });
        }
        return unreproducedCalls;
    }

    private static Order findStartOrder(CallTrace call, Order predecessor) {
        return call.steps.stream()
                .flatMap(step -> Stream.ofNullable(step.order()))
                .findFirst()
                .orElse(predecessor);
    }

    private static Application.@Nullable Code findVersion(
            CallTrace call, CallSite site, List<Application.Code> versions, State state) {
        for (Application.Code version : versions) {
            try (HandlerRun handler = new HandlerRun(version.application(), state, site, call)) {
                if (handler.reproduceSteps(call)) {
                    return version;
                }
            }
        }
        return null;
    }
}
