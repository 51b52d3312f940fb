package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.analysis.replay.read.KeyName;
import dev.untaint.analysis.replay.read.KeyVersions;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.Difference;
import dev.untaint.model.replay.FieldRevision;
import dev.untaint.model.replay.Observations;
import dev.untaint.model.replay.StepOrder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of one key in the corrected history. Its calls put their steps here. One thread uses it at a time. */
public final class KeyFields {
    private record RevisedField(int epoch, String field) {}

    /** A field that a step sees differently. */
    public record FieldDifference(String field, Value recorded, Value corrected, long sourceId) {
        public Difference toDifference(int stepIndex) {
            return new Difference(Difference.Kind.FIELD, stepIndex, field, recorded, corrected, sourceId);
        }
    }

    public final KeyName name;

    public final FieldScope scope;
    private Map<String, FieldState> fields = Map.of();

    /** For the fields without a state. Until it is folded, a state with only such accesses is equivalent to none. */
    private Map<String, DeferredAccesses> deferredFields = Map.of();

    private Map<RevisedField, StepOrder> revisedOrders = Map.of();
    private @Nullable KeyScans scans;
    private @Nullable KeyVersions versions;
    private @Nullable TiedSteps tiedSteps;
    private boolean searchedForScans;

    public KeyFields(FieldScope scope, KeyName name) {
        this.scope = scope;
        this.name = name;
    }

    /** Takes a revision of the committed repair with {@code epoch}. */
    public void addEarlierRevision(int epoch, FieldRevision revision) {
        revisedOrders = revisedOrders.isEmpty() ? new HashMap<>() : revisedOrders;
        revisedOrders.put(new RevisedField(epoch, revision.field()), revision.firstChange());
        scope.byteCount += FieldNode.BYTES;
    }

    StepOrder findRevisedOrder(int epoch, String field) {
        return revisedOrders.getOrDefault(new RevisedField(epoch, field), StepOrder.MAX);
    }

    /**
     * Replaces one step of a call. Either may be null.
     *
     * @param isBase an earlier repair has made the change
     */
    public void replaceStep(@Nullable PlacedStep before, @Nullable PlacedStep after, boolean isBase) {
        if (scope.context.replays && (TiedSteps.needsCheck(before) || TiedSteps.needsCheck(after))) {
            tiedSteps = tiedSteps == null ? new TiedSteps(scope, name) : tiedSteps;
            tiedSteps.replaceStep(before, after);
        }

        boolean isInPlace = before != null
                && after != null
                && before.site().order().equals(after.site().order());
        if (before != null) {
            for (String field : before.accesses().fields().keySet()) {
                if (after == null || !isInPlace || after.accesses().findAccess(field) == null) {
                    setAccess(field, before.site(), null, isBase);
                }
            }
            setScan(before, false);
        }
        if (after != null) {
            after.accesses().fields().forEach((field, access) -> {
                if (before == null
                        || !isInPlace
                        || !access.access().equals(before.accesses().findAccess(field))) {
                    setAccess(field, after.site(), access.access(), isBase);
                }
            });
            setScan(after, true);
        }
    }

    /** The fields that {@code step} writes may have values that do not follow from the earlier repairs. */
    public void markStale(PlacedStep step) {
        step.accesses().fields().forEach((field, access) -> {
            if (Access.hasWrite(access.access())) {
                getField(field).markStale(step.site());
            }
        });
    }

    private void setAccess(String field, StepSite site, @Nullable Access access, boolean isBase) {
        scope.workCount++;
        if (isBase && !fields.containsKey(field)) {
            deferredFields = deferredFields.isEmpty() ? new LinkedHashMap<>(2) : deferredFields;
            deferredFields
                    .computeIfAbsent(scope.internName(field), _ -> new DeferredAccesses(scope))
                    .add(site, access);
        } else if (isBase) {
            getField(field).setBaseAccess(site, access);
        } else {
            getField(field).setAccess(site, access);
        }
    }

    private void setScan(PlacedStep placed, boolean isPresent) {
        Set<String> excluded = placed.accesses().writtenBeforeScan();
        if (excluded == null) {
            return;
        }
        boolean isUnchanged = placed.step() == null && !placed.site().owner().isRevised();
        if (placed.step() == null) {
            getScans().setReplaced(Objects.requireNonNull(placed.site().record()), !(isPresent && isUnchanged));
        }
        if (!isPresent) {
            getScans().removeScan(placed.site());
        } else if (!isUnchanged) {
            getScans().addScan(placed.site(), getScanDigest(placed, excluded), excluded);
        }
    }

    private long getScanDigest(PlacedStep placed, Set<String> excluded) {
        return placed.step() != null
                ? placed.step().scanDigest()
                : Observations.digestFields(getRecordedValues(placed.site()), excluded);
    }

    /** Returns a field in which {@code placed} would see a difference, or null. The step need not be in the overlay. */
    public @Nullable FieldDifference findDifference(PlacedStep placed) {
        FieldDifference found = compareStep(placed);
        return found == null || found.sourceId != Ids.NONE || scope.context.replays
                ? found
                : new FieldDifference(
                        found.field, found.recorded, found.corrected, findRemovedWriter(found.field, placed.site()));
    }

    /**
     * Returns the cause of a removal. No dirty value carries the source of a write that an earlier replay has added,
     * since the store lacked it until that replay's compensation. An empty {@code field} stands for all.
     */
    private long findRemovedWriter(String field, StepSite site) {
        FieldNode last = null;
        for (FieldState state : field.isEmpty()
                ? fields.values()
                : Stream.ofNullable(fields.get(field)).toList()) {
            FieldNode node = state.findChangeBefore(site);
            last = last == null || (node != null && last.order.isBefore(node.order)) ? node : last;
        }
        return last == null ? Ids.NONE : last.requestId;
    }

    private @Nullable FieldDifference compareStep(PlacedStep placed) {
        StepSite site = placed.site();
        boolean isInBase = !site.owner().isRevised();
        for (Map.Entry<String, StepAccesses.FieldAccess> entry :
                placed.accesses().fields().entrySet()) {
            String field = entry.getKey();
            Access access = entry.getValue().access();
            Access recorded = site.getRecordedAccesses().findAccess(field);
            FieldState state = fields.get(field);
            boolean isUnchanged = isInBase && access.equals(recorded);
            if (isUnchanged && (state == null || state.isUnaffectedAt(site.order()))) {
                continue;
            }
            if (!isUnchanged && isCounted(field, site) && CounterState.hasOnlyAdds(access)) {
                continue;
            }
            DirtyValue dirty = findDirtyValue(field, site);
            Value recordedValue = dirty == null ? getRecordedValue(field, site) : dirty.recorded();
            if (seesDifference(field, site, access, recordedValue, dirty)) {
                return dirty == null
                        ? new FieldDifference(field, recordedValue, recordedValue, Ids.NONE)
                        : describe(field, dirty);
            }
        }
        Set<String> excluded = placed.accesses().writtenBeforeScan();
        if (excluded == null) {
            return null;
        }
        return isInBase && placed.step() == null
                ? findDirtyField(Objects.requireNonNull(site.record()))
                : findScanDifference(site, getScanDigest(placed, excluded), excluded);
    }

    /** Returns whether a rerun of the call with {@code steps} must wait for a result of this key. */
    public boolean mustWaitForBatch(List<PlacedStep> steps) {
        for (PlacedStep placed : steps) {
            for (String field : placed.accesses().fields().keySet()) {
                FieldState state = fields.get(field);
                if (state != null && state.chain != null && state.chain.mustWait(placed.site())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Has the later links of the chains run with the call that has {@code steps}. */
    public void startBatches(List<PlacedStep> steps) {
        for (PlacedStep placed : steps) {
            for (String field : placed.accesses().fields().keySet()) {
                FieldState state = fields.get(field);
                if (state != null && state.chain != null) {
                    state.chain.startBatch(placed.site());
                }
            }
        }
    }

    /** Notes that a bound call keeps {@code placed}. See {@link ShiftedPuts#onChecked}. */
    public void confirmStep(PlacedStep placed, boolean followsOutdatedReply) {
        placed.accesses().fields().forEach((field, access) -> {
            FieldState state = access.access() instanceof Access.Put put && put.value() instanceof Value.Int
                    ? fields.get(field)
                    : null;
            if (state != null) {
                state.confirmPut(placed.site(), followsOutdatedReply);
            }
        });
    }

    /** See {@link ShiftedPuts#onInvalidRerun}. */
    public void expectPut(String field, StepSite site, long observed, long written, boolean followsOutdatedReply) {
        getField(field).expectPut(site, observed, written, followsOutdatedReply);
    }

    /** Like {@link #findDifference}, for a step that will not be placed, so that no counter checks its adds. */
    public @Nullable FieldDifference findDifferenceWithoutCounters(PlacedStep placed) {
        placed.accesses().fields().forEach((field, access) -> {
            if (Access.hasPart(access.access(), Access.Add.class)) {
                getField(field).startFold(placed.site().order());
            }
        });
        return findDifference(placed);
    }

    /**
     * Returns a field on which {@link #findDifference} has accepted an observation of {@code placed} only until an
     * executor evaluates an operation of that step, or null. None does unless the step is placed.
     */
    public @Nullable FieldDifference findUnevaluatedField(PlacedStep placed) {
        for (Map.Entry<String, StepAccesses.FieldAccess> entry :
                placed.accesses().fields().entrySet()) {
            String field = entry.getKey();
            Access access = entry.getValue().access();
            if (!Access.hasPart(access, Access.Apply.class) && !Access.hasPart(access, Access.DerivedRead.class)) {
                continue;
            }
            DirtyValue dirty = findDirtyValue(field, placed.site());
            Value recorded = dirty == null ? getRecordedValue(field, placed.site()) : dirty.recorded();
            AccessResult result = new AccessResult(getField(field), recorded, dirty, access);
            if (result.unevaluated && result.undecided) {
                return dirty == null
                        ? new FieldDifference(field, recorded, recorded, Ids.NONE)
                        : describe(field, dirty);
            }
        }
        return null;
    }

    /** Returns whether {@link #findDifference} has checked {@code placed} on a value that awaits an operation. */
    public boolean hasUncertainValue(PlacedStep placed) {
        StepAccesses accesses = placed.accesses();
        boolean isScan = accesses.writtenBeforeScan() != null;
        for (String field : isScan ? fields.keySet() : accesses.fields().keySet()) {
            FieldState state = fields.get(field);
            if (state != null
                    && (state.isUncertainBefore(placed.site())
                            || awaitsOwnOperation(state, placed.site(), accesses.findAccess(field)))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code access} observes the result of its own operation, which no executor has evaluated. */
    private boolean awaitsOwnOperation(FieldState state, StepSite site, @Nullable Access access) {
        if (!Access.hasPart(access, Access.Apply.class) && !Access.hasPart(access, Access.DerivedRead.class)) {
            return false;
        }
        DirtyValue dirty = findDirtyValue(state.name, site);
        Value recorded = dirty == null ? getRecordedValue(state.name, site) : dirty.recorded();
        return new AccessResult(state, recorded, dirty, access).undecided;
    }

    private boolean seesDifference(
            String field, StepSite site, Access access, Value recorded, @Nullable DirtyValue dirty) {
        // A plain read of an unchanged field needs no state for it.
        if (dirty == null && access instanceof Access.Get(Value result)) {
            return result != null && !result.equals(recorded);
        }
        LoadedRecord record = site.record();
        if (dirty != null
                && dirty.lostOperation()
                && record != null
                && record.getStep().request().isReconciler()) {
            // A reconciler reads nothing, so only an add that does not apply removes it.
            return seesDifference(field, site, access, recorded, dirty.withoutLostOperation());
        }
        FieldState state = getField(field);
        AccessResult result = new AccessResult(state, recorded, dirty, access);
        // An unchecked step would displace the rerun's at each evaluation, and never stay until an executor checks it.
        return result.unevaluated
                ? new AccessResult(state, recorded, dirty, access, state.findRerunAccess(site)).differs
                : result.differs;
    }

    /** Returns whether an add is checked later, by a counter or by the fold that replaces it. */
    public boolean isCounted(String field, StepSite site) {
        FieldState state = fields.get(field);
        return (state == null || state.start.equals(StepOrder.MAX))
                && !scope.context.earlier.hasRepairAfter(site.order().epoch());
    }

    /** Returns the corrected value before the step at {@code site}. */
    public Value getValue(String field, StepSite site) {
        DirtyValue dirty = findDirtyValue(field, site);
        return dirty == null ? getRecordedValue(field, site) : dirty.corrected();
    }

    /** Returns what the fold assumes after {@code placed}, if the field has the value {@code before}. */
    public Value predictValueAfter(String field, Value before, @Nullable PlacedStep placed) {
        Access access = placed == null ? null : placed.accesses().findAccess(field);
        return Access.hasWrite(access) ? new AccessResult(getField(field), before, null, access).value : before;
    }

    private @Nullable DirtyValue findDirtyValue(String field, StepSite site) {
        FieldState state =
                scope.context.earlier.hasRepairAfter(site.order().epoch()) ? getField(field) : fields.get(field);
        if (state != null && state.counter != null) {
            return state.counter.findStateBefore(state, site);
        }
        return state == null ? null : state.findStateBefore(site.order(), site.getSerial());
    }

    public Value getRecordedValue(String field, StepSite site) {
        LoadedRecord record = site.record();
        if (record != null
                && !record.ops.isEmpty()
                && record.ops.getFirst() instanceof Op.Get get
                && get.field().equals(field)) {
            return getReadValue(get, record);
        }
        FieldState state = fields.get(field);
        Value known = state == null ? null : state.findRecordedBefore(site);
        if (known != null) {
            return known;
        }
        return record != null
                ? scope.values.getValueBefore(name, field, record)
                : scope.values.getFieldBefore(name, field, getOffset(site)).value();
    }

    /** Returns the value before {@code record} of the field that it reads with {@code get}. */
    public Value getReadValue(Op.Get get, LoadedRecord record) {
        FieldState state = get.version() == 0 ? null : fields.get(get.field());
        Value known = state == null ? null : state.findReadValue(get, record);
        return known != null ? known : scope.values.getValueBefore(name, get, record);
    }

    /** Returns a new map of what the store had before {@code site}. It may have absent values. */
    public Map<String, Value> getRecordedValues(StepSite site) {

        versions = versions == null ? new KeyVersions(scope.context, scope.records, name) : versions;
        versions.loadWrites(scope.records, scope.context.endOffset);
        scope.byteCount += versions.drainAllocatedBytes();
        Map<String, Value> values = versions.getValuesBefore(getOffset(site));
        scope.workCount += values.size() / 16;
        return values;
    }

    /** Like {@link #getRecordedValues}, in the corrected history. */
    public Map<String, Value> getValues(StepSite site) {
        Map<String, Value> values = getRecordedValues(site);
        findDirtyValues(site, values.keySet()).forEach((field, dirty) -> values.put(field, dirty.corrected()));
        return values;
    }

    private Map<String, DirtyValue> findDirtyValues(StepSite site, Set<String> recordedFields) {
        if (scope.context.earlier.hasRepairAfter(site.order().epoch())) {
            List.copyOf(deferredFields.keySet()).forEach(this::getField);
            recordedFields.forEach(this::getField);
        }
        Map<String, DirtyValue> dirtyValues = new LinkedHashMap<>();
        for (FieldState state : fields.values()) {
            DirtyValue dirty = state.findStateBefore(site.order(), site.getSerial());
            if (dirty != null) {
                dirtyValues.put(state.name, dirty);
            }
        }
        return dirtyValues;
    }

    /** An uncertain value makes no difference yet: its evaluation repeats the check. */
    @Nullable FieldDifference findScanDifference(StepSite site, long digest, Set<String> excluded) {
        Map<String, Value> values = getRecordedValues(site);
        FieldDifference difference = new FieldDifference("", Value.ABSENT, Value.ABSENT, Ids.NONE);
        boolean isUncertain = false;
        for (Map.Entry<String, DirtyValue> entry :
                findDirtyValues(site, values.keySet()).entrySet()) {
            DirtyValue dirty = entry.getValue();
            if (excluded.contains(entry.getKey())) {
                continue;
            } else if (dirty.lostOperation() || dirty.subsetRange() != null) {
                return describe(entry.getKey(), dirty);
            }
            isUncertain |= dirty.uncertain();
            values.put(entry.getKey(), dirty.corrected());
            difference = difference.sourceId == Ids.NONE ? describe(entry.getKey(), dirty) : difference;
        }
        return isUncertain || Observations.digestFields(values, excluded) == digest ? null : difference;
    }

    /** Checks the scan of a record that the earlier repairs have kept, so that only this repair's changes matter. */
    @Nullable FieldDifference findDirtyField(LoadedRecord record) {
        Set<String> excluded = record.getAccesses().writtenBeforeScan();
        for (FieldState state : fields.values()) {
            if (excluded != null && state.firstChange.isBefore(record.order)) {
                // This also ends a counter, whose summaries do not show a get_all after an add.
                DirtyValue dirty = state.findStateBefore(record.order, 0);
                if (dirty != null && !excluded.contains(state.name) && (dirty.lostOperation() || !dirty.uncertain())) {
                    return describe(state.name, dirty);
                }
            }
        }
        return null;
    }

    private static FieldDifference describe(String field, DirtyValue dirty) {
        return new FieldDifference(field, dirty.recorded(), dirty.corrected(), dirty.sourceId());
    }

    /** Takes a record of this key that the end offset has just passed. */
    public void addTailRecord(LoadedRecord record) {
        for (String field : fields.isEmpty()
                ? Set.<String>of()
                : record.getAccesses().fields().keySet()) {
            FieldState state = fields.get(field);
            if (state != null) {
                state.addTailRecord(record);
            }
        }
        if (scans != null || (searchedForScans && record.getAccesses().writtenBeforeScan() != null)) {
            getScans().checkFrom(record.order, record.offset);
        }
    }

    /** The values from {@code node} on may have changed. */
    void onValuesChanged(FieldNode node) {
        boolean hasScans = scans != null
                || (!searchedForScans
                        && scope.records.findNext(name, Index.KEY_SCAN, name.term(), 0, scope.context.endOffset)
                                != null);
        searchedForScans = true;
        if (hasScans) {
            getScans().checkFrom(node.order, node.offset);
        }
    }

    RecordReader.Location locate(StepOrder order) {
        return scope.records.locate(name, order);
    }

    /** Returns the offset before which the key has exactly the records that precede {@code site}. */
    private long getOffset(StepSite site) {
        return site.record() != null
                ? site.record().offset
                : locate(site.order()).offset() + 1;
    }

    private KeyScans getScans() {
        if (scans == null) {
            scans = new KeyScans(scope, this);
        }
        return scans;
    }

    private FieldState getField(String field) {
        FieldState state = fields.get(field);
        if (state == null) {
            state = new FieldState(scope, this, scope.internName(field));
            if (fields.isEmpty()) {
                fields = Map.of(state.name, state);
            } else {
                fields = fields.size() == 1 ? new LinkedHashMap<>(fields) : fields;
                fields.put(state.name, state);
            }
            scope.byteCount += FieldState.BYTES + field.length();
            DeferredAccesses deferred = deferredFields.isEmpty() ? null : deferredFields.remove(field);
            if (deferred != null) {
                deferred.moveTo(state);
            }
        }
        return state;
    }
}
