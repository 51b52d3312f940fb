package dev.untaint.control.lineage;

import dev.untaint.protocol.environment.ReplicatedLog;

/** A view of {@code log} whose terms are greater by {@code termOffset}. */
record ShiftedTermLog(ReplicatedLog log, long termOffset) implements ReplicatedLog {
    @Override
    public void propose(long term, byte[] command) {
        log.propose(term - termOffset, command);
    }

    @Override
    public long getPendingBytes() {
        return log.getPendingBytes();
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
}
