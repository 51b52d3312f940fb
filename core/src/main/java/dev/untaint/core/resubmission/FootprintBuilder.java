package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.Suspension;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Collects the {@link Footprint} of one request from its records, in offset order. */
final class FootprintBuilder {
    private final SurvivorHistory history;
    private final IntFunction<ServiceTraits> traitsByShard;
    private final long requestId;
    private final boolean root;
    private final LongArrayList childIds = new LongArrayList();
    private final Map<Long, Rerun.PriorPosition> positionsByField = new LinkedHashMap<>();
    private final Map<Long, Rerun.PriorPosition> lastPositionsByField = new LinkedHashMap<>();
    private final RestoredPositions restoredPositions = new RestoredPositions();
    private final Set<FieldWrites> nonCommutingWrites = new LinkedHashSet<>();
    private final List<Rerun.PriorDescendant> pairableChildren = new ArrayList<>();
    private final Map<Long, Rerun.PriorPosition> positionsByKey = new LinkedHashMap<>();
    private final Set<Footprint.StepWrite> stepWrites = new LinkedHashSet<>();
    private final Set<Footprint.StepRead> stepReads = new LinkedHashSet<>();
    private final List<Footprint.SendStep> sendSteps = new ArrayList<>();
    private final List<Footprint.ParallelCalls> parallelCalls = new ArrayList<>();
    private final Map<String, Integer> calleeCountsByPath = new HashMap<>();
    private final EffectFootprintBuilder effects;
    private @Nullable RequestInfo sender;
    private Footprint.@Nullable Start start;
    private boolean hasSteps;

    FootprintBuilder(
            SurvivorHistory history,
            IntFunction<ServiceTraits> traitsByShard,
            long requestId,
            boolean root,
            List<Rerun.PriorEffect> effects) {
        this.history = history;
        this.traitsByShard = traitsByShard;
        this.requestId = requestId;
        this.root = root;
        this.effects = new EffectFootprintBuilder(effects);
    }

    /** Returns whether there is room for more. */
    boolean addRecord(StoredRecord stored) {
        if (stored.record() instanceof StreamRecord.Step step) {
            RequestInfo request = step.request();
            if (request.id() == requestId) {
                addStep(step, stored.shardId(), stored.position());
            } else {
                sender = removeRerun(request);
            }
        }
        return !isTooLarge();
    }

    private static RequestInfo removeRerun(RequestInfo request) {
        return new RequestInfo(request.id(), request.parentId(), request.principal(), request.traceId());
    }

    private void addStep(StreamRecord.Step step, int shardId, long position) {
        String service = history.getService(shardId);
        ServiceTraits traits = traitsByShard.apply(shardId);
        if (step.input() != null) {
            start = new Footprint.Start(
                    root ? step.request() : removeRerun(step.request()),
                    step.timeMillis(),
                    Math.max(0, step.childDueMillis() - Ids.getTimeMillis(requestId)),
                    traits.resubmittableHandlers().contains(step.handler()));
        }
        addCalls(step);
        long keyTerm = Terms.ofKey(service, step.key());
        hasSteps = true;
        Rerun.PriorPosition keyPosition = findOriginalPosition(step, keyTerm, keyTerm, position);
        if (keyPosition != null) {
            positionsByKey.putIfAbsent(keyTerm, keyPosition);
        }
        for (Op op : step.ops()) {
            if (op instanceof Op.Write write) {
                addWrite(service, step, position, write, traits);
            } else if (op instanceof Op.Send send) {
                addChild(step.request().createChild(send.childId()), send);
                sendSteps.add(new Footprint.SendStep(send.childId(), createStepPoint(step)));
            } else if (step.request().rerun() == null && stepReads.size() < Footprint.MAX_ENTRIES) {
                TreeReads.findReadTerm(keyTerm, op)
                        .ifPresent(term -> stepReads.add(new Footprint.StepRead(
                                TreeWrites.computeCallDigest(keyTerm, step.handler(), step.callPath()),
                                step.details().stepIndex(),
                                createStepPoint(step),
                                term,
                                position)));
            }
        }
        effects.addStep(service, step);
    }

    /**
     * Returns the position at which the access of {@code step} to the field or key {@code term} counts, or null if it
     * counts by time. A restored step counts where its {@link WriteOrigin} did, not at its log {@code position}.
     */
    private static Rerun.@Nullable PriorPosition findOriginalPosition(
            StreamRecord.Step step, long keyTerm, long term, long position) {
        Rerun rerun = step.request().rerun();
        Rerun.PriorPosition inherited = rerun == null ? null : rerun.findPosition(term);
        if (inherited != null) {
            return inherited;
        }
        // An unstarted delayed request ignores the result, but the ordinary periods that follow it do not.
        if (rerun == null || rerun.isUnstartedDelayedRequest()) {
            return new Rerun.PriorPosition(term, position, step.timeMillis());
        }
        Rerun.PriorPosition keyPosition = rerun.findPosition(keyTerm);
        return keyPosition == null
                ? null
                : new Rerun.PriorPosition(term, keyPosition.position(), keyPosition.timeMillis());
    }

    private static Footprint.StepPoint createStepPoint(StreamRecord.Step step) {
        return new Footprint.StepPoint(step.callPath(), step.timestamp());
    }

    private void addCalls(StreamRecord.Step step) {
        for (Suspension suspension : step.details().suspensions()) {
            if (suspension.kind() == Suspension.Kind.CALLS) {
                int count = suspension.replies().size();
                int endIndex = calleeCountsByPath.merge(step.callPath(), count, Integer::sum);
                if (count > 1 && parallelCalls.size() < Footprint.MAX_ENTRIES) {
                    parallelCalls.add(new Footprint.ParallelCalls(step.callPath(), endIndex - count, count));
                }
            }
        }
    }

    private void addChild(RequestInfo child, Op.Send send) {
        childIds.add(child.id());
        Rerun rerun = child.rerun();
        if (rerun == null
                || child.isResubmitted()
                || !rerun.listDescendants(rerun.requestSite()).isEmpty()) {
            pairableChildren.add(new Rerun.PriorDescendant(
                    child.id(),
                    0,
                    EmitSites.computeTargetDigest(send),
                    Rerun.PriorEffect.computeDigest(send.input()),
                    false,
                    send.delayMillis()));
        }
    }

    private void addWrite(String service, StreamRecord.Step step, long position, Op.Write write, ServiceTraits traits) {
        long term = Terms.ofField(service, step.key(), write.field());
        Rerun rerun = step.request().rerun();
        Rerun.PriorPosition first = findOriginalPosition(step, Terms.ofKey(service, step.key()), term, position);
        if (first != null) {
            positionsByField.merge(term, first, Rerun.PriorPosition::selectEarlier);
            lastPositionsByField.merge(
                    term, rerun == null ? first : rerun.findLastPosition(first), Rerun.PriorPosition::selectLater);
        }
        if (rerun != null) {
            restoredPositions.addWrite(term, position);
        }
        if (rerun == null && stepWrites.size() < TreeWrites.MAX_ORDERED_WRITES) {
            stepWrites.add(new Footprint.StepWrite(
                    TreeWrites.computeCallDigest(Terms.ofKey(service, step.key()), step.handler(), step.callPath()),
                    step.details().stepIndex(),
                    createStepPoint(step),
                    Terms.ofKey(service, step.key()),
                    term,
                    position,
                    FieldWrites.getKind(write),
                    traits.isCommutative(write)));
        }
        // Reading the key for every write also fills the cache, before a running request has to wait for it.
        KeyWrites keyWrites = history.getKeyWrites(service, step.key());
        keyWrites
                .streamPossibleConflicts(keyWrites.listOrderedWrites(step), write, traits)
                .forEach(nonCommutingWrites::add);
    }

    private boolean isTooLarge() {
        int fieldCount = Math.max(positionsByField.size(), restoredPositions.getFieldCount());
        return childIds.size() + fieldCount + effects.getEffectCount() > Footprint.MAX_ENTRIES;
    }

    boolean isEmpty() {
        return sender == null && !hasSteps && effects.getEffectCount() == 0;
    }

    Footprint build() {
        if (isTooLarge()) {
            return new Footprint(
                    requestId,
                    null,
                    null,
                    new long[0],
                    List.of(),
                    List.of(),
                    EffectFootprint.EMPTY,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    true);
        }
        return new Footprint(
                requestId,
                sender,
                start,
                childIds.toLongArray(),
                Footprint.listPositions(positionsByField, Footprint.MAX_ENTRIES),
                Footprint.listPositions(positionsByKey, Footprint.MAX_KEYS),
                effects.build(),
                restoredPositions.appendEntries(Footprint.listPositions(lastPositionsByField, Footprint.MAX_ENTRIES)),
                List.copyOf(nonCommutingWrites),
                pairableChildren,
                List.copyOf(stepWrites),
                List.copyOf(stepReads),
                sendSteps,
                parallelCalls,
                false);
    }
}
