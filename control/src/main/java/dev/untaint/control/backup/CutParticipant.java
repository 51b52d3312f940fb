package dev.untaint.control.backup;

import dev.untaint.model.id.Stamp;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.CutPhase;
import dev.untaint.protocol.message.ControlMessage.CutRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One log's part in a {@link Cut}. It runs on the owner thread, and keeps nothing across a term.
 *
 * <p>During a hold, the leader proposes nothing. It confirms a release only if the hold has lasted until then, and a
 * command that it proposes afterwards is committed in the same term. That command directly follows the hold's index
 * and the delayed proposals, so no leader has committed anything beyond that index before the release.
 */
public final class CutParticipant {
    /** The state machine of the log. */
    public interface Machine {
        /** Returns whether this replica leads, and its log is neither suspected of a loss nor resuming after one. */
        boolean isServing();

        /** Proposes a command, and calls back with whether it was committed in the current term. */
        void confirmLeadership(Consumer<Boolean> callback);
    }

    private static final class Hold {
        final int driverNodeId;
        final Stamp cutId;
        long index = -1;

        Hold(int driverNodeId, Stamp cutId) {
            this.driverNodeId = driverNodeId;
            this.cutId = cutId;
        }
    }

    private final LogNodeContext node;
    private final int logId;
    private final ProposalGate gate;
    private final Machine machine;
    private long term;
    private Stamp lastHeldCutId = Stamp.ZERO;
    private @Nullable Hold hold;

    public CutParticipant(LogNodeContext node, int logId, ReplicatedLog log, Machine machine) {
        this.node = node;
        this.logId = logId;
        this.gate = new ProposalGate(log);
        this.machine = machine;
    }

    /** Returns the log through which the state machine must make all of its proposals. */
    public ReplicatedLog getGatedLog() {
        return gate;
    }

    public void onLeadershipGained(long newTerm) {
        term = newTerm;
    }

    public void onLeadershipLost() {
        endHold();
    }

    /** Call it after each entry. */
    public void onApplied() {
        if (hold != null && hold.index < 0) {
            // The log counts the entry as applied only after the state machine has returned.
            node.environment().clock().schedule(0, this::replyIfDrained);
        }
    }

    public void onRequest(int senderNodeId, CutRequest request) {
        if (!machine.isServing()) {
            return;
        }
        switch (request.phase()) {
            case PROBE -> replyAfterCommit(senderNodeId, request);
            case HOLD -> startHold(senderNodeId, request);
            case RELEASE -> {
                if (hold != null && hold.cutId.equals(request.cutId()) && hold.index == request.index()) {
                    endHold();
                    replyAfterCommit(senderNodeId, request);
                }
            }
        }
    }

    private void startHold(int driverNodeId, CutRequest request) {
        if (hold != null || !request.cutId().isAfter(lastHeldCutId)) {
            return;
        }
        lastHeldCutId = request.cutId();
        hold = new Hold(driverNodeId, request.cutId());
        gate.close();
        node.environment().clock().schedule(request.timeoutMillis(), () -> {
            if (hold != null && hold.cutId.equals(request.cutId())) {
                endHold();
            }
        });
        replyIfDrained();
    }

    private void replyIfDrained() {
        if (hold != null && hold.index < 0 && gate.isDrained()) {
            hold.index = gate.getAppliedIndex();
            sendReply(hold.driverNodeId, hold.cutId, CutPhase.HOLD, hold.index);
        }
    }

    private void endHold() {
        hold = null;
        gate.open();
    }

    private void replyAfterCommit(int driverNodeId, CutRequest request) {
        machine.confirmLeadership(committed -> {
            if (committed) {
                sendReply(driverNodeId, request.cutId(), request.phase(), request.index());
            }
        });
    }

    private void sendReply(int driverNodeId, Stamp cutId, CutPhase phase, long index) {
        node.send(driverNodeId, new ControlMessage.CutReply(cutId, phase, logId, term, index));
    }
}
