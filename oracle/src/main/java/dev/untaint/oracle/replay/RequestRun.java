package dev.untaint.oracle.replay;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the calls of one request share during a pass. */
final class RequestRun {
    final Request request;
    final CallTrace original;
    /** Null if the last corrected history has the original, or lacks the request. */
    final @Nullable CallTrace previous;

    boolean differsFromOriginal;

    private final Pass pass;
    private final Map<CallTrace, CallTrace> replaysByOriginal;
    private @Nullable EnumSet<StopCause> stopCauses;

    RequestRun(Pass pass, Request request, CallTrace original, @Nullable CallTrace previous) {
        this.pass = pass;
        this.request = request;
        this.original = original;
        this.previous = previous;
        replaysByOriginal = previous == null ? Map.of() : new HashMap<>();
        if (previous != null) {
            previous.listTree().forEach(call -> replaysByOriginal.put(call.original, call));
        }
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
        if (original.target != null && !pass.application.isReplayable(original.target)) {
            causes.add(StopCause.NOT_REPLAYABLE);
        }
        if (original.reply == null) {
            causes.add(StopCause.UNFINISHED);
        } else if (original.reply.status() != Reply.Status.OK && !request.isChild()) {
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
        if (causes.isEmpty() && !reproduceOriginal(request, original, pass.application, pass.state)) {
            causes.add(StopCause.NOT_REPRODUCIBLE);
        }
        return causes;
    }

    /** Runs each call of a complete original on what it observed, and returns whether all do the same again. */
    static boolean reproduceOriginal(Request request, CallTrace root, Application application, State state) {
        Map<CallTrace, CallSite> sites = new HashMap<>();
        sites.put(root, new CallSite(request, null, Objects.requireNonNull(root.target), 0, root.path));
        for (CallTrace call : root.listTree()) {
            CallSite site = Objects.requireNonNull(sites.get(call));
            try (HandlerRun handler = new HandlerRun(application, state, site, call)) {
                if (!handler.reproduceSteps(call)) {
                    return false;
                }
            }
            call.groupCallees().forEach((target, callees) -> {
                for (int index = 0; index < callees.size(); index++) {
                    sites.put(callees.get(index), new CallSite(request, site, target, index, callees.get(index).path));
                }
            });
        }
        return true;
    }
}
