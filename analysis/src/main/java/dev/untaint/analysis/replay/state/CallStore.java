package dev.untaint.analysis.replay.state;

import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.analysis.replay.field.FieldScope;
import dev.untaint.analysis.replay.field.KeyFields;
import dev.untaint.analysis.replay.field.PlacedStep;
import dev.untaint.analysis.replay.field.StepSite;
import dev.untaint.analysis.replay.message.CallOrigin;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.KeyName;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys and calls of one partition. It creates a call from its records and its last revision, and encodes the calls
 * that have not been used for the longest time. One thread uses it at a time.
 */
public final class CallStore {
    private static final int EXPANDED_CALL_BYTES = 1_200;
    private static final int EXPANDED_STEP_BYTES = 400;

    /** Encoding a call is cheapest while it is in the CPU cache, and before a collection has copied it. */
    private static final int MAX_SETTLED_CALLS = 32;

    private static final int MAX_PACKED_BYTES = 32 << 20;

    private static final int REVISION_BYTES = 110;

    private record KeyId(String service, String key) {}

    private final FieldScope scope;
    private final ReplayContext context;
    private final List<Integer> lostEpochs;
    private final long maxExpandedBytes;
    private final Map<KeyId, KeyState> keys = new HashMap<>();
    private final Long2ObjectOpenHashMap<CallState> callsByRequest = new Long2ObjectOpenHashMap<>();

    /** The calls that expect a message, the least recently evaluated first. */
    private final CallList waiting = new CallList();

    /** The calls that have settled last. Some may have been evaluated again, or encoded. */
    private final ArrayDeque<CallData> settled = new ArrayDeque<>();

    /** The other calls that may be encoded: those that are loaded or changed, and not evaluated since. */
    private final CallList unevaluated = new CallList();

    private final ByteArena arena;
    private long expandedBytes;

    public CallStore(FieldScope scope, long maxExpandedBytes) {
        this.scope = scope;
        this.maxExpandedBytes = maxExpandedBytes;
        context = scope.context;
        lostEpochs = context.job.setup().lostEpochs();
        arena = new ByteArena(context.allocator);
    }

    public @Nullable KeyState findKey(String service, String key) {
        return keys.get(new KeyId(service, key));
    }

    /** Returns the head of the list of the request's calls. */
    public @Nullable CallState findFirstCall(long requestId) {
        return callsByRequest.get(requestId);
    }

    public @Nullable CallState findCall(CallAddress address) {
        CallState call = callsByRequest.get(address.requestId());
        while (call != null
                && !(call.path.equals(address.path())
                        && call.key.fields.name.key().equals(address.key())
                        && call.key.fields.name.service().equals(address.service()))) {
            call = call.nextOfRequest;
        }
        return call;
    }

    /**
     * Returns null if the call has neither a record, nor a revision, nor an {@code origin}.
     *
     * @param epoch if the call has no record, none of its steps has ever had an earlier epoch
     */
    public @Nullable CallState loadCall(CallAddress address, int epoch, @Nullable CallOrigin origin) {
        CallState call = findCall(address);
        if (call != null) {
            loadRevisions(call.key, epoch);
            return call;
        }
        LongArrayList offsets = address.path().indexOf('-') >= 0
                ? null
                : scope.records.getIndex(address.requestId()).offsetsByPath().get(address.path());
        return loadCall(
                address,
                offsets == null ? List.of() : readRecords(address.requestId(), offsets.toLongArray()),
                epoch,
                origin);
    }

    /** Returns the call of a step. */
    public CallState loadCall(LoadedRecord record) {
        CallAddress address = record.getCallAddress();
        StepDetails details = record.getStep().details();
        CallState call = findCall(address);
        // The callee of a resumable request may have run twice, if a loss of its caller's records was accepted.
        boolean isWholeCall = details.stepIndex() == 0
                && details.callOutcome() != null
                && (address.path().isEmpty()
                        || (details.keyedRun() == null
                                && record.getStep().request().parentId() == Ids.NONE));
        if (call == null && (record.isStandalone() || isWholeCall)) {
            call = loadCall(address, List.of(record), record.order.epoch(), null);
        } else if (call != null && details.stepIndex() == 0 && call.timestamp != record.order.timestamp()) {
            requireSingleExecution(call, record);
        }
        call = call != null ? call : loadCall(address, record.order.epoch(), null);
        if (call == null) {
            throw ReplayRefusedException.createForExpiredRecord(scope.context);
        }
        return call;
    }

    /** A call that has run twice stops its request, unless it was loaded before its second run was recorded. */
    private void requireSingleExecution(CallState call, LoadedRecord firstStep) {
        List<LoadedRecord> records = getData(call).original.records;
        if (!firstStep.isStandalone()
                && !firstStep.isAbortedAttempt()
                && !records.isEmpty()
                && !records.getFirst().isAbortedAttempt()
                && Original.getStepIndex(records.getFirst()) == 0
                && records.stream().noneMatch(record -> record.offset == firstStep.offset)) {
            throw new ReplayRefusedException(
                    "call '" + call.path + "' of request " + Ids.formatRequestId(call.requestId)
                            + " has run twice, as after an accepted loss; use the mode `remove`");
        }
    }

    private @Nullable CallState loadCall(
            CallAddress address, List<LoadedRecord> records, int epoch, @Nullable CallOrigin origin) {
        KeyState key = findKey(address.service(), address.key());
        if (key == null) {
            ShardInfo owner = context.getOwner(address.service(), address.key());
            key = new KeyState(new KeyFields(
                    scope,
                    new KeyName(
                            owner.service(), address.key(), owner.id(), Terms.ofKey(owner.service(), address.key()))));
            keys.put(new KeyId(owner.service(), address.key()), key);
            scope.byteCount += KeyState.BYTES + address.key().length();
        }
        CallState call = loadRevisions(
                        key,
                        records.isEmpty()
                                ? epoch
                                : Math.min(epoch, records.getFirst().order.epoch()))
                ? findCall(address)
                : null;
        return call != null ? call : createCall(key, address.requestId(), address.path(), records, origin);
    }

    private List<LoadedRecord> readRecords(long requestId, long[] offsets) {
        List<LoadedRecord> records = new ArrayList<>(offsets.length);
        for (long offset : offsets) {
            LoadedRecord record = scope.records.findRecord(offset);
            if (record == null) {
                throw ReplayRefusedException.createForExpiredRequest(scope.context, requestId);
            }
            records.add(record);
        }
        return records;
    }

    /** Puts the steps that earlier replays gave to the key into its fields, if that is due. Returns whether it was. */
    private boolean loadRevisions(KeyState key, int epoch) {
        if (key.revisions != null || !context.earlier.hasRevisionsAfter(epoch)) {
            return false;
        }
        KeyName name = key.fields.name;
        Map<CallId, Long> revisions = new LinkedHashMap<>();
        Map<Integer, Map<CallId, Long>> revisionsByEpoch = new TreeMap<>();

        RevisionLog.visitKey(
                scope.records.reader,
                context.topology,
                context.job.trace().earlierClosures(),
                name.service(),
                name.key(),
                Long.MAX_VALUE,
                record -> {
                    if (record instanceof StreamRecord.SendAdded added) {
                        key.addRelease(added);
                    } else if (record instanceof StreamRecord.Revised revised) {
                        addRevision(
                                key,
                                revised,
                                revisionsByEpoch.computeIfAbsent(revised.epoch(), _ -> new LinkedHashMap<>()));
                    }
                });
        revisionsByEpoch.values().forEach(revisions::putAll);
        scope.byteCount -= REVISION_BYTES
                * (revisionsByEpoch.values().stream().mapToLong(Map::size).sum() - revisions.size());
        if (!lostEpochs.isEmpty()) {
            key.revisionEpochs = new HashMap<>();
            revisionsByEpoch.forEach(
                    (revisionEpoch, calls) -> calls.keySet().forEach(id -> key.revisionEpochs.put(id, revisionEpoch)));
        }
        key.revisions = revisions.isEmpty() ? Map.of() : revisions;

        for (CallId id : revisions.keySet()) {
            if (!context.earlier.isRemoved(id.requestId())) {
                CallAddress address = new CallAddress(name.service(), name.key(), id.requestId(), id.callPath());
                pack(getData(Objects.requireNonNull(loadCall(address, epoch, null))));
                scope.account.reserve(0);
            }
        }
        return true;
    }

    private void addRevision(KeyState key, StreamRecord.Revised revised, Map<CallId, Long> revisions) {
        KeyRevision revision = KeyRevision.decode(revised.revision());
        revision.fields().forEach(field -> key.fields.addEarlierRevision(revised.epoch(), field));
        for (CallRevision call : revision.calls()) {
            CallId id = new CallId(call.request().id(), call.path());
            if (call.kind() == CallRevision.Kind.UNCHANGED) {
                scope.byteCount -= revisions.remove(id) == null ? 0 : REVISION_BYTES;
                continue;
            }
            ByteWriter encoded = scope.encodeTemporarily(
                    CallRevision.CODEC,
                    new CallRevision(
                            call.request(),
                            call.path(),
                            call.handler(),
                            call.kind(),
                            call.execution(),
                            call.outline(),
                            call.orders(),
                            call.binding(),
                            call.keyedRun(),
                            CallChanges.createBase(call.changes().newChild())));
            long address = storeBytes(ByteArena.NONE, encoded);
            scope.byteCount += revisions.put(id, address) == null ? REVISION_BYTES : 0;
        }
        scope.account.reserve(0);
    }

    private @Nullable CallState createCall(
            KeyState key, long requestId, String path, List<LoadedRecord> records, @Nullable CallOrigin given) {
        CallRevision revision = findRevision(key, requestId, path);
        if (records.isEmpty() && revision == null && given == null) {
            return null;
        }
        CallState call = new CallState(key, requestId, scope.internName(path));
        ChildBinding binding = revision == null ? null : revision.binding();
        call.timestamp = !records.isEmpty()
                ? records.getFirst().order.timestamp()
                : binding == null ? 0 : binding.getDueOrder().timestamp();
        call.nextOfRequest = callsByRequest.put(requestId, call);
        scope.byteCount += CallState.BYTES;
        CallData data = createData(
                call,
                records,
                revision,
                revision == null
                        ? given
                        : new CallOrigin(revision.request(), revision.handler(), revision.keyedRun(), 0));
        if (!data.wasRemoved) {
            checkMovedSteps(data);
            for (int index = 0; index < data.original.steps.size(); index++) {
                data.placed.add(PlacedStep.create(data.getRecordedSite(index), null));
            }
            data.placeBaseSteps(true);
        }
        if (!lostEpochs.isEmpty()
                && (lostEpochs.contains(getRevisionEpoch(call))
                        || context.earlier.isInClosure(requestId, lostEpochs))) {
            reopenCall(data);
        }
        onChange(data);
        return call;
    }

    /** A lost repair has changed the call, so its shard may lack that change, and its callers and callees too. */
    private void reopenCall(CallData data) {
        boolean isKept = !context.earlier.isRemoved(data.call.requestId);
        data.active |= isKept && !data.original.lacksHandler();
        for (int index = 0; index < data.original.steps.size(); index++) {
            PlacedStep recorded = PlacedStep.create(data.getRecordedSite(index), null);
            if (isKept && data.wasRemoved) {
                data.fields.replaceStep(recorded, null, true);
            }
            data.fields.markStale(recorded);
        }
        CallRevision revision = data.revision;
        List<ExecutedStep> steps = revision == null || revision.execution() == null
                ? List.of()
                : revision.execution().steps();
        for (int index = 0;
                revision != null
                        && index < Math.min(steps.size(), revision.orders().size());
                index++) {
            data.fields.markStale(
                    PlacedStep.create(data.getSite(index, revision.orders().get(index)), steps.get(index)));
        }
    }

    private static int getRevisionEpoch(CallState call) {
        return call.key.revisionEpochs.getOrDefault(new CallId(call.requestId, call.path), 0);
    }

    /** A call stays as its removal has left it if the revision that restores it is lost. */
    private boolean wasRemoved(CallState call) {
        int restoringEpoch = lostEpochs.isEmpty() ? 0 : context.earlier.findRestoringEpoch(call.requestId);
        return context.earlier.isRemoved(call.requestId)
                || (lostEpochs.contains(restoringEpoch) && getRevisionEpoch(call) < restoringEpoch);
    }

    /** A step that an earlier replay has moved can still be retained when its record has expired. */
    private void checkMovedSteps(CallData data) {
        List<StepOrder> orders =
                data.revision == null || data.revision.execution() != null ? List.of() : data.revision.orders();
        for (int index = 0; index < orders.size(); index++) {
            if (data.original.findRecord(index) == null
                    && orders.get(index).tiePath().length > 0
                    && Timestamps.getTimeMillis(orders.get(index).timestamp())
                            >= context.job.trace().coveredFromMillis()) {
                throw new ReplayRefusedException("request " + Ids.formatRequestId(data.call.requestId)
                        + " is passing retention; try again later");
            }
        }
    }

    private @Nullable CallRevision findRevision(KeyState key, long requestId, String path) {
        Long address = key.revisions == null ? null : key.revisions.get(new CallId(requestId, path));
        return address == null ? null : CallRevision.CODEC.decode(arena.getBytes(address));
    }

    private CallData createData(
            CallState call, List<LoadedRecord> records, @Nullable CallRevision revision, @Nullable CallOrigin given) {
        CallOrigin origin = records.isEmpty()
                ? Objects.requireNonNull(given)
                : readOrigin(records.getFirst().getStep());
        CallData data = new CallData(call, origin, new Original(call.path, records), revision, wasRemoved(call));
        call.data = data;
        call.revised = revision != null || data.wasRemoved;
        scope.workCount += 1 + records.size();
        return data;
    }

    private static CallOrigin readOrigin(StreamRecord.Step first) {
        return new CallOrigin(first.request(), first.handler(), first.details().keyedRun(), first.epoch());
    }

    /** The result is valid until the next {@link #packOldest}. */
    public CallData getData(CallState call) {
        if (call.data != null) {
            return call.data;
        }
        CallData.Packed packed = CallData.Packed.CODEC.decode(arena.getBytes(call.packed));
        CallData data = createData(
                call,
                readRecords(call.requestId, packed.offsets()),
                findRevision(call.key, call.requestId, call.path),
                packed.origin());
        data.unpack(packed);
        onChange(data);
        return data;
    }

    /**
     * Adds a record that the end offset has just passed. Its step is not in the corrected history until it is
     * placed.
     */
    public void addRecord(CallData data, LoadedRecord record) {
        if (!data.original.records.isEmpty() && record.offset <= data.original.records.getLast().offset) {
            return;
        }
        data.truncateSteps(
                data.chosen == null ? Math.min(data.committedCount, Original.getStepIndex(record)) : 0, false);
        List<LoadedRecord> records = new ArrayList<>(data.original.records);
        records.add(record);
        data.origin = readOrigin(records.getFirst().getStep());
        data.original = new Original(data.call.path, records);
        data.fields.replaceStep(PlacedStep.create(new StepSite(data.call, record.order, record), null), null, false);
        data.chosen = null;
        data.rerun = null;
        data.outline = null;
        data.verified = false;
        data.furtherReads = List.of();
        data.executorObstacle = null;
        onChange(data);
    }

    /** Must follow a result of an executor. */
    public void onChange(CallData data) {
        updateAccountedBytes(data);
        unevaluated.addLast(data.unevaluatedEntry);
    }

    /** Must follow a message. It takes constant time, since a call may get thousands between two evaluations. */
    public void onMessage(CallData data, EngineMessage message) {
        long byteCount = ContentSizes.countBytes(message);
        if (byteCount > 0) {
            setAccountedBytes(data, data.accountedBytes + byteCount);
            unevaluated.addLast(data.unevaluatedEntry);
        }
    }

    private void updateAccountedBytes(CallData data) {
        long byteCount = ContentSizes.countBytes(data)
                + EXPANDED_CALL_BYTES
                + (long) EXPANDED_STEP_BYTES * (data.placed.size() + data.links.callees.size());
        // The bindings and each step have a copy of the tie path.
        byteCount += (2L + data.placed.size())
                * (data.links.sendBinding == null
                        ? (long) Long.BYTES * data.position.length
                        : data.links.sendBinding.binding().getDueOrder().getTieBytes());
        for (LoadedRecord record : data.original.records) {
            byteCount += record.byteCount;
        }
        setAccountedBytes(data, byteCount);
    }

    /** Must follow each evaluation. */
    public void onUse(CallData data) {
        updateAccountedBytes(data);
        unevaluated.remove(data.unevaluatedEntry);

        boolean waits = (!data.settled && !data.call.deferred)
                || (data.active && data.hasCaller() && data.links.binding == null);
        if (waits) {
            waiting.addLast(data.waitingEntry);
        } else {
            settled.add(data);
            waiting.remove(data.waitingEntry);
        }
    }

    public int getWaitingCount() {
        return waiting.size();
    }

    /**
     * Returns that of the call which has waited longest, if it is sure to get a response, or {@link
     * Long#MAX_VALUE}.
     */
    public long getWaitingTimestamp() {
        return waiting.isEmpty() || waiting.getFirst().settled ? Long.MAX_VALUE : waiting.getFirst().call.timestamp;
    }

    /**
     * Encodes the calls that are not likely to be used soon, and if memory is short all that are not executing, other
     * than {@code kept}. {@code beforePacking} gets each of them.
     */
    @SuppressWarnings("ReferenceEquality")
    public void packOldest(@Nullable CallState kept, Consumer<CallData> beforePacking) {
        while (settled.size() > MAX_SETTLED_CALLS
                || (expandedBytes > maxExpandedBytes && settled.size() + waiting.size() > 0)) {
            CallData data = settled.isEmpty() ? waiting.removeFirst() : settled.remove();
            if (data.call.data == data && (data.isUnsettled() || data.call == kept)) {
                unevaluated.add(data.unevaluatedEntry);
            } else if (data.call.data == data) {
                beforePacking.accept(data);
                pack(data);
            }
        }
        // A hot key's partition may use the shares of the others, since these calls are needed again.
        while (!unevaluated.isEmpty()
                && expandedBytes > maxExpandedBytes
                && (expandedBytes > 2 * context.memory.cacheBytes || context.memory.isScarce())
                && (unevaluated.size() > 1 || unevaluated.getFirst().call != kept)) {
            CallData data = unevaluated.removeFirst();
            if (data.call == kept) {
                unevaluated.addLast(data.unevaluatedEntry);
            } else if (!data.executing) {
                beforePacking.accept(data);
                pack(data);
            }
        }
    }

    private void pack(CallData data) {
        waiting.remove(data.waitingEntry);
        unevaluated.remove(data.unevaluatedEntry);
        ByteWriter encoded = scope.encodeTemporarily(CallData.Packed.CODEC, data.pack());
        if (encoded.size() > MAX_PACKED_BYTES) {
            return;
        }
        setAccountedBytes(data, 0);
        data.call.packed = storeBytes(data.call.packed, encoded);
        data.call.data = null;
    }

    /** See {@link ByteArena#replace}. */
    private long storeBytes(long address, ByteWriter encoded) {
        scope.byteCount -= arena.getAllocatedBytes();
        long newAddress = arena.replace(address, encoded.getArray(), encoded.size());
        scope.byteCount += arena.getAllocatedBytes();
        return newAddress;
    }

    private void setAccountedBytes(CallData data, long byteCount) {
        expandedBytes += byteCount - data.accountedBytes;
        scope.byteCount += byteCount - data.accountedBytes;
        data.accountedBytes = byteCount;
    }
}
