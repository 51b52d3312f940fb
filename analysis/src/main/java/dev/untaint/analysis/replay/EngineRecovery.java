package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.message.CallReport;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.message.MessageSubjects;
import dev.untaint.analysis.trace.collection.PageAllocator;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.replay.CallAddress;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the surviving engines while a successor computes what its predecessor had. It answers from the last
 * messages in their logs, without a round trip. It withholds the successor's messages, since each tentative one would
 * roll a survivor back. The engine's thread calls it.
 *
 * <pre>
 * load the logs -> deliver their messages in time order -> deliver the rest -> release the withheld messages
 * </pre>
 */
final class EngineRecovery {
    /** It precedes all steps. */
    private static final long FIRST_TIMESTAMP = 1;

    private static final int MAX_MESSAGES_PER_ROUND = 1_024;

    /** The groups whose engines are older than this one. */
    final BitSet survivors;

    private final Consumer<EngineMessage> receiver;
    private final BitSet loadingGroups;

    /** The survivors' messages for calls. */
    private final MessageTable received;

    /** By row of {@link #received}: when its message is due. */
    private final LongArrayList timestamps = new LongArrayList();

    private final IntHeapPriorityQueue queue = new IntHeapPriorityQueue(
            (int left, int right) -> Long.compare(timestamps.getLong(left), timestamps.getLong(right)));

    /** The rows of {@link #queue} whose message has not been delivered since. */
    private final BitSet pendingRows = new BitSet();

    /** By row of a report: that of its binding in {@link #withheld}. A call ignores a report until it has sent that. */
    private final Int2IntOpenHashMap bindingRows = new Int2IntOpenHashMap();

    /** The rows of the reports that their receivers have got as the answers to other inputs. */
    private final BitSet guessedRows = new BitSet();

    private final MessageTable withheld;

    /** By row of {@link #withheld}. */
    private final IntArrayList groups = new IntArrayList();

    private final IntArrayList slots = new IntArrayList();
    private int releasedRowCount;

    /** {@code receiver} must pass a message to the engine's calls. */
    EngineRecovery(BitSet survivors, PageAllocator allocator, Consumer<EngineMessage> receiver) {
        this.survivors = survivors;
        this.receiver = receiver;
        loadingGroups = (BitSet) survivors.clone();
        received = new MessageTable(allocator);
        withheld = new MessageTable(allocator);
    }

    boolean isLoading() {
        return !loadingGroups.isEmpty();
    }

    void onEndOfLog(int group) {
        loadingGroups.clear(group);
    }

    /** Takes a survivor's message for a call, or its search for one. */
    void addReceived(EngineMessage message, byte[] content) {
        int row = findOrAddReceivedRow(MessageSubjects.getSubject(message));
        received.put(row, message, content);
        if (bindingRows.containsKey(row)) {
            deliverReport(row, withheld.getMessage(bindingRows.get(row)));
        } else if (!isReport(message) && !pendingRows.get(row)) {
            if (timestamps.getLong(row) == 0) {
                timestamps.set(row, Math.max(FIRST_TIMESTAMP, findTimestamp(message)));
            }
            pendingRows.set(row);
            queue.enqueue(row);
        }
    }

    static boolean isReport(EngineMessage message) {
        return message instanceof EngineMessage.Report || message instanceof EngineMessage.ChildReport;
    }

    private int findOrAddReceivedRow(byte[] subject) {
        int row = received.findOrAddRow(subject);
        if (row == timestamps.size()) {
            timestamps.add(0);
        }
        return row;
    }

    /** No result depends on it. A call that starts before the folds have reached it may have to run twice. */
    private static long findTimestamp(EngineMessage message) {
        return switch (message) {
            case EngineMessage.Bind bind
            when bind.binding().invoked() -> bind.binding().start().timestamp();
            case EngineMessage.BindChild(var _, var _, var sent)
            when sent != null -> sent.binding().start().timestamp();
            case EngineMessage.Addressed addressed -> getStartTimestamp(addressed.to());
            case EngineMessage.FindCaller search -> getStartTimestamp(search.callee());
            default -> FIRST_TIMESTAMP;
        };
    }

    private static long getStartTimestamp(CallAddress call) {
        long id = call.requestId();
        return Ids.isDerived(id) ? FIRST_TIMESTAMP : Timestamps.createFirst(Ids.getTimeMillis(id));
    }

    /** Returns that of the next message to deliver, or {@link Long#MAX_VALUE}. */
    long getFirstTimestamp() {
        return isLoading() ? FIRST_TIMESTAMP : queue.isEmpty() ? Long.MAX_VALUE : timestamps.getLong(queue.firstInt());
    }

    /** Delivers about {@code maxBytes} of the messages that are due at or before {@code maxTimestamp}. */
    void deliverMessages(long maxTimestamp, long maxBytes) {
        long byteCount = 0;
        for (int count = 0;
                count < MAX_MESSAGES_PER_ROUND
                        && byteCount < maxBytes
                        && !queue.isEmpty()
                        && getFirstTimestamp() <= maxTimestamp;
                count++) {
            int row = queue.dequeueInt();
            byteCount += pendingRows.get(row) ? deliverRow(row) : 0;
        }
    }

    /** Returns the size of the message. */
    private int deliverRow(int row) {
        byte[] content = received.getContent(row);
        pendingRows.clear(row);
        receiver.accept(EngineMessage.CODEC.decode(content));
        return content.length;
    }

    /** Takes a message of this engine for one survivor or all, and delivers the answer that the logs have. */
    void withholdMessage(Partition.RemoteMessage remote) {
        EngineMessage message = EngineMessage.CODEC.decode(remote.content());
        CallAddress callee = findRegisteringCallee(message);
        int bindingRow =
                callee == null ? MessageTable.NOT_FOUND : received.findRow(MessageSubjects.getBindingSubject(callee));
        if (bindingRow != MessageTable.NOT_FOUND) {
            deliverRow(bindingRow);
            return;
        }
        int row = withheld.findOrAddRow(MessageSubjects.getSubject(message));
        if (row == groups.size()) {
            groups.add(remote.group());
            slots.add(remote.slot());
        }
        withheld.put(row, message, remote.content());

        byte[] reportSubject = MessageSubjects.findReportSubject(message);
        if (reportSubject != null) {
            int reportRow = findOrAddReceivedRow(reportSubject);
            bindingRows.put(reportRow, row);
            if (received.getMessageCount(reportRow) > 0) {
                deliverReport(reportRow, message);
            }
        }
    }

    /** A caller waits for the answer to each input, also a tentative one. It gets the last report as a guess. */
    private void deliverReport(int row, EngineMessage binding) {
        EngineMessage message = received.getMessage(row);
        guessedRows.clear(row);
        if (message instanceof EngineMessage.Report(CallAddress to, long calleeId, CallReport report)
                && binding instanceof EngineMessage.Bind bind
                && report.inputDigest() != CallReport.digestInput(bind.binding().input())) {
            guessedRows.set(row);
            message = new EngineMessage.Report(
                    to, calleeId, report.withInput(bind.binding().input()));
        }
        receiver.accept(message);
    }

    /** Replaces each guess with the real report, which a callee would not repeat. It must precede the release. */
    void discardGuesses() {
        guessedRows.stream().forEach(this::deliverRow);
        guessedRows.clear();
    }

    private static @Nullable CallAddress findRegisteringCallee(EngineMessage message) {
        return switch (message) {
            case EngineMessage.Register registration -> registration.callee();
            case EngineMessage.FindCaller search -> search.callee();
            default -> null;
        };
    }

    boolean isWithheld(EngineMessage message) {
        return withheld.findRow(MessageSubjects.getSubject(message)) != MessageTable.NOT_FOUND;
    }

    boolean hasUnreleasedMessages() {
        return releasedRowCount < withheld.getRowCount();
    }

    /** Passes the last message about the next subject to {@code sink}. No call may be evaluated from then on. */
    void releaseMessage(Consumer<Partition.RemoteMessage> sink) {
        int row = releasedRowCount++;
        for (int count = withheld.getMessageCount(row); count > 0; count--) {
            sink.accept(new Partition.RemoteMessage(groups.getInt(row), slots.getInt(row), withheld.getContent(row)));
        }
    }

    long getAllocatedBytes() {
        return received.getAllocatedBytes() + withheld.getAllocatedBytes();
    }
}
