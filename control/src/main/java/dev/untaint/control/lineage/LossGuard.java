package dev.untaint.control.lineage;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.lineage.HistoryMark;
import dev.untaint.model.lineage.LogReceipt;
import dev.untaint.model.lineage.LossAcceptance;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReconcileLoop;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.message.ControlMessage.LineageEnvelope;
import dev.untaint.protocol.message.LineageMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides, for one term, whether the leader of a log may act. It runs on the owner thread.
 *
 * <p>The metadata group and each log group are <b>witnesses</b> of each other: each keeps a receipt of the other's log,
 * and keeps asking whether that log still contains it. A log that does not, stops. It does so by a command, which a
 * deposed leader, whose state is merely old, cannot commit.
 *
 * <p>Log group 0 and the metadata group share their disks, and so lose data together. The metadata group therefore
 * confirms group 0 only after the other groups have confirmed it, and stops group 0 when it stops.
 */
public final class LossGuard {
    private static final long CHECK_INTERVAL_MILLIS = 200;

    /** After this long without a message from a witness's leader, checks go to all of its replicas. */
    private static final long LEADER_TIMEOUT_MILLIS = 600;

    /** A new leader waits this long for its witnesses, so that one that is down stops nothing. */
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 2_000;

    /** After a restart, the wait for a group of the cluster file that the layout lacks. It may never have started. */
    private static final long UNLISTED_GROUP_TIMEOUT_MILLIS = 10_000;

    /** After the witnesses have confirmed a restarted log, each running shard reports its receipt within this time. */
    private static final long RECEIPT_TIMEOUT_MILLIS = 5_000;

    /** A log group's position changes with every write, so the metadata group saves it only this often. */
    private static final long GROUP_RECEIPT_INTERVAL_MILLIS = 1_000;

    /** The state machine of the log. */
    public interface Machine {
        byte[] encodeCommand(LineageCommand command);

        List<Integer> listWitnessLogIds();

        /** Starts the leader role, which proposes to {@code log} in {@code term}. It has no unapplied proposals. */
        void startLeader(ReplicatedLog log, long term);

        /** Ends the leader role, if it has started. */
        void stopLeader();
    }

    private static final class Witness {
        private LogReceipt receipt;
        private int leaderNodeId = -1;
        private long lastMessageMillis;
        /** The term of the witness's leader that has confirmed the receipt. */
        private long verifiedTerm;
        /** This log has confirmed the witness's receipt in this term. */
        private boolean hasChecked;

        Witness(LogReceipt receipt) {
            this.receipt = receipt;
        }
    }

    private final LogNodeContext node;
    private final LineageState state;
    private final ReplicatedLog log;
    private final long term;
    private final Machine machine;
    private final ReconcileLoop loop;
    private final long startMillis;

    /** The groups of the cluster file, for the metadata group. Its lost entries may have added any of them. */
    private final List<Integer> fileLogIds;

    private final Map<Integer, Witness> witnesses = new TreeMap<>();
    private long nextCheckMillis = Long.MIN_VALUE;
    private long nextSaveMillis = Long.MIN_VALUE;
    private long receiptDeadlineMillis = Long.MAX_VALUE;

    /** The replicas may all have restarted on old disks, so the witnesses have no timeout. */
    private boolean unchecked;

    private boolean branchProposed;
    private boolean savingReceipts;
    /** A command that stops or resumes the log is proposed, and not yet applied. */
    private boolean changingState;

    public LossGuard(LogNodeContext node, LineageState state, ReplicatedLog log, long term, Machine machine) {
        this.node = node;
        this.state = state;
        this.log = log;
        this.term = term;
        this.machine = machine;
        startMillis = node.getMonotonicMillis();
        // An earlier leader since the restart has logged whether it was unchecked itself.
        unchecked = state.isUnchecked() || !log.hasBeenCurrent();
        fileLogIds = IntStream.range(
                        0,
                        state.getLogId() == LogIds.METADATA
                                ? node.fileGroupCount().getAsInt()
                                : 0)
                .boxed()
                .toList();
        loop = new ReconcileLoop(node.environment().clock(), this::reconcile);
    }

    /** Starts the leader role, unless the log has stopped. Call it once. */
    public void start() {
        if (unchecked) {
            propose(new LineageCommand.SetUnchecked(true));
        }
        proposeAcceptance();
        startLeaderUnlessStopped();
    }

    public void stop() {
        loop.stop();
        machine.stopLeader();
    }

    /** Call it after the state has applied {@code command}. */
    public void onApplied(LineageCommand command) {
        switch (command) {
            case LineageCommand.StartBranch _, LineageCommand.SetUnchecked _ -> {}
            case LineageCommand.SaveReceipts _ -> savingReceipts = false;
            case LineageCommand.Stop _, LineageCommand.AcceptLoss _ -> {
                changingState = false;
                startLeaderUnlessStopped();
            }
        }
    }

    public void reportLoss(String evidence) {
        if (isRunning()) {
            changeState(new LineageCommand.Stop(evidence));
        }
    }

    /** Returns whether {@code witnessTerm} is that of a leader whose log has all that this log has seen of it. */
    public boolean isVerified(int witnessLogId, long witnessTerm) {
        return getWitness(witnessLogId).verifiedTerm == witnessTerm;
    }

    /**
     * Returns whether every witness has checked this log in this term, or has timed out. A log that has never heard
     * from a witness may be empty because it has lost everything, so it waits without a timeout.
     */
    public boolean isConfirmed() {
        return listAwaitedLogIds().isEmpty();
    }

    /** Returns whether the witness's leader sends checks, which it does not while its log has stopped. */
    public boolean isWitnessRunning(int logId) {
        Witness witness = witnesses.get(logId);
        return witness != null && hasLiveLeader(witness);
    }

    /** Returns the witnesses that {@link #isConfirmed} waits for. */
    public List<Integer> listAwaitedLogIds() {
        Stream<Integer> awaited = machine.listWitnessLogIds().stream().filter(logId -> !isConfirmedBy(logId));
        if (unchecked && node.getMonotonicMillis() - startMillis < UNLISTED_GROUP_TIMEOUT_MILLIS) {
            awaited = Stream.concat(awaited, fileLogIds.stream().filter(logId -> !getWitness(logId).hasChecked));
        }
        return awaited.distinct().toList();
    }

    /** Returns whether the log has restarted, and a witness that it has known before has yet to check it. */
    public boolean isAwaitingKnownWitness() {
        return unchecked
                && listAwaitedLogIds().stream()
                        .anyMatch(logId -> !state.getSavedReceipt(logId).mark().equals(HistoryMark.EMPTY));
    }

    /** Returns whether the replicas have restarted so recently that a running shard may have yet to report a loss. */
    public boolean isAwaitingReceipts() {
        return unchecked;
    }

    /** Ends the wait for the shards' receipts, unless a witness has yet to check this log. */
    public void stopAwaitingReceipts() {
        if (unchecked && isConfirmed()) {
            unchecked = false;
            propose(new LineageCommand.SetUnchecked(false));
        }
    }

    private boolean isConfirmedBy(int logId) {
        Witness witness = getWitness(logId);
        return witness.hasChecked
                || (!unchecked
                        && node.getMonotonicMillis() - startMillis >= CONFIRMATION_TIMEOUT_MILLIS
                        && !witness.receipt.mark().equals(HistoryMark.EMPTY));
    }

    private boolean mayConfirm(int logId) {
        return logId != NodeIds.METADATA_GROUP || listAwaitedLogIds().stream().allMatch(other -> other == logId);
    }

    /** Takes the checks and their confirmations, and ignores other messages. */
    public void onMessage(int senderNodeId, LineageEnvelope envelope) {
        if (!isRunning()) {
            return;
        }
        int logId = envelope.senderLogId();
        Witness witness = getWitness(logId);
        boolean isNewLeader = !hasLiveLeader(witness) || witness.leaderNodeId != senderNodeId;
        witness.leaderNodeId = senderNodeId;
        witness.lastMessageMillis = node.getMonotonicMillis();
        if (envelope.body() instanceof LineageMessage.CheckMark(HistoryMark mark)) {
            if (state.hasLost(mark)) {
                reportLoss(LogIds.getName(logId) + " has seen entries that " + LogIds.getName(state.getLogId())
                        + " lacks");
                return;
            } else if (!mayConfirm(logId)) {
                return;
            }
            send(logId, new LineageMessage.MarkConfirmed(mark, getLeaderTerm(), state.createReceipt()));
            if (isNewLeader || !witness.hasChecked) {
                send(logId, new LineageMessage.CheckMark(witness.receipt.mark()));
            }
            boolean couldConfirm = mayConfirm(NodeIds.METADATA_GROUP);
            witness.hasChecked = true;
            if (!couldConfirm && mayConfirm(NodeIds.METADATA_GROUP)) {
                nextCheckMillis = Long.MIN_VALUE;
                loop.requestRun();
            }
        } else if (envelope.body() instanceof LineageMessage.MarkConfirmed confirmed
                && confirmed.mark().equals(witness.receipt.mark())) {
            witness.receipt = confirmed.receipt();
            witness.verifiedTerm = confirmed.term();
            saveReceipts();
        } else if (envelope.body() instanceof LineageMessage.MetadataStopped(LogReceipt receipt, String evidence)) {
            long knownOriginMillis = witness.receipt.mark().originMillis();
            if (!state.getAcceptance().isAfter(receipt.acceptance())
                    && (knownOriginMillis == 0
                            || knownOriginMillis == receipt.mark().originMillis())) {
                reportLoss(evidence);
            }
        }
    }

    /** Sends {@code message} to the leader of the log {@code logId}. */
    public void send(int logId, LineageMessage message) {
        var envelope = new LineageEnvelope(state.getLogId(), logId, message);
        Witness witness = getWitness(logId);
        if (hasLiveLeader(witness)) {
            node.send(witness.leaderNodeId, envelope);
        } else {
            node.sendToReplicas(LogIds.getGroup(logId), envelope);
        }
    }

    private void reconcile() {
        proposeAcceptance();
        if (state.isStopped() && state.getLogId() == LogIds.METADATA) {
            send(
                    NodeIds.METADATA_GROUP,
                    new LineageMessage.MetadataStopped(state.createReceipt(), state.getLossEvidence()));
        }
        if (!isRunning()) {
            return;
        }
        if (unchecked && isConfirmed()) {
            long now = node.getMonotonicMillis();
            receiptDeadlineMillis = Math.min(receiptDeadlineMillis, now + RECEIPT_TIMEOUT_MILLIS);
            if (state.getLogId() == LogIds.METADATA || now >= receiptDeadlineMillis) {
                stopAwaitingReceipts();
            }
        }
        if (!branchProposed) {
            node.clusterClock().findMillis().ifPresent(timeMillis -> {
                branchProposed = true;
                propose(new LineageCommand.StartBranch(createBranchId(), timeMillis));
            });
        }
        if (node.getMonotonicMillis() >= nextCheckMillis) {
            nextCheckMillis = node.getMonotonicMillis() + CHECK_INTERVAL_MILLIS;
            for (int logId : machine.listWitnessLogIds().stream()
                    .filter(this::mayConfirm)
                    .toList()) {
                send(
                        logId,
                        new LineageMessage.CheckMark(getWitness(logId).receipt.mark()));
            }
        }
    }

    private void saveReceipts() {
        List<LogReceipt> changed = witnesses.values().stream()
                .map(witness -> witness.receipt)
                .filter(receipt -> !receipt.equals(state.getSavedReceipt(receipt.logId())))
                .toList();
        long now = node.getMonotonicMillis();
        if (!savingReceipts && changed.stream().anyMatch(receipt -> now >= nextSaveMillis || isUrgent(receipt))) {
            savingReceipts = true;
            nextSaveMillis = now + GROUP_RECEIPT_INTERVAL_MILLIS;
            propose(new LineageCommand.SaveReceipts(changed));
        }
    }

    private boolean isUrgent(LogReceipt receipt) {
        HistoryMark saved = state.getSavedReceipt(receipt.logId()).mark();
        return receipt.logId() == LogIds.METADATA
                || saved.position() == 0
                || !saved.branch().equals(receipt.mark().branch());
    }

    private void proposeAcceptance() {
        LossAcceptance acceptance = log.getLossAcceptance();
        if (!changingState && acceptance.isAfter(state.getAcceptance())) {
            changeState(new LineageCommand.AcceptLoss(createBranchId(), acceptance));
        }
    }

    /** The leader's own proposals precede {@code command}, so none is left when the next leader starts. */
    private void changeState(LineageCommand command) {
        changingState = true;
        machine.stopLeader();
        propose(command);
    }

    private void startLeaderUnlessStopped() {
        if (isRunning()) {
            machine.startLeader(new ShiftedTermLog(log, getLeaderTerm() - term), getLeaderTerm());
        }
    }

    /** A log that has lost data may repeat terms. Adding the time of the acceptance keeps stamps increasing. */
    private long getLeaderTerm() {
        return term + state.getAcceptance().timeMillis();
    }

    private boolean isRunning() {
        return !changingState && !state.isStopped();
    }

    private boolean hasLiveLeader(Witness witness) {
        return witness.leaderNodeId >= 0
                && node.getMonotonicMillis() - witness.lastMessageMillis < LEADER_TIMEOUT_MILLIS;
    }

    private Witness getWitness(int logId) {
        return witnesses.computeIfAbsent(logId, _ -> new Witness(state.getSavedReceipt(logId)));
    }

    private long createBranchId() {
        return node.environment().random().nextLong();
    }

    private void propose(LineageCommand command) {
        log.propose(term, machine.encodeCommand(command));
    }
}
