package dev.untaint.oracle;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the members of all repairs densely, by epoch and then by id, and checks rules 1 and 2 as steps arrive.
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
    private final List<SortedIds> idsByRepair = new ArrayList<>();

    /** Element i is the number of members that the first i repairs have. */
    private final int[] firstMembers;

    private final int[] senders;
    private final boolean[] reportedMarked;
    private final boolean[] matched;
    private final boolean[] hasStep;

    Members(List<Repair> repairs, Violations violations) {
        this.repairs = repairs;
        this.violations = violations;
        int capacity =
                repairs.stream().mapToInt(repair -> repair.members().length).sum();
        firstMembers = new int[repairs.size() + 1];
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
        long[] ids = repair.members().clone();
        Arrays.sort(ids);
        int count = 0;
        for (long requestId : ids) {
            if ((count == 0 || ids[count - 1] != requestId) && find(requestId) == NONE) {
                ids[count++] = requestId;
            } else {
                report(Check.JUSTIFIED, epoch, "lists", requestId, "which is already listed");
            }
        }
        idsByRepair.add(new SortedIds(Arrays.copyOf(ids, count)));
        firstMembers[epoch] = firstMembers[epoch - 1] + count;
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
        return firstMembers[repairs.size()];
    }

    int getCount(int epoch) {
        return firstMembers[epoch] - firstMembers[epoch - 1];
    }

    int getRepairCount() {
        return repairs.size();
    }

    /** Returns the member index of a request, or {@link #NONE}. */
    int find(long requestId) {
        for (int index = 0; index < idsByRepair.size(); index++) {
            int rank = idsByRepair.get(index).findRank(requestId);
            if (rank >= 0) {
                return firstMembers[index] + rank;
            }
        }
        return NONE;
    }

    long getRequestId(int member) {
        int index = getRemovalEpoch(member) - 1;
        return idsByRepair.get(index).get(member - firstMembers[index]);
    }

    /** Returns the epoch of the repair that removed {@code member}, or {@link #NEVER} for {@link #NONE}. */
    int getRemovalEpoch(int member) {
        if (member == NONE) {
            return NEVER;
        }
        int epoch = 1;
        while (member >= firstMembers[epoch]) {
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
                        && repairs.get(getRemovalEpoch(member) - 1).selector().matchesId(getRequestId(member));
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
            String reason = "which member " + RequestIds.format(getRequestId(sender)) + " sent";
            report(Check.CLOSED_UNDER_SEND, epoch, "omits", childId, reason);
        }
    }

    /** Runs after the last step. */
    void checkMarkedFlags() {
        for (int member = 0; member < getCount(); member++) {
            if (reportedMarked[member] && !isMarked(member)) {
                String reason = "which its selector does not match";
                report(Check.MARKED, getRemovalEpoch(member), "marks", getRequestId(member), reason);
            }
        }
    }

    void checkAcknowledgement(long requestId, int recordedStepCount, int minStepCount, int responseEpoch) {
        if (recordedStepCount < minStepCount) {
            violations.add(
                    Check.ACKNOWLEDGEMENT,
                    RequestIds.format(requestId) + " has " + recordedStepCount + " steps, expected " + minStepCount);
        }
        int removalEpoch = getRemovalEpoch(find(requestId));
        if (responseEpoch >= removalEpoch) {
            violations.add(
                    Check.ACKNOWLEDGEMENT,
                    RequestIds.format(requestId) + " succeeded in epoch " + responseEpoch + ", but repair "
                            + removalEpoch + " removed it");
        }
    }

    /** Writes what the steps so far have shown about the members. */
    void writeFindings(DataOutput output) throws IOException {
        for (int member = 0, previous = 0; member < getCount(); member++) {
            if (hasStep[member] || senders[member] != NONE) {
                output.writeInt(member - previous);
                output.writeBoolean(hasStep[member]);
                output.writeBoolean(matched[member]);
                output.writeInt(senders[member]);
                previous = member;
            }
        }
        output.writeInt(NONE);
    }

    void mergeFindings(DataInput input) throws IOException {
        int member = 0;
        for (int distance = input.readInt(); distance != NONE; distance = input.readInt()) {
            member += distance;
            hasStep[member] |= input.readBoolean();
            matched[member] |= input.readBoolean();
            senders[member] = Math.max(senders[member], input.readInt());
        }
    }

    private void report(Check check, int epoch, String verb, long requestId, String reason) {
        violations.add(check, "repair " + epoch + " " + verb + " " + RequestIds.format(requestId) + ", " + reason);
    }
}
