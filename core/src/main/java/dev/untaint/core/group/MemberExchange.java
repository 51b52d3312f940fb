package dev.untaint.core.group;

import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.repair.MemberBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Sends the members that one run's tracer finds to the other groups' leaders, and receives theirs, each in order. */
final class MemberExchange {
    private static final int WINDOW_BATCHES = 32;

    private final GroupTerm term;
    private final Stamp runId;
    private final List<ControlMessage.Leader> leaders;
    private final List<MemberBatch> found = new ArrayList<>();
    private final SendWindow[] windows;
    private final long[] batchCounts;
    private final BitSet started = new BitSet();

    MemberExchange(GroupTerm term, Stamp runId, List<ControlMessage.Leader> leaders) {
        this.term = term;
        this.runId = runId;
        this.leaders = leaders;
        batchCounts = new long[leaders.size()];
        windows = new SendWindow[leaders.size()];
        for (int group = 0; group < windows.length; group++) {
            windows[group] = new SendWindow(WINDOW_BATCHES);
            if (group != term.node.getGroup()) {
                // A peer that started first has sent batches in vain. This makes it resend them at once.
                term.node.send(leaders.get(group).nodeId(), new ControlMessage.MembersAck(runId, 0));
            }
        }
    }

    long[] getBatchCounts() {
        return batchCounts.clone();
    }

    void addFound(List<MemberBatch> batches) {
        found.addAll(batches);
        batchCounts[term.node.getGroup()] = found.size();
    }

    /** Returns whether {@code message} is the next batch of {@code group}. */
    boolean accept(int group, ControlMessage.Members message) {
        boolean next = message.index() == batchCounts[group];
        if (next) {
            batchCounts[group]++;
        }
        term.node.send(leaders.get(group).nodeId(), new ControlMessage.MembersAck(runId, batchCounts[group]));
        return next;
    }

    void onAck(int group, ControlMessage.MembersAck ack) {
        if (ack.batchCount() == 0 && !started.get(group)) {
            windows[group].rewind();
        }
        started.set(group);
        windows[group].acknowledge(ack.batchCount(), term.node.getMonotonicMillis());
        sendBatches(group);
    }

    void sendBatches() {
        for (int group = 0; group < windows.length; group++) {
            if (group != term.node.getGroup()) {
                sendBatches(group);
            }
        }
    }

    private void sendBatches(int group) {
        windows[group].sendItems(
                found.size(),
                term.node.getMonotonicMillis(),
                index -> term.node.send(
                        leaders.get(group).nodeId(), new ControlMessage.Members(runId, index, found.get((int) index))));
    }
}
