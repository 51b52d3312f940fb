package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.job.EngineView;
import dev.untaint.analysis.replay.job.PeerBatch;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.replay.CallAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends and takes the messages of the other engines, and logs them so that a failed engine can be replaced. Once a
 * recovery has ended, each engine has applied the last message about each subject from the present engine of each
 * group, and no other. The engine's thread calls it.
 */
final class PeerMessages {
    /** A step of a transfer or a release counts as this much work. */
    private static final int TRANSFER_WORK = 64;

    private static final int RELEASED_MESSAGES_PER_STEP = 64;

    private static final class Peer {
        final int group;

        /** Without the broadcasts. */
        final MessageLog sentLog;

        final MessageLog takenLog;
        Stamp engineId = Stamp.ZERO;

        @Nullable SuccessorLink successor;

        Peer(int group, ByteArena arena) {
            this.group = group;
            sentLog = new MessageLog(arena);
            takenLog = new MessageLog(arena);
        }

        boolean isTransferring() {
            return successor != null && !successor.isTransferred();
        }
    }

    final PeerLinks links;
    private final ReplayContext context;
    private final RequestTable requests;
    private final Partitions partitions;
    private final ObjIntConsumer<EngineMessage.Broadcast> onBroadcast;
    private final ByteArena arena;
    private final MessageLog broadcastLog;

    /** By group. The entry of the own group stays empty. */
    private final List<Peer> peers = new ArrayList<>();

    private EngineView view = EngineView.UNCHANGING;
    private @Nullable EngineRecovery recovery;
    private boolean isReleasing;
    private boolean isSuccessor;

    /** {@code onBroadcast} takes a message and the group of its sender. */
    PeerMessages(
            ReplayContext context,
            RequestTable requests,
            Partitions partitions,
            ObjIntConsumer<EngineMessage.Broadcast> onBroadcast) {
        this.context = context;
        this.requests = requests;
        this.partitions = partitions;
        this.onBroadcast = onBroadcast;
        links = new PeerLinks(context.topology.getGroupCount());
        arena = new ByteArena(context.allocator);
        broadcastLog = new MessageLog(arena);
        while (peers.size() < context.topology.getGroupCount()) {
            peers.add(new Peer(peers.size(), arena));
        }
    }

    /** Returns whether an engine has been replaced since the last call, which may be this one's predecessor. */
    boolean setView(EngineView next) {
        List<Stamp> ids = next.engineIds();
        boolean hasChanged = !isLogging() && !ids.isEmpty() && startRecovery(ids);
        view = next;
        for (int group = 0; group < ids.size(); group++) {
            Peer peer = peers.get(group);
            if (ids.get(group).isAfter(peer.engineId)) {
                if (recovery != null || group == context.job.group()) {
                    throw new IllegalStateException("engine " + ids.get(context.job.group()) + " cannot recover engine "
                            + ids.get(group) + " of log group " + group);
                }
                peer.engineId = ids.get(group);
                peer.successor = new SuccessorLink(
                        requests, context.allocator, peer.takenLog, List.of(broadcastLog, peer.sentLog));
                links.resetPeer(group);
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    /** Returns false if no other engine has started before this one. */
    private boolean startRecovery(List<Stamp> ids) {
        Stamp ownId = ids.get(context.job.group());
        BitSet survivors = new BitSet();
        for (Peer peer : peers) {
            survivors.set(peer.group, ownId.isAfter(ids.get(peer.group)));
            peer.engineId = survivors.get(peer.group) ? ids.get(peer.group) : ownId;
        }
        isSuccessor = !survivors.isEmpty();
        recovery = isSuccessor
                ? new EngineRecovery(
                        survivors, context.allocator, message -> applyMessage(context.job.group(), message))
                : null;
        return isSuccessor;
    }

    private boolean isLogging() {
        return !view.engineIds().isEmpty() && peers.size() > 1;
    }

    void broadcast(EngineMessage.Broadcast message) {
        send(new Partition.RemoteMessage(
                Partition.ALL_GROUPS, Partition.BROADCAST_SLOT, EngineMessage.CODEC.encode(message)));
    }

    /** A limit is neither logged nor withheld, since it concerns only the present work of its sender. */
    void broadcastLimit(EngineMessage.WindowLimit limit) {
        byte[] content = EngineMessage.CODEC.encode(limit);
        for (Peer peer : peers) {
            if (peer.group != context.job.group()) {
                links.append(peer.group, Partition.BROADCAST_SLOT, content);
            }
        }
    }

    void send(Partition.RemoteMessage message) {
        if (message.group() == Partition.ALL_GROUPS) {
            logMessage(broadcastLog, message.slot(), message.content());
            appendBroadcast(message, group -> !isWithholding(group));
            if (recovery != null) {
                recovery.withholdMessage(message);
            }
        } else if (recovery != null && isWithholding(message.group())) {
            recovery.withholdMessage(message);
        } else {
            sendToPeer(message);
        }
    }

    private boolean isWithholding(int group) {
        return recovery != null && recovery.survivors.get(group);
    }

    private void sendToPeer(Partition.RemoteMessage message) {
        Peer peer = peers.get(message.group());
        logMessage(peer.sentLog, message.slot(), message.content());
        if (!peer.isTransferring()) {
            links.append(peer.group, message.slot(), message.content());
        }
    }

    private void appendBroadcast(Partition.RemoteMessage message, IntPredicate isReceiver) {
        for (Peer peer : peers) {
            if (peer.group != context.job.group() && !peer.isTransferring() && isReceiver.test(peer.group)) {
                links.append(peer.group, message.slot(), message.content());
            }
        }
    }

    private void logMessage(MessageLog log, int slot, byte[] content) {
        if (isLogging()) {
            log.add(slot, content);
        }
    }

    void takeBatch(PeerBatch batch) {
        Peer peer = peers.get(batch.group());
        links.splitBatch(batch, (content, slot) -> {
            if (slot == PeerLinks.END_OF_LOG_SLOT) {
                getRecovery().onEndOfLog(peer.group);
            } else if (slot == PeerLinks.INHERITED_SLOT) {
                inheritMessage((EngineMessage.Broadcast) EngineMessage.CODEC.decode(content));
            } else if (slot == PeerLinks.END_OF_RELEASE_SLOT) {
                withdrawUnconfirmed(peer);
            } else if (slot == Partition.BROADCAST_SLOT || peer.successor != null || isWithholding(peer.group)) {
                takeMessage(peer, EngineMessage.CODEC.decode(content), slot, content);
            } else {
                // The partitions decode these in parallel.
                logMessage(peer.takenLog, slot, content);
                partitions.getBySlot(slot).addMessage(content);
            }
        });
    }

    private void takeMessage(Peer peer, EngineMessage message, int slot, byte[] content) {
        if (!(message instanceof EngineMessage.WindowLimit)) {
            if (peer.successor != null && peer.successor.confirmMessage(message, content) && !needsAgain(message)) {
                return;
            }
            logMessage(peer.takenLog, slot, content);
        }
        boolean concernsCall =
                message instanceof EngineMessage.Addressed || message instanceof EngineMessage.FindCaller;
        if (concernsCall && isWithholding(peer.group) && !isReleasing) {
            getRecovery().addReceived(message, content);
        } else {
            applyMessage(peer.group, message);
        }
    }

    /** Returns whether the receiver of {@code message} may lack it, although this engine has taken an equal one. */
    private boolean needsAgain(EngineMessage message) {
        if (message instanceof EngineMessage.Bind bind) {
            return getPartition(bind.to()).calls.awaitsBinding(bind.to());
        }
        // A successor takes reports for which none of its calls has sent a binding.
        return isSuccessor && EngineRecovery.isReport(message);
    }

    private void applyMessage(int senderGroup, EngineMessage message) {
        switch (message) {
            case EngineMessage.Addressed addressed ->
                getPartition(addressed.to()).inbox.add(addressed);
            case EngineMessage.Broadcast broadcast -> onBroadcast.accept(broadcast, senderGroup);
        }
    }

    private Partition getPartition(CallAddress call) {
        return partitions.getByKey(call.service(), call.key());
    }

    /** Makes a message of the predecessor this engine's own. Each survivor that has it sends it. */
    private void inheritMessage(EngineMessage.Broadcast message) {
        if (!getRecovery().isWithheld(message)) {
            broadcast(message);
            applyMessage(context.job.group(), message);
        }
    }

    private void withdrawUnconfirmed(Peer peer) {
        for (EngineMessage withdrawal : Objects.requireNonNull(peer.successor).listWithdrawals()) {
            logMessage(peer.takenLog, 0, EngineMessage.CODEC.encode(withdrawal));
            applyMessage(peer.group, withdrawal);
        }
        peer.successor = null;
    }

    private EngineRecovery getRecovery() {
        return Objects.requireNonNull(recovery, "the engine is not recovering");
    }

    boolean isRecovering() {
        return recovery != null;
    }

    /** No fold may start meanwhile, since most of its results would change. */
    boolean isLoading() {
        return recovery != null && recovery.isLoading();
    }

    /** Returns that of the next message from the survivors' logs, or {@link Long#MAX_VALUE}. */
    long getFirstTimestamp() {
        return recovery == null ? Long.MAX_VALUE : recovery.getFirstTimestamp();
    }

    /** Returns whether {@link #deliverLoggedMessages} has work. */
    boolean hasLoggedMessages(long foldLimit) {
        long timestamp = getFirstTimestamp();
        return timestamp != Long.MAX_VALUE && timestamp <= getDeliveryLimit(foldLimit);
    }

    /** Adds the next messages from the survivors' logs to the inboxes, unless {@code foldLimit} is negative. */
    void deliverLoggedMessages(long foldLimit) {
        if (recovery != null) {
            recovery.deliverMessages(getDeliveryLimit(foldLimit), context.memory.getMaxOutputBytes());
        }
    }

    private long getDeliveryLimit(long foldLimit) {
        return foldLimit >= 0 && view.releasesMessages() ? Long.MAX_VALUE : foldLimit;
    }

    /** Returns whether {@link #startRelease} is due, once the partitions have no work. */
    boolean canStartRelease() {
        return recovery != null && view.releasesMessages() && getFirstTimestamp() == Long.MAX_VALUE;
    }

    void startRelease() {
        getRecovery().discardGuesses();
        isReleasing = true;
    }

    /** No call may be evaluated meanwhile, since its messages must follow the withheld ones. */
    boolean isReleasing() {
        return isReleasing;
    }

    /** Returns whether logs or withheld messages remain to be sent. */
    boolean isTransferring() {
        return isReleasing || peers.stream().anyMatch(Peer::isTransferring);
    }

    boolean canTransfer() {
        return isTransferring() && links.countUntakenBytes() < context.memory.getMaxOutputBytes();
    }

    /** Sends the next logged or withheld messages. Returns the work done. */
    long transferMessages() {
        if (isReleasing) {
            releaseMessages(getRecovery());
        }
        for (Peer peer : peers) {
            if (peer.successor != null && peer.isTransferring()) {
                peer.successor.transferChunk((content, slot) -> links.append(peer.group, slot, content));
            }
        }
        return TRANSFER_WORK;
    }

    private void releaseMessages(EngineRecovery released) {
        for (int count = 0; count < RELEASED_MESSAGES_PER_STEP && released.hasUnreleasedMessages(); count++) {
            released.releaseMessage(message -> {
                if (message.group() == Partition.ALL_GROUPS) {
                    appendBroadcast(message, released.survivors::get);
                } else {
                    sendToPeer(message);
                }
            });
        }
        if (!released.hasUnreleasedMessages()) {
            released.survivors.stream()
                    .forEach(group -> links.append(group, PeerLinks.END_OF_RELEASE_SLOT, new byte[0]));
            recovery = null;
            isReleasing = false;
        }
    }

    long getAllocatedBytes() {
        long byteCount = arena.getAllocatedBytes()
                + broadcastLog.getAllocatedBytes()
                + (recovery == null ? 0 : recovery.getAllocatedBytes());
        for (Peer peer : peers) {
            byteCount += peer.sentLog.getAllocatedBytes()
                    + peer.takenLog.getAllocatedBytes()
                    + (peer.successor == null ? 0 : peer.successor.getAllocatedBytes());
        }
        return byteCount;
    }
}
