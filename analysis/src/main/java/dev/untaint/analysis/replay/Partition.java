package dev.untaint.analysis.replay;

import dev.untaint.analysis.replay.call.CallScope;
import dev.untaint.analysis.replay.call.Calls;
import dev.untaint.analysis.replay.field.FieldRevisions;
import dev.untaint.analysis.replay.field.FieldScope;
import dev.untaint.analysis.replay.field.FieldState;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.request.RequestTable;
import dev.untaint.analysis.replay.result.RevisionQueue;
import dev.untaint.analysis.replay.state.ContentSizes;
import dev.untaint.analysis.replay.state.KeyState;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of one hash range, with their fields and calls. One thread at a time runs it, within a phase of the
 * engine.
 */
final class Partition {
    /** A message for another group, or for all others if {@code group} is {@link #ALL_GROUPS}. */
    record RemoteMessage(int group, int slot, byte[] content) {}

    /** An executor's response to {@code item}, encoded. */
    record ItemResponse(CallScope.PendingItem item, byte[] content) {}

    static final int ALL_GROUPS = EngineMessage.FindCaller.ANY_GROUP;

    /** The slot of a broadcast. Keys have the lower ones. */
    static final int BROADCAST_SLOT = 192;

    /** An estimate, with the call that the message may create. */
    private static final int MESSAGE_BYTES = 1 << 10;

    final CallScope scope;
    final RevisionQueue queue;
    final Calls calls;
    final FieldRevisions fieldRevisions;

    final List<EngineMessage.Addressed> inbox = new ArrayList<>();
    final List<byte[]> encodedInbox = new ArrayList<>();
    final List<ItemResponse> responses = new ArrayList<>();
    final LongArrayList tailOffsets = new LongArrayList();

    final List<EngineMessage> localOutbox = new ArrayList<>();
    final List<RemoteMessage> remoteOutbox = new ArrayList<>();

    private final FieldScope fields;

    /** Of {@link #encodedInbox} and {@link #responses}. */
    private long inputBytes;

    /** Of the messages and items since {@link #resetOutput}. */
    private long outputBytes;

    private int countedMessageCount;
    private int countedItemCount;
    private long countedQueueBytes;

    Partition(ReplayContext context, RequestTable requests, long maxExpandedBytes) {
        scope = new CallScope(context, requests, maxExpandedBytes);
        fields = scope.fields;
        queue = new RevisionQueue(!context.job.setup().kind().hasTarget());
        calls = new Calls(scope, queue);
        fieldRevisions = new FieldRevisions(fields);
        fields.account.setAllocatedBytes(this::getAllocatedBytes);
        fields.records.setCacheBytes(maxExpandedBytes);
    }

    /** Engines may have different numbers of partitions, each of which has some slots. */
    static int getSlot(String service, String key) {
        return Math.floorMod(HashCommon.mix(31 * service.hashCode() + key.hashCode()), BROADCAST_SLOT);
    }

    /** Decodes a message for any partition, and reads the records that a binding needs into the engine's cache. */
    EngineMessage.Addressed preloadMessage(byte[] encoded) {
        var message = (EngineMessage.Addressed) EngineMessage.CODEC.decode(encoded);
        if (message instanceof EngineMessage.Bind bind) {
            fields.records.getIndex(bind.to().requestId());
            fields.records.trimCache();
        }
        return message;
    }

    /** Returns about the work that waits, if folds may proceed up to {@code maxTimestamp}. */
    long estimateWork(long maxTimestamp, boolean evaluates) {
        long firstTimestamp = fields.getFirstTimestamp();
        return 8L
                        * (inbox.size()
                                + encodedInbox.size()
                                + responses.size()
                                + (evaluates ? fields.suspects.size() : 0)
                                + (evaluates ? scope.getQueuedCount() : 0))
                + tailOffsets.size()
                + (firstTimestamp <= maxTimestamp && firstTimestamp != Long.MAX_VALUE ? 32 : 0);
    }

    /**
     * Takes all input, and then does about {@code maxWork}, which may be 0, unless the engine's output is full. Folds
     * wait once {@code maxItems} need an executor. Returns the work done.
     */
    long run(long[] changedRequestIds, long maxTimestamp, TimeWindow window, long maxWork, long maxItems) {
        fields.maxFoldedTimestamp = window.getEnd();
        fields.maxSpeculatedTimestamp = window.getLeadEnd();
        scope.repeatedReruns.windowGeneration = window.getGeneration();
        fields.workCount = 1;
        startOutput();
        for (int index = 0; index < tailOffsets.size(); index++) {
            addTailRecord(fields.records.getRecord(tailOffsets.getLong(index)));
        }
        for (long requestId : changedRequestIds) {
            calls.onRequestChanged(requestId);
        }
        inbox.forEach(calls::onMessage);
        encodedInbox.forEach(encoded -> calls.onMessage((EngineMessage.Addressed) EngineMessage.CODEC.decode(encoded)));
        for (ItemResponse response : responses) {
            response.item.onResult().accept(ItemResult.CODEC.decode(response.content));
            calls.packOldCalls(null);
        }
        tailOffsets.clear();
        inbox.clear();
        encodedInbox.clear();
        responses.clear();
        inputBytes = 0;
        for (long endWork = fields.workCount + maxWork;
                (fields.workCount < endWork || (maxWork > 0 && scope.hasSpeculativeCall())) && hasOutputCapacity(); ) {
            if (!calls.evaluateNext()
                    && (calls.countPendingItems() >= maxItems || !fields.advanceFirst(maxTimestamp))) {
                break;
            }
        }
        return finishRun();
    }

    private void startOutput() {
        countedMessageCount = scope.outbox.size();
        countedItemCount = scope.items.size();
        countedQueueBytes = queue.getQueuedBytes();
    }

    /** Counts the output since the last call, and returns whether the engine can take more. */
    private boolean hasOutputCapacity() {
        long byteCount = 0;
        while (countedMessageCount < scope.outbox.size()) {
            byteCount += ContentSizes.countBytes(scope.outbox.get(countedMessageCount++));
        }
        long resultBytes = (scope.items.size() - countedItemCount) * scope.context.memory.getExpectedResultBytes();
        while (countedItemCount < scope.items.size()) {
            byteCount += scope.items.get(countedItemCount++).content().length;
        }
        outputBytes += byteCount;
        fields.account.addOutput(byteCount + resultBytes + queue.getQueuedBytes() - countedQueueBytes);
        countedQueueBytes = queue.getQueuedBytes();
        return !scope.context.memory.isOutputFull();
    }

    /** Frees what only a running partition may keep. Returns the work done. */
    private long finishRun() {
        requestOperations();
        fields.records.trimCache();
        calls.packOldCalls(null);
        hasOutputCapacity();
        routeOutbox();
        return fields.workCount;
    }

    void addMessage(byte[] encoded) {
        encodedInbox.add(encoded);
        inputBytes += encoded.length;
    }

    void addResponse(ItemResponse response) {
        responses.add(response);
        inputBytes += response.content.length;
    }

    /** The engine's caller has taken the output. */
    void resetOutput() {
        outputBytes = 0;
    }

    private void addTailRecord(LoadedRecord record) {
        KeyState key = scope.store.findKey(record.service, record.key);
        if (key != null) {
            key.fields.addTailRecord(record);
        }
        if (record.step != null) {
            calls.addTailStep(record);
        }
    }

    private void requestOperations() {
        for (FieldState field; (field = fields.unevaluatedFields.poll()) != null; ) {
            TaskItem item = field.createOperationItem();
            if (item != null) {
                scope.items.add(new CallScope.PendingItem(
                        field.getKeyName().shardId(), TaskItem.CODEC.encode(item), field::addOperationResults));
            }
        }
    }

    /** Encodes the messages for other groups. */
    void routeOutbox() {
        ReplayContext context = scope.context;
        for (EngineMessage message : scope.outbox) {
            if (message instanceof EngineMessage.Addressed addressed) {
                CallAddress to = addressed.to();
                int group = context.getOwner(to.service(), to.key()).group();
                if (group != context.job.group()) {
                    remoteOutbox.add(new RemoteMessage(
                            group, getSlot(to.service(), to.key()), fields.encode(EngineMessage.CODEC, message)));
                    continue;
                }
            } else if (context.topology.getGroupCount() > 1) {
                int group = message instanceof EngineMessage.FindCaller search ? search.group() : ALL_GROUPS;
                remoteOutbox.add(new RemoteMessage(group, BROADCAST_SLOT, fields.encode(EngineMessage.CODEC, message)));
            }
            if (!(message instanceof EngineMessage.FindCaller)) {
                localOutbox.add(message);
            }
        }
        scope.outbox.clear();
    }

    /** Returns the work done. */
    long evaluateOrphans() {
        fields.workCount = 0;
        startOutput();
        calls.evaluateOrphans();
        return finishRun();
    }

    long getUnpublishedCount() {
        return (long) calls.getUnpublishedCount() + fields.changedFields.size();
    }

    /** Queues about {@code maxWork} outdated revisions. Nothing else may be left to do. Returns the work done. */
    long publishRevisions(long maxWork) {
        fields.workCount = 1;
        fields.records.clearLargeRecords();
        startOutput();
        while (fields.workCount <= maxWork && getUnpublishedCount() > 0 && hasOutputCapacity()) {
            if (!calls.publishNext()) {
                FieldState field = fields.changedFields.remove();
                byte[] encoded = fieldRevisions.updateRevision(field);
                if (encoded != null) {
                    queue.addField(field.getKeyName(), encoded);
                }
            }
            fields.account.reserve(0);
        }
        fields.records.trimCache();
        hasOutputCapacity();
        return fields.workCount;
    }

    long getAllocatedBytes() {
        long messageCount = (long) inbox.size() + encodedInbox.size() + responses.size();
        return fields.byteCount
                + MESSAGE_BYTES * messageCount
                + inputBytes
                + outputBytes
                + queue.getQueuedBytes()
                + scope.markedChildren.getAllocatedBytes()
                + fields.records.getCachedBytes();
    }
}
