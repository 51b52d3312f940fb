package dev.untaint.analysis.replay.result;

import dev.untaint.analysis.replay.job.EncodedRevision;
import dev.untaint.analysis.replay.read.KeyName;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.PublishedRevision;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.OpComparison;
import dev.untaint.protocol.task.CodeUse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The revisions of one partition that wait for their shards, and the counts of all. One thread uses it at a time. */
public final class RevisionQueue {
    private static final int ENTRY_BYTES = 64;

    /** A key's revision takes no further entry beyond this size. */
    private static final int FULL_REVISION_BYTES = 256 << 10;

    /** {@code withdrawals} must follow all earlier entries of the key. */
    private record Entry(String key, byte[] content, boolean isCall, boolean isNewChild, List<FeedItem> withdrawals) {}

    private static final class ShardQueue {
        final ArrayDeque<Entry> entries = new ArrayDeque<>();
        long byteCount;
    }

    private static final class KeyParts {
        final List<byte[]> calls = new ArrayList<>(1);
        final List<byte[]> fields = new ArrayList<>(0);
        List<FeedItem> withdrawals = List.of();
        boolean hasNewChild;
        long byteCount;
    }

    public final BitSet shardsWithWork = new BitSet();

    public long rerunRequests;
    public long changedResponses;
    public long newChildCount;
    public long effectCount;
    public long markedPinnedWrites;

    /** By finding, whose own count is 0. */
    public final Map<Finding, Long> findingCounts = new HashMap<>();

    /** Of the records of the revised calls. */
    public long firstOffset = Long.MAX_VALUE;

    /** Of the revised steps that have no record. */
    public long firstTimestamp = Long.MAX_VALUE;

    private final Map<Integer, ShardQueue> queuesByShard = new HashMap<>();
    private final boolean marks;
    private long byteCount;

    /** {@code marks} is false for a resubmit or a revert, which have no selector of their own. */
    public RevisionQueue(boolean marks) {
        this.marks = marks;
    }

    public long getQueuedBytes() {
        return byteCount;
    }

    /** Adds the size of each shard's queue to its value in {@code bytesByShard}. */
    public void collectQueuedBytes(Map<Integer, Long> bytesByShard) {
        queuesByShard.forEach((shardId, queue) -> bytesByShard.merge(shardId, queue.byteCount, Long::sum));
    }

    public void addField(KeyName key, byte[] encoded) {
        shardsWithWork.set(key.shardId());
        addEntry(key, new Entry(key.key(), encoded, false, false, List.of()));
    }

    /** Replaces the call's last revision, unless that is equal. */
    public void addCall(CallData data, CallRevision revision) {
        byte[] encoded = data.fields.scope.encode(CallRevision.CODEC, revision);
        if (encoded.length > KeyRevision.MAX_BYTES - 2 * FULL_REVISION_BYTES) {
            throw new ReplayRefusedException("a call of request " + Ids.formatRequestId(data.call.requestId)
                    + " has a revision of " + (encoded.length >> 20) + " MiB, which no record can hold");
        }
        PublishedRevision before = data.published;
        PublishedRevision after = revision.kind() == CallRevision.Kind.UNCHANGED
                ? PublishedRevision.NONE
                : summarize(data, revision, ByteSlice.computeHash(0, encoded) | 1);
        if (after.hash() == before.hash()) {
            return;
        }
        data.published = after;

        count(before, -1);
        count(after, 1);
        KeyName key = data.fields.name;
        List<FeedItem> withdrawals = new ArrayList<>(0);
        if (before.hasEmits() && !after.hasEmits()) {
            withdrawals.add(new FeedItem.CallEmitsWithdrawal(key.key(), data.call.requestId, data.call.path));
        }
        for (long childId : before.deliveryIds()) {
            if (Arrays.binarySearch(after.deliveryIds(), childId) < 0) {
                withdrawals.add(new FeedItem.DeliveryWithdrawal(childId));
            }
        }
        if (after.hasEmits() || after.deliveryIds().length > 0) {
            shardsWithWork.set(key.shardId());
        }
        firstOffset = data.original.records.isEmpty()
                ? firstOffset
                : Math.min(firstOffset, data.original.records.getFirst().offset);
        for (StepOrder order : revision.orders()) {
            firstTimestamp = order.tiePath().length == 0 ? firstTimestamp : Math.min(firstTimestamp, order.timestamp());
        }
        for (StepOrder order : data.revision == null ? List.<StepOrder>of() : data.revision.orders()) {
            firstTimestamp = order.tiePath().length == 0 ? firstTimestamp : Math.min(firstTimestamp, order.timestamp());
        }
        addEntry(
                key,
                new Entry(
                        key.key(),
                        encoded,
                        true,
                        revision.path().isEmpty() && (before.isNewChild() || revision.isNewChildRoot()),
                        withdrawals));
    }

    private PublishedRevision summarize(CallData data, CallRevision revision, long hash) {
        CallChanges changes = revision.changes();
        FeedItem.CallEmits emits = changes.emits();
        long[] deliveryIds = new long[changes.deliveries().size()];
        Arrays.setAll(
                deliveryIds, index -> changes.deliveries().get(index).send().childId());
        Arrays.sort(deliveryIds);
        boolean addsChild = changes.newChild() != null && changes.newChild().added();
        boolean isRerunRoot = revision.path().isEmpty() && revision.kind() != CallRevision.Kind.REMOVED && !addsChild;
        boolean hasChangedResponse = isRerunRoot
                && changes.outputBefore() != null
                && changes.outputAfter() != null
                && !OpComparison.isSameOutput(changes.outputBefore(), changes.outputAfter());
        return new PublishedRevision(
                hash,
                emits != null,
                deliveryIds,
                isRerunRoot,
                hasChangedResponse,
                emits == null
                        ? 0
                        : Math.max(emits.originals().size(), emits.emits().size()),
                isMarked(changes.removal()) ? changes.pinnedWriteCount() : 0,
                changes.newChild() != null,
                addsChild,
                listFindings(data, changes));
    }

    /** A marked child that an earlier replay has left unsent is a retained member. */
    private boolean isMarked(@Nullable Removal removal) {
        return removal != null
                && (removal.cause() == MemberBatch.MARKED || (marks && removal.cause() == MemberBatch.RETAINED));
    }

    private static List<Finding> listFindings(CallData data, CallChanges changes) {
        List<Finding> findings = new ArrayList<>(0);
        CallChanges.Move move = changes.move();
        if (move != null) {
            findings.add(new Finding(Finding.Kind.MOVED_REQUESTS, "", 1));
            move.pinCandidates()
                    .forEach(pin -> findings.add(
                            new Finding(Finding.Kind.PIN_CANDIDATES, pin.service() + "/" + pin.field(), 1)));
        }
        CodeUse code = data.findCodeUse(data.chosen);
        if (code != null && code.isOtherCode()) {
            String version = code.version().isEmpty() ? "an unknown version" : "version " + code.version();
            findings.add(new Finding(
                    Finding.Kind.OTHER_CODE,
                    data.fields.name.service() + "/" + data.origin.handler() + " of " + version,
                    1));
        }
        CallChanges.NewChild child = changes.newChild();
        // No sender binds a child that an operator has released.
        int heldChange =
                child == null || data.links.sendBinding == null ? 0 : (child.held() ? 1 : 0) - (data.wasHeld() ? 1 : 0);
        if (heldChange != 0) {
            findings.add(new Finding(
                    Finding.Kind.HELD_CHILDREN, data.fields.name.service() + "/" + data.origin.handler(), heldChange));
        }
        return findings;
    }

    private void count(PublishedRevision revision, long sign) {
        rerunRequests += revision.rerunRoot() ? sign : 0;
        changedResponses += revision.changedResponse() ? sign : 0;
        newChildCount += revision.addsChild() ? sign : 0;
        for (Finding finding : revision.findings()) {
            findingCounts.merge(
                    new Finding(finding.kind(), finding.subject(), 0),
                    sign * finding.count(),
                    (sum, change) -> sum + change == 0 ? null : sum + change);
        }
        effectCount += sign * revision.effectCount();
        markedPinnedWrites += sign * revision.markedPinnedWrites();
    }

    private void addEntry(KeyName key, Entry entry) {
        ShardQueue queue = queuesByShard.computeIfAbsent(key.shardId(), _ -> new ShardQueue());
        queue.entries.add(entry);
        queue.byteCount += ENTRY_BYTES + entry.content.length;
        byteCount += ENTRY_BYTES + entry.content.length;
    }

    public void discardEntries() {
        queuesByShard.clear();
        byteCount = 0;
    }

    /** Moves the oldest {@code share} of a shard's queue to {@code revisions}, where 1 is all of it. */
    public void drain(int shardId, double share, List<EncodedRevision> revisions) {
        ShardQueue queue = queuesByShard.get(shardId);
        if (queue == null) {
            return;
        }
        Map<String, KeyParts> partsByKey = new LinkedHashMap<>();
        BiConsumer<String, KeyParts> encode = (key, parts) -> revisions.add(new EncodedRevision(
                shardId,
                key,
                KeyRevision.encodeParts(parts.calls, parts.fields, parts.withdrawals),
                parts.hasNewChild));
        for (double keptBytes = queue.byteCount * (1 - share);
                !queue.entries.isEmpty() && queue.byteCount > keptBytes; ) {
            Entry entry = queue.entries.remove();
            queue.byteCount -= ENTRY_BYTES + entry.content.length;
            byteCount -= ENTRY_BYTES + entry.content.length;
            KeyParts parts = partsByKey.get(entry.key);
            if (parts == null || !entry.withdrawals.isEmpty() || parts.byteCount > FULL_REVISION_BYTES) {
                if (parts != null) {
                    encode.accept(entry.key, parts);
                }
                parts = new KeyParts();
                parts.withdrawals = entry.withdrawals;
                partsByKey.put(entry.key, parts);
            }
            (entry.isCall ? parts.calls : parts.fields).add(entry.content);
            parts.byteCount += entry.content.length;
            parts.hasNewChild |= entry.isNewChild;
        }
        partsByKey.forEach(encode);
        if (queue.entries.isEmpty()) {
            queuesByShard.remove(shardId);
        }
    }
}
