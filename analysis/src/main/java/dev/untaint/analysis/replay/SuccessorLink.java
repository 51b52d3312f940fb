package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.MessageSubjects;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.model.replay.Removal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This engine's part in the recovery of one peer's successor. It transfers what it has sent to the predecessor. Then it
 * compares the successor's messages with the predecessor's, and withdraws the remaining ones. The engine's thread calls
 * it.
 */
final class SuccessorLink {
    private final RequestTable requests;
    private final MessageLog.Cursor taken;
    private final List<MessageLog.Cursor> sent;

    /** The predecessor's messages that the successor has not replaced or repeated. */
    private final MessageTable unconfirmed;

    private boolean isTransferred;

    /**
     * @param takenLog the messages from the peer's group that this engine has applied
     * @param sentLogs together, all messages that it has sent to that group
     */
    SuccessorLink(RequestTable requests, PageAllocator allocator, MessageLog takenLog, List<MessageLog> sentLogs) {
        this.requests = requests;
        taken = takenLog.new Cursor();
        sent = sentLogs.stream().map(log -> log.new Cursor()).toList();
        unconfirmed = new MessageTable(allocator);
    }

    /** Until then, new messages reach the successor only through the logs, which keeps their order. */
    boolean isTransferred() {
        return isTransferred;
    }

    /** Passes the content and the slot of the next messages for the successor to {@code sink}. */
    void transferChunk(ObjIntConsumer<byte[]> sink) {
        if (taken.hasNext()) {
            taken.visitChunk((content, _) -> addTakenMessage(content, sink));
            return;
        }
        for (MessageLog.Cursor cursor : sent) {
            if (cursor.hasNext()) {
                cursor.visitChunk((content, slot) -> transferSentMessage(content, slot, sink));
                return;
            }
        }
        sink.accept(new byte[0], PeerLinks.END_OF_LOG_SLOT);
        isTransferred = true;
    }

    private void addTakenMessage(byte[] content, ObjIntConsumer<byte[]> sink) {
        EngineMessage message = EngineMessage.CODEC.decode(content);
        byte[] subject = MessageSubjects.getSubject(message);
        if (MessageSubjects.isReplaceable(subject)) {
            unconfirmed.put(unconfirmed.findOrAddRow(subject), message, content);
        } else if (message instanceof EngineMessage.RequestUpdate update) {
            // No message withdraws it, and it may not have reached all engines.
            EngineMessage current = findCurrent(update);
            if (current != null) {
                sink.accept(EngineMessage.CODEC.encode(current), PeerLinks.INHERITED_SLOT);
            }
        }
    }

    private void transferSentMessage(byte[] content, int slot, ObjIntConsumer<byte[]> sink) {
        if (slot != Partition.BROADCAST_SLOT) {
            sink.accept(content, slot);
            return;
        }
        EngineMessage current = findCurrent(EngineMessage.CODEC.decode(content));
        if (current != null) {
            sink.accept(EngineMessage.CODEC.encode(current), slot);
        }
    }

    /** The successor has not got the decisions that have undone some messages. Returns null for such a message. */
    private @Nullable EngineMessage findCurrent(EngineMessage message) {
        if (message instanceof EngineMessage.Join(long id, Removal removal) && removal.pass() > 0) {
            Removal current = requests.findJoin(id);
            return current == null || current.pass() == 0 ? null : new EngineMessage.Join(id, current);
        } else if (message instanceof EngineMessage.Sleeping(long id, var _)) {
            long wakeTimestamp = requests.getWakeTimestamp(id);
            return wakeTimestamp == 0
                    ? new EngineMessage.LoadSender(id)
                    : new EngineMessage.Sleeping(id, wakeTimestamp);
        }
        return message;
    }

    /** Takes a message of the successor, and returns whether the predecessor has sent the same. */
    boolean confirmMessage(EngineMessage message, byte[] content) {
        int row = unconfirmed.findRow(MessageSubjects.getSubject(message));
        if (unconfirmed.getMessageCount(row) == 0) {
            return false;
        }
        boolean isRepetition = unconfirmed.isRepetition(row, message, content);
        unconfirmed.decrementMessageCount(row);
        return isRepetition;
    }

    /** Call it once the successor has sent all that it has withheld. */
    List<EngineMessage> listWithdrawals() {
        List<EngineMessage> withdrawals = new ArrayList<>();
        for (int row = 0; row < unconfirmed.getRowCount(); row++) {
            for (int count = unconfirmed.getMessageCount(row); count > 0; count--) {
                EngineMessage withdrawal = MessageSubjects.findWithdrawal(unconfirmed.getMessage(row));
                if (withdrawal != null) {
                    withdrawals.add(withdrawal);
                }
            }
        }
        return withdrawals;
    }

    long getAllocatedBytes() {
        return unconfirmed.getAllocatedBytes();
    }
}
