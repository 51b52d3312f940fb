package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.read.KeyName;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.OpComparison;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One field in the corrected history. One thread uses it at a time.
 *
 * <p>It has a node for each step that a repair has changed. A node after which the value is dirty is followed by a node
 * for the next record, so the fold spreads over the dirty ranges only. Elsewhere, the records are right as they are.
 * A change makes its node <b>pending</b>, and a node whose result changes makes the next one pending. So a rollback
 * costs only the nodes that it affects, up to the end of the engine's time window.
 */
public final class FieldState extends FoldTask {
    private static final int MAX_SEARCHED_NODES = 256;

    static final int BYTES = 400;

    /** A record has the serial 0, and any other step a positive one. */
    private static final int START_SERIAL = -1;

    private static final int MAX_NODES_PER_TURN = 1_024;
    private static final int MAX_WRITER_DISTANCE = 4;

    final FieldScope scope;
    final KeyFields key;
    final String name;
    final long term;
    final NodeList nodes = new NodeList();

    /** Present instead of a fold. */
    @Nullable CounterState counter;

    /** Present once a link has seen a difference. */
    @Nullable LinkChain chain;

    /** The fold ignores the nodes before this order. */
    StepOrder start = StepOrder.MAX;

    StepOrder firstChange = StepOrder.MAX;
    int changedNodeCount;

    /** In {@link FieldScope#changedFields}. */
    boolean listed;

    long revisionHash;
    boolean revisionDirty;

    private final boolean pinned;
    private @Nullable Value startValue;
    private @Nullable PriorityQueue<FieldNode> pending;
    private @Nullable EventCursor events;
    private @Nullable EarlierChanges earlierChanges;
    private @Nullable OperationResults operations;
    private @Nullable ShiftedPuts shiftedPuts;

    /** The last node, if the next record is left unread until the window reaches {@link #deferredTimestamp}. */
    private @Nullable FieldNode deferredLink;

    private long deferredTimestamp;
    private boolean repeatsLegacyOperation;

    FieldState(FieldScope scope, KeyFields key, String name) {
        this.scope = scope;
        this.key = key;
        this.name = name;
        term = Terms.ofField(key.name.term(), name);
        pinned = scope.context.isPinned(key.name.service(), name);
    }

    public KeyName getKeyName() {
        return key.name;
    }

    /** Returns what an executor must evaluate next, or null. Its response must go to {@link #addOperationResults}. */
    public @Nullable TaskItem createOperationItem() {
        return getOperations().createItem();
    }

    public void addOperationResults(ItemResult result) {
        FieldNode node = getOperations().addResults(result);
        markPending(node);
        key.onValuesChanged(node);
    }

    /** Notes that the corrected history repeats an operation on legacy JSON. */
    void countLegacyOperation() {
        if (!repeatsLegacyOperation) {
            repeatsLegacyOperation = true;
            scope.legacyOperationFields.addField(key.name.service(), name);
        }
    }

    OperationResults getOperations() {
        if (operations == null) {
            operations = new OperationResults(this);
        }
        return operations;
    }

    boolean isOfService(int shardId) {
        ShardInfo shard = scope.context.topology.findShard(shardId);
        return shard != null && shard.service().equals(key.name.service());
    }

    String describe() {
        return "field " + name + " of key " + key.name.key() + " of service " + key.name.service();
    }

    /** Gives the step at {@code site} the access that an earlier repair has given it. */
    void setBaseAccess(StepSite site, @Nullable Access access) {
        FieldNode node = getNode(site);
        node.base = access;
        node.access = access;
        scope.byteCount += scope.countHeapBytes(access);
        markPending(node);
    }

    /** Makes the fold cover {@code site}, and the field get a revision, even if no step changes. */
    void markStale(StepSite site) {
        FieldNode node = getNode(site);
        node.stale = true;
        setAccess(site, node.access);
    }

    void setAccess(StepSite site, @Nullable Access access) {
        FieldNode node = getNode(site);
        boolean counts = start.equals(StepOrder.MAX)
                && !pinned
                && CounterState.allowsChange(node.recorded, access)
                && !scope.context.earlier.hasRepairAfter(node.order.epoch());
        if (!counts) {
            startFold(node.order);
        } else if (counter == null) {
            counter = new CounterState();
            scope.byteCount += CounterState.BYTES;
        }
        if (counter != null) {
            counter.countChange(node, -1);
        } else if (shiftedPuts != null) {
            shiftedPuts.endGuess(node);
        }
        replaceAccess(node, access);
        if (counter == null) {
            markPending(node);
            if (node.changesWrites && (LinkChain.isLink(access) || ShiftedPuts.isPutAfterGet(node))) {
                scope.addChangedLink(this, node.order.timestamp());
            }
        } else {
            counter.countChange(node, 1);
            checkCounter(counter);
        }
        key.onValuesChanged(node);
    }

    /** The call of the step at {@code site} has checked its put. See {@link ShiftedPuts#onChecked}. */
    void confirmPut(StepSite site, boolean followsOutdatedReply) {
        FieldNode node = findNode(site);
        if (node != null && !pinned && (shiftedPuts != null || ShiftedPuts.isPutAfterGet(node))) {
            getShiftedPuts().onChecked(node, followsOutdatedReply);
        }
    }

    /** See {@link ShiftedPuts#onInvalidRerun}. */
    void expectPut(StepSite site, long observed, long written, boolean followsOutdatedReply) {
        foldBefore(site.order(), site.getSerial());
        FieldNode node = findNode(site);
        if (node != null && !pinned) {
            getShiftedPuts().onInvalidRerun(node, observed, written, followsOutdatedReply);
        }
    }

    private ShiftedPuts getShiftedPuts() {
        if (shiftedPuts == null) {
            shiftedPuts = new ShiftedPuts(this);
        }
        return shiftedPuts;
    }

    @SuppressWarnings("ReferenceEquality")
    private void replaceAccess(FieldNode node, @Nullable Access access) {
        scope.byteCount -= node.access == node.base ? 0 : scope.countHeapBytes(node.access);
        node.access = Objects.equals(access, node.base) ? node.base : access;
        scope.byteCount += node.access == node.base ? 0 : scope.countHeapBytes(access);
        // The call has checked the new access, so a result for the previous one must not schedule it again.
        node.undecided = false;
        changedNodeCount -= node.changesWrites ? 1 : 0;
        node.changesWrites = !pinned
                && (node.stale
                        || !OpComparison.areSameActions(
                                Access.listWrites(node.base, name), Access.listWrites(access, name)));
        if (node.changesWrites) {
            changedNodeCount++;
            firstChange = StepOrder.min(firstChange, node.order);
        }
        markChanged();
    }

    private void checkCounter(CounterState state) {
        if (!state.isUnobserved()) {
            startFold(state.firstOrder);
        } else if (!state.isLoaded(scope.context.endOffset)) {
            scope.schedule(this, state.firstOrder.timestamp());
        }
    }

    /** Takes a record with this field that the end offset has just passed. */
    void addTailRecord(LoadedRecord record) {
        markChanged();
        FieldNode floor = nodes.findFloor(record.order, 0);
        FieldNode later = floor == null ? nodes.getFirst() : floor.next;
        if (later != null) {
            markPending(getNode(record));
        }
        // A step that has inherited a timestamp from another stream was located without this record.
        for (; later != null; later = later.next) {
            if (later.offset < record.offset) {
                later.offset = record.offset;
                later.position = record.position;
                later.recordedBefore = null;
                markPending(later);
            }
        }
        if (counter != null) {
            checkCounter(counter);
        } else if (floor != null && floor.linked) {
            floor.linked = false;
            markPending(floor);
        }
    }

    /** Returns whether the field is known to have its recorded value at {@code order}, or no step can tell. */
    boolean isUnaffectedAt(StepOrder order) {
        if (order.isBefore(start)) {
            return true;
        }
        foldBefore(order, 0);
        return findEntry(order, 0) == null && startValue == null;
    }

    /** Returns the corrected state before a step, or null if the field has its recorded value there. */
    @Nullable DirtyValue findStateBefore(StepOrder order, int serial) {
        startFold(order);
        foldBefore(order, serial);
        return findEntry(order, serial);
    }

    /** Returns whether the last fold has left the value before {@code site} uncertain. Does not fold. */
    boolean isUncertainBefore(StepSite site) {
        DirtyValue entry = operations == null ? null : findEntry(site.order(), site.getSerial());
        return entry != null && entry.uncertain();
    }

    private @Nullable DirtyValue findEntry(StepOrder order, int serial) {
        FieldNode floor = nodes.findFloor(order, serial);
        if (floor == null || floor.order.isBefore(start)) {
            return null;
        }
        return floor.compareTo(order, serial) == 0 ? getEntry(floor) : floor.exit;
    }

    /** Returns the recorded value before {@code site}, which a node may know. */
    @Nullable Value findRecordedBefore(StepSite site) {
        FieldNode node = findNode(site);
        return node == null ? null : getRecordedBefore(node, null);
    }

    /** Returns the value that {@code get} of {@code record} has read, if a node has that write. It reads no index. */
    @Nullable Value findReadValue(Op.Get get, LoadedRecord record) {
        FieldNode node = nodes.findFloor(record.order, START_SERIAL);
        for (int count = 0; node != null && node.linked && count < MAX_WRITER_DISTANCE; count++, node = node.previous) {
            if (node.recordedAfter != null) {
                return node.position == get.version() ? node.recordedAfter : null;
            }
        }
        return null;
    }

    /** Returns the access that a rerun of this repair has placed at {@code site}, or null. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable Access findRerunAccess(StepSite site) {
        FieldNode node = findNode(site);
        return node != null && node.access != node.base && !Objects.equals(node.access, node.recorded)
                ? node.access
                : null;
    }

    AccessResult repeatAccess(FieldNode node) {
        DirtyValue entry = getEntry(node);
        return new AccessResult(this, getRecordedBefore(node, entry), entry, node.access);
    }

    void addEarlierChange(LoadedRecord record) {
        markPending(getNode(record));
    }

    private FieldNode getNode(StepSite site) {
        FieldNode node =
                site.record() != null ? getNode(site.record()) : nodes.findFloor(site.order(), site.getSerial());
        if (node == null || node.compareTo(site.order(), site.getSerial()) != 0) {
            RecordReader.Location location = key.locate(site.order());
            node = new FieldNode(site.order(), site.getSerial(), site.owner().getRequestId(), null, true);
            insertNode(node, location.offset(), location.position());
        }
        node.owner = site.owner();
        return node;
    }

    private FieldNode getNode(LoadedRecord record) {
        FieldNode node = nodes.findFloor(record.order, 0);
        if (node == null || node.compareTo(record.order, 0) != 0) {
            long requestId =
                    record.step == null ? Ids.NONE : record.step.request().id();
            node = new FieldNode(
                    record.order, 0, requestId, record.getAccesses().fields().get(name), record.step != null);
            node.base = scope.context.earlier.isRemoved(requestId) ? null : node.recorded;
            node.access = node.base;
            insertNode(node, record.offset, record.position);
        }
        return node;
    }

    private void insertNode(FieldNode node, long offset, long position) {
        node.offset = offset;
        node.position = position;
        nodes.insert(node);
        if (deferredLink != null && deferredLink.next != null) {
            markPending(deferredLink);
            deferredLink = null;
        }
        // Until its fold, the node passes on what its successor has seen.
        node.exit = node.previous == null ? null : node.previous.exit;
        scope.byteCount += FieldNode.BYTES + node.order.getTieBytes() + node.countRecordedBytes(scope);
        scope.account.reserve(0);
        markPending(node);
    }

    /** Makes the fold cover {@code order}, and ends a counter. */
    void startFold(StepOrder order) {
        if (!order.isBefore(start)) {
            return;
        }
        StepOrder first = counter == null ? order : StepOrder.min(order, counter.firstOrder);
        counter = null;
        startValue = null;
        if (!pinned && scope.context.earlier.hasRepairAfter(first.epoch())) {
            earlierChanges = earlierChanges == null ? new EarlierChanges(this) : earlierChanges;
            EarlierChanges.Start found = earlierChanges.findStart(first);
            first = found.order();
            startValue = found.value();
            if (startValue != null) {
                addStartNode(first);
            }
        }
        StepOrder previousStart = start;
        start = first;
        for (FieldNode node = nodes.findCeiling(start);
                node != null;
                node = node.order.isBefore(previousStart) ? node.next : null) {
            markPending(node);
        }
    }

    /**
     * Adds the node that receives {@link #startValue}. It precedes every step with {@code order}, also one that is
     * placed later, so each other node of the fold has a predecessor whose exit is its entry.
     */
    private void addStartNode(StepOrder order) {
        FieldNode node = nodes.findCeiling(order);
        if (node != null && node.order.equals(order) && node.serial <= 0) {
            return;
        }
        RecordReader.Location location = key.locate(order);
        if (order.tiePath().length == 0) {
            getNode(scope.records.getRecord(location.offset()));
        } else {
            insertNode(
                    new FieldNode(order, START_SERIAL, Ids.NONE, null, true), location.offset(), location.position());
        }
    }

    void markPending(FieldNode node) {
        if (!node.pending && !node.order.isBefore(start)) {
            node.pending = true;
            pending = pending == null ? new PriorityQueue<>(2, FieldNode::compare) : pending;
            pending.add(node);
            scope.schedule(this, node.order.timestamp());
        }
    }

    private void markChanged() {
        if (!listed) {
            listed = true;
            scope.changedFields.add(this);
        }
    }

    @Override
    void advance(long maxTimestamp) {
        if (counter != null && !counter.load(this)) {
            startFold(counter.firstOrder);
        }
        // Nodes that become pending meanwhile need no entry in the partition's queue.
        queuedTimestamp = Long.MIN_VALUE;
        if (deferredLink != null && deferredTimestamp <= maxTimestamp) {
            resumeLink(deferredLink);
        }
        int suspectCount = scope.suspects.size();
        for (int count = 0;
                pending != null && !pending.isEmpty() && pending.peek().order.timestamp() <= maxTimestamp;
                count++) {
            FieldNode node = pending.remove();
            fold(node);
            if (count == MAX_NODES_PER_TURN || (scope.suspects.size() > suspectCount && Access.hasWrite(node.access))) {
                break;
            }
        }
        queuedTimestamp = Long.MAX_VALUE;
        if (pending != null && !pending.isEmpty()) {
            scope.schedule(this, pending.peek().order.timestamp());
        } else {
            pending = null;
        }
        if (deferredLink != null) {
            scope.schedule(this, deferredTimestamp);
        }
    }

    private void foldBefore(StepOrder order, int serial) {
        while (true) {
            if (pending != null && !pending.isEmpty() && pending.peek().compareTo(order, serial) < 0) {
                fold(pending.remove());

            } else if (deferredLink != null && deferredLink.compareTo(order, serial) < 0) {
                resumeLink(deferredLink);
            } else {
                return;
            }
        }
    }

    @Nullable DirtyValue getEntry(FieldNode node) {
        if (node.previous != null && !node.previous.order.isBefore(start)) {
            return node.previous.exit;
        }
        return startValue == null
                ? null
                : new DirtyValue(getRecordedBefore(node, null), startValue, Ids.NONE, false, false, false, null);
    }

    private Value getRecordedBefore(FieldNode node, @Nullable DirtyValue entry) {
        if (node.recordedAfter == null && entry != null) {
            return entry.recorded();
        } else if (node.recordedBefore == null) {
            node.recordedBefore = scope.values
                    .getFieldBefore(key.name, name, node.offset + (node.serial == 0 ? 0 : 1))
                    .value();
            scope.byteCount += scope.countHeapBytes(node.recordedBefore);
        }
        return node.recordedBefore;
    }

    @SuppressWarnings("ReferenceEquality")
    private void fold(FieldNode node) {
        node.pending = false;
        scope.workCount++;
        DirtyValue entry = getEntry(node);
        boolean isAsRecorded =
                node.access == null ? node.recordedAfter == null && node.base == null : node.access == node.recorded;
        DirtyValue exit = entry == null && isAsRecorded && !node.undecided ? null : runAccess(node, entry);
        exit = shiftedPuts == null ? exit : shiftedPuts.guessExit(node, exit);
        boolean hasChanged = !Objects.equals(exit, node.exit);
        node.exit = exit;
        if (hasChanged) {
            markChanged();
            if (node.next != null) {
                markPending(node.next);
            }
        }
        if (exit != null && !node.linked && !tryDeferLink(node)) {
            linkNext(node);
        }
    }

    /** A record far beyond the window would take a random disk read now, and another when the window reaches it. */
    private boolean tryDeferLink(FieldNode node) {
        long timestamp = node.next == null ? getEvents().estimateTimestamp(this, node.offset) : 0;
        if (timestamp <= Math.max(scope.maxFoldedTimestamp, node.order.timestamp())) {
            return false;
        }
        deferredLink = node;
        deferredTimestamp = timestamp;
        scope.schedule(this, timestamp);
        return true;
    }

    private void resumeLink(FieldNode node) {
        deferredLink = null;
        if (node.exit != null) {
            linkNext(node);
        }
    }

    private EventCursor getEvents() {
        if (events == null) {
            events = new EventCursor();
        }
        return events;
    }

    private @Nullable DirtyValue runAccess(FieldNode node, @Nullable DirtyValue entry) {
        Value recordedBefore = getRecordedBefore(node, entry);
        var result = new AccessResult(this, recordedBefore, entry, node.access);
        if (result.unevaluated || operations != null) {
            getOperations().setWaiting(node, result.unevaluated);
        }
        if ((result.differs || (node.undecided && !result.undecided && node.owner != null))
                && !scope.isRemoved.test(node.requestId)) {
            scope.suspects.add(new Suspect(key.name, node.owner, node.offset, false));
            if (scope.context.replays && LinkChain.isLink(node.access)) {
                chain = chain == null ? new LinkChain(this) : chain;
                chain.extendFrontier(node, entry != null && entry.inChain());
            }
        }
        node.undecided = result.undecided;
        Value recorded = node.recordedAfter == null ? recordedBefore : node.recordedAfter;
        boolean lostOperation = result.lostOperation
                || (!scope.context.replays && node.access == null && Access.hasPart(node.base, Access.Apply.class));
        if (node.changesWrites && scope.context.job.trace().scope() != null) {
            result.includeMemberWrites(Access.listWrites(node.base, name));
        }
        if (pinned
                || (!result.uncertain
                        && !lostOperation
                        && result.subsetRange == null
                        && result.value.equals(recorded))) {
            return null;
        } else if (entry != null
                && node.recordedAfter == null
                && !node.changesWrites
                && !Access.hasWrite(node.access)) {
            return entry;
        }
        boolean inChain = node.changesWrites
                ? LinkChain.isLink(node.recorded) || LinkChain.isLink(node.access)
                : entry != null && entry.inChain();
        long sourceId = node.changesWrites ? node.requestId : entry == null ? Ids.NONE : entry.sourceId();
        return new DirtyValue(
                recorded, result.value, sourceId, result.uncertain, lostOperation, inChain, result.subsetRange);
    }

    /** Returns a node before {@code site} whose writes this repair changes: the last if it is near, else the first. */
    @Nullable FieldNode findChangeBefore(StepSite site) {
        if (changedNodeCount == 0 || !firstChange.isBefore(site.order())) {
            return null;
        }
        FieldNode node = nodes.findFloor(site.order(), site.getSerial());
        for (int count = 0; node != null && count < MAX_SEARCHED_NODES; count++, node = node.previous) {
            if (node.changesWrites && node.order.isBefore(site.order())) {
                return node;
            }
        }
        FieldNode first = nodes.findCeiling(firstChange);
        return first != null && first.changesWrites ? first : null;
    }

    @Nullable FieldNode findNode(StepSite site) {
        FieldNode node = nodes.findFloor(site.order(), site.getSerial());
        return node != null && node.compareTo(site.order(), site.getSerial()) == 0 ? node : null;
    }

    void linkNext(FieldNode node) {
        if (node.linked) {
            return;
        }
        node.linked = true;
        deferredLink = node.equals(deferredLink) ? null : deferredLink;
        FieldNode next = node.next;
        LoadedRecord record = getEvents()
                .findNext(this, node.offset, next == null ? Long.MAX_VALUE : next.offset - (next.serial == 0 ? 1 : 0));
        if (record != null) {
            getNode(record);
        }
    }
}
