package dev.untaint.control.backup;

import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.protocol.environment.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;

/** A view of a log that can delay all proposals, and keeps their order. It runs on the owner thread. */
final class ProposalGate implements ReplicatedLog {
    private record Proposal(long term, byte[] command) {}

    private final ReplicatedLog log;
    private final List<Proposal> delayed = new ArrayList<>();
    private long delayedBytes;
    private boolean closed;

    ProposalGate(ReplicatedLog log) {
        this.log = log;
    }

    void close() {
        closed = true;
    }

    /** Forwards the delayed proposals. The log drops those of a term that has ended. */
    void open() {
        closed = false;
        delayed.forEach(proposal -> log.propose(proposal.term, proposal.command));
        delayed.clear();
        delayedBytes = 0;
    }

    /** Returns whether every forwarded proposal has been applied. */
    boolean isDrained() {
        return log.getPendingBytes() == 0;
    }

    @Override
    public void propose(long term, byte[] command) {
        if (closed) {
            delayed.add(new Proposal(term, command));
            delayedBytes += command.length;
        } else {
            log.propose(term, command);
        }
    }

    @Override
    public long getPendingBytes() {
        return log.getPendingBytes() + delayedBytes;
    }

    @Override
    public long getAppliedIndex() {
        return log.getAppliedIndex();
    }

    @Override
    public long getCommandAgeMillis() {
        return log.getCommandAgeMillis();
    }

    @Override
    public int getLeaderReplica() {
        return log.getLeaderReplica();
    }

    @Override
    public String getError() {
        return log.getError();
    }

    @Override
    public void reportCorruption(String reason) {
        log.reportCorruption(reason);
    }

    @Override
    public LossAcceptance getLossAcceptance() {
        return log.getLossAcceptance();
    }

    @Override
    public boolean hasBeenCurrent() {
        return log.hasBeenCurrent();
    }
}
