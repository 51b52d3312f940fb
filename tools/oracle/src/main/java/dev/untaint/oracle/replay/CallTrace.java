package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One execution of a call, with its callees: the original, or that of a pass. */
final class CallTrace {
    /**
     * How a step relates to the original.
     *
     * @param originalIndex of the corresponding step
     * @param newSleepMillis the duration of the sleep before it, if none corresponds to that
     */
    record Link(int originalIndex, long newSleepMillis) {
        static final int NO_STEP = -1;
        static final long NO_SLEEP = -1;
    }

    /** The corresponding call of the original, which may be this one. */
    final @Nullable CallTrace original;
    /** The call path of {@link #original}. */
    final @Nullable String path;

    final List<StepTrace> steps = new ArrayList<>(2);

    /** By index, for each step that does not correspond to the original's step of that index. */
    private Map<Integer, Link> links = Map.of();

    /** For the root call of an original, the order of its last record. */
    Order lastOrder = Order.FIRST;
    /** Null, like the input, for an original without a record until its caller has been reproduced. */
    @Nullable Target target;

    Value.@Nullable Bytes input;

    @Nullable Reply reply;
    /** The original's caller went on without its reply. */
    boolean isAbandoned;
    /** The records lack a part of this original. */
    boolean isIncomplete;

    boolean hasRecord;

    @Nullable Long randomSeed;
    /** The version that reproduces this original in the current repair, or null if none does. */
    Application.@Nullable Code code;

    /** Its service was retired. */
    boolean isRefused;

    /** Creates an original. */
    CallTrace(String path) {
        this.original = this;
        this.path = path;
    }

    CallTrace(@Nullable CallTrace original, @Nullable Target target, Value.@Nullable Bytes input) {
        this.original = original;
        this.path = original == null ? null : original.path;
        this.target = target;
        this.input = input;
    }

    @Nullable Target findTarget() {
        return target != null || original == null ? target : original.target;
    }

    Value.@Nullable Bytes findInput() {
        return input != null || original == null ? input : original.input;
    }

    @Nullable StepTrace findStep(int index) {
        return index >= 0 && index < steps.size() ? steps.get(index) : null;
    }

    Link getLink(int index) {
        Link link = links.get(index);
        return link != null ? link : new Link(index, Link.NO_SLEEP);
    }

    /** Sets the link of the step that runs next. */
    void setNextLink(Link link) {
        if (!link.equals(getLink(steps.size()))) {
            links = links.isEmpty() ? new HashMap<>() : links;
            links.put(steps.size(), link);
        }
    }

    /** The result may be a step's own list. */
    List<CallTrace> listCallees() {
        List<CallTrace> callees = List.of();
        for (StepTrace step : steps) {
            if (callees.isEmpty()) {
                callees = step.callees();
            } else if (!step.callees().isEmpty()) {
                callees = new ArrayList<>(callees);
                callees.addAll(step.callees());
            }
        }
        return callees;
    }

    /** Returns this call and all below it. */
    List<CallTrace> listTree() {
        List<CallTrace> calls = new ArrayList<>(List.of(this));
        for (int index = 0; index < calls.size(); index++) {
            calls.addAll(calls.get(index).listCallees());
        }
        return calls;
    }

    /** Returns the nth call to each target, at index n. */
    Map<Target, List<CallTrace>> groupCallees() {
        Map<Target, List<CallTrace>> callees = new HashMap<>();
        for (CallTrace callee : listCallees()) {
            callees.computeIfAbsent(callee.findTarget(), _ -> new ArrayList<>(1))
                    .add(callee);
        }
        return callees;
    }

    /** Returns the number of this call's earlier calls to the target of {@code callee}. */
    int countOccurrences(CallTrace callee) {
        int count = 0;
        for (CallTrace other : listCallees()) {
            if (other == callee) {
                break;
            }
            count += Objects.equals(other.findTarget(), callee.findTarget()) ? 1 : 0;
        }
        return count;
    }

    /** Returns the targets of all calls and sends below this call. */
    List<Target> listTargets() {
        List<Target> targets = new ArrayList<>();
        for (CallTrace call : listTree()) {
            Target callTarget = call.findTarget();
            if (call != this && callTarget != null) {
                targets.add(callTarget);
            }
            for (StepTrace step : call.steps) {
                for (Action action : step.actions()) {
                    if (action instanceof Action.Send send) {
                        targets.add(send.target());
                    }
                }
            }
        }
        return targets;
    }
}
