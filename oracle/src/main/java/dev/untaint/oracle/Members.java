package dev.untaint.oracle;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the members of all repairs densely, in epoch order, and checks rules 1 and 2 as steps arrive.
 *
 * <p>{@link #checkStep} may run on several threads: they only store the same value into an array element, and the
 * elements are read after those threads have finished.
 */
final class Members {
    static final int NONE = -1;
    /** The removal epoch of a request that is in no closure. */
    static final int NEVER = Integer.MAX_VALUE;

    private final List<Repair> repairs;
    private final Violations violations;
    private final Long2IntOpenHashMap indexes;
    private final long[] requestIds;

    /** Element i is the number of members that repairs 1 to i + 1 have. */
    private final int[] epochEndIndexes;

    private final int[] senders;
    private final boolean[] reportedMarked;
    private final boolean[] matched;
    private final boolean[] hasStep;

    Members(List<Repair> repairs, Violations violations) {
        this.repairs = repairs;
        this.violations = violations;
        int capacity =
                repairs.stream().mapToInt(repair -> repair.members().length).sum();
        indexes = new Long2IntOpenHashMap(capacity);
        indexes.defaultReturnValue(NONE);
        requestIds = new long[capacity];
        epochEndIndexes = new int[repairs.size()];
        senders = new int[capacity];
        Arrays.fill(senders, NONE);
        reportedMarked = new boolean[capacity];
        matched = new boolean[capacity];
        hasStep = new boolean[capacity];
        for (int epoch = 1; epoch <= repairs.size(); epoch++) {
            addRepair(epoch, repairs.get(epoch - 1));
        }
    }

    private void addRepair(int epoch, Repair repair) {
        for (long requestId : repair.members()) {
            int member = indexes.size();
            if (indexes.putIfAbsent(requestId, member) == NONE) {
                requestIds[member] = requestId;
            } else {
                report(Check.JUSTIFIED, epoch, "lists", requestId, "which is already listed");
            }
        }
        epochEndIndexes[epoch - 1] = getCount();
        for (long requestId : repair.marked()) {
            int member = find(requestId);
            if (getRemovalEpoch(member) == epoch) {
                reportedMarked[member] = true;
            } else {
                report(Check.MARKED, epoch, "marks", requestId, "which is not one of its members");
            }
        }
    }

    int getCount() {
        return indexes.size();
    }

    int getRepairCount() {
        return repairs.size();
    }

    /** Returns the member index of a request, or {@link #NONE}. */
    int find(long requestId) {
        return indexes.get(requestId);
    }

    long getRequestId(int member) {
        return requestIds[member];
    }

    /** Returns the epoch of the repair that removed {@code member}, or {@link #NEVER} for {@link #NONE}. */
    int getRemovalEpoch(int member) {
        if (member == NONE) {
            return NEVER;
        }
        int epoch = 1;
        while (member >= epochEndIndexes[epoch - 1]) {
            epoch++;
        }
        return epoch;
    }

    /** Returns the member of the same repair that sent {@code member}, or {@link #NONE}. */
    int getSender(int member) {
        return senders[member];
    }

    /** A request without a step changed nothing, so the report is accepted if its id does not contradict it. */
    boolean isMarked(int member) {
        return hasStep[member]
                ? matched[member]
                : reportedMarked[member]
                        && repairs.get(getRemovalEpoch(member) - 1).selector().matchesId(requestIds[member]);
    }

    /** Returns the member index of the step's request, or {@link #NONE}. */
    int checkStep(Step step) {
        int member = find(step.requestId());
        int removalEpoch = getRemovalEpoch(member);
        // Testing first keeps the threads from invalidating each other's cache lines.
        if (member != NONE && !hasStep[member]) {
            hasStep[member] = true;
        }
        for (int epoch = 1; epoch <= Math.min(removalEpoch, repairs.size()); epoch++) {
            if (!repairs.get(epoch - 1).selector().matches(step.requestId(), step.principal(), step.traceId())) {
                continue;
            }
            if (epoch < removalEpoch) {
                report(Check.MARKED, epoch, "omits", step.requestId(), "which its selector matches");
                continue;
            }
            matched[member] = true;
            if (!reportedMarked[member] && step.parentRequestId() == RequestIds.NONE) {
                report(Check.MARKED, epoch, "does not mark", step.requestId(), "which its selector matches");
            }
        }
        if (step.parentRequestId() != RequestIds.NONE) {
            checkChild(find(step.parentRequestId()), step.requestId());
        }
        for (Op op : step.ops()) {
            if (op instanceof Op.Send send) {
                checkChild(member, send.requestId());
            }
        }
        return member;
    }

    private void checkChild(int sender, long childId) {
        if (sender == NONE) {
            return;
        }
        int child = find(childId);
        int epoch = getRemovalEpoch(sender);
        if (getRemovalEpoch(child) == epoch) {
            senders[child] = sender;
        } else if (getRemovalEpoch(child) > epoch) {
            String reason = "which member " + RequestIds.format(requestIds[sender]) + " sent";
            report(Check.CLOSED_UNDER_SEND, epoch, "omits", childId, reason);
        }
    }

    /** Runs after the last step. */
    void checkMarkedFlags() {
        for (int member = 0; member < getCount(); member++) {
            if (reportedMarked[member] && !isMarked(member)) {
                String reason = "which its selector does not match";
                report(Check.MARKED, getRemovalEpoch(member), "marks", requestIds[member], reason);
            }
        }
    }

    private void report(Check check, int epoch, String verb, long requestId, String reason) {
        violations.add(check, "repair " + epoch + " " + verb + " " + RequestIds.format(requestId) + ", " + reason);
    }
}
