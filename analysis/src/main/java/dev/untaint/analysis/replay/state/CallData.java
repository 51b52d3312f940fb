package dev.untaint.analysis.replay.state;

import dev.untaint.analysis.replay.field.KeyFields;
import dev.untaint.analysis.replay.field.PlacedStep;
import dev.untaint.analysis.replay.field.StepSite;
import dev.untaint.analysis.replay.message.CallOrigin;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.Difference;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.Observations;
import dev.untaint.model.replay.OriginalOutline;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.step.CallTarget;
import dev.untaint.protocol.task.CodeUse;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call, while it is in use. One thread uses it at a time.
 *
 * <p>A call has up to three executions: its {@link #original}, its <b>base</b> from the last replay that changed it,
 * and its {@link #rerun}. It is <b>passive</b> while it only keeps the steps that it had before the repair. It is
 * <b>active</b> once any call of its request has seen a difference, and then exchanges bindings and reports.
 */
public final class CallData {
    /** The encoded form. {@code source} is 0 for the original, 1 for the base and 2 for the rerun. */
    public record Packed(
            long[] offsets,
            @Nullable CallOrigin origin,
            CallLinks.Packed links,
            boolean active,
            @Nullable OriginalOutline outline,
            boolean verified,
            ItemResult.@Nullable NotReplayable executorObstacle,
            @Nullable CallExecution rerun,
            @Nullable CodeUse codeUse,
            int source,
            int sharedCount,
            List<StepOrder> orders,
            @Nullable ExecutedStep watch,
            @Nullable Difference difference,
            @Nullable PublishedRevision published,
            @Nullable Unsettled unsettled) {
        static final Codec<Packed> CODEC = Codecs.get(Packed.class);
    }

    /**
     * The state of a call that awaits an evaluation, whose placed steps need not follow from one execution.
     *
     * @param chosen present if it is neither the base nor the rerun
     */
    public record Unsettled(
            boolean invalid,
            boolean speculative,
            int missCount,
            int awaitedCount,
            int committedCount,
            @Nullable CallExecution chosen,
            List<PackedStep> placed) {}

    /** See {@link PlacedStep#step}. */
    public record PackedStep(@Nullable ExecutedStep step) {}

    public final CallState call;
    public final KeyFields fields;
    public final CallLinks links = new CallLinks();

    /** The latest revision by an earlier repair. */
    public final @Nullable CallRevision revision;

    /** An earlier repair has removed the request, so the revision's steps do not count. */
    public final boolean wasRemoved;

    /** By step index. If the call has stopped, a last one may only watch the values that the stop depends on. */
    public final List<PlacedStep> placed = new ArrayList<>(2);

    public CallOrigin origin;
    public Original original;
    public boolean active;
    public @Nullable OriginalOutline outline;

    /** The present code has repeated the original. */
    public boolean verified;

    /**
     * What that code reads beyond the records, as far as it is known. An executor finds it again after {@link #pack}.
     */
    public List<TaskItem.FurtherRead> furtherReads = List.of();

    public ItemResult.@Nullable NotReplayable executorObstacle;
    public @Nullable CallExecution rerun;

    /** That of {@link #rerun}. */
    public @Nullable CodeUse codeUse;

    /** The execution that {@link #placed} follows; null for the original. */
    public @Nullable CallExecution chosen;

    /** The number of leading steps that are placed as the original's. */
    public int sharedCount;

    /** The number of steps that the call commits. */
    public int committedCount;

    public @Nullable Difference difference;

    /** Present during an evaluation of the root of a consequence whose effect has lost its emit. */
    public @Nullable Difference revokedCause;

    /** Set by each evaluation of an active call: its request cannot run again, so no handler checks a reply. */
    public boolean hasObstacle;

    public PublishedRevision published = PublishedRevision.NONE;

    /** The tie path of the call within its request. */
    public long[] position = StepOrder.MIN.tiePath();

    /** The invoked callees that have not reported. An evaluation can wait for the last of them. */
    public int awaitedCount;

    public boolean executing;
    public boolean speculative;

    /** The consecutive results of executors that were not valid. */
    public int missCount;

    /** Of its {@code RebindWindow}. It is not encoded, since no result depends on it. */
    public int windowHalvings;

    /** No execution is valid, so the later ones of {@link #placed} are only predictions. */
    public boolean invalid;

    /** Nothing but a change elsewhere leads to another evaluation. */
    public boolean settled;

    public boolean stopped;
    public boolean revisionOutdated;

    long accountedBytes;
    final CallList.Entry waitingEntry = new CallList.Entry(this);
    final CallList.Entry unevaluatedEntry = new CallList.Entry(this);

    CallData(
            CallState call, CallOrigin origin, Original original, @Nullable CallRevision revision, boolean wasRemoved) {
        this.call = call;
        this.origin = origin;
        this.original = original;
        this.revision = revision;
        this.wasRemoved = wasRemoved;
        fields = call.key.fields;
        outline = revision == null ? null : revision.outline();
    }

    /** A standalone step has no caller either. */
    public boolean hasCaller() {
        return !call.path.isEmpty() && call.path.charAt(0) != '@';
    }

    public boolean isChildRoot() {
        return call.path.isEmpty() && origin.request().parentId() != Ids.NONE;
    }

    public @Nullable ChildBinding findChildBinding() {
        return links.sendBinding != null
                ? links.sendBinding.binding()
                : revision != null && isChildRoot() ? revision.binding() : null;
    }

    /** Returns whether this is the root of a new child that an earlier repair holds, unless it has been released. */
    public boolean wasHeld() {
        CallChanges.NewChild child =
                revision == null || wasRemoved ? null : revision.changes().newChild();
        return child != null && child.held();
    }

    /** Returns whether the selector of this repair matches the request. */
    public boolean isMarked(ReplayContext context) {
        RequestOrigin child = context.job.trace().scope() == null ? findChildOrigin() : null;
        return isSelectedBy(context.job.trace()::marks)
                || (child != null && context.job.trace().selector().matches(child) == Match.YES);
    }

    /** Returns whether the selector of another repair keeps the request removed. */
    public boolean isRetained(ReplayContext context) {
        RequestOrigin child = findChildOrigin();
        return isSelectedBy(context::isRetained) || (child != null && context.isRetained(child));
    }

    /** Returns null unless this is the root of a child request whose first step has a record or a revision. */
    private @Nullable RequestOrigin findChildOrigin() {
        ChildBinding sent = revision != null && revision.isNewChildRoot() ? revision.binding() : null;
        if (sent != null
                && original.records.isEmpty()
                && Objects.requireNonNull(revision).execution() != null) {
            return RequestOrigin.ofNewChild(
                    sent.toSelectable(origin.request()), fields.name.service(), origin.handler(), sent.getDueMillis());
        }
        LoadedRecord first = isChildRoot() ? original.findRecord(0) : null;
        return first == null ? null : RequestOrigin.ofFirstStep(first.service, first.getStep());
    }

    /**
     * Returns whether {@code selector} matches the request, by its id or by the time of its send before this repair.
     */
    public boolean isSelectedBy(Predicate<RequestInfo> selector) {
        ChildBinding base = revision == null || !call.path.isEmpty() ? null : revision.binding();
        return selector.test(base == null ? origin.request() : base.toSelectable(origin.request()));
    }

    /** Returns the input in the corrected history, or null if it is the original's. */
    public byte @Nullable [] findChangedInput() {
        if (links.binding != null) {
            return links.binding.input();
        }
        ChildBinding sent = findChildBinding();
        return sent == null || Arrays.equals(sent.input(), original.findInput()) ? null : sent.input();
    }

    /**
     * Returns whether this is a callee without a record whose caller has bound it without an outline. Its handler
     * cannot run until the caller has one, and binds it again.
     */
    public boolean lacksOriginalInput() {
        return original.exists
                && original.records.isEmpty()
                && links.binding != null
                && links.binding.originalInput() == null;
    }

    /** Returns the order that the call's first step must follow. */
    public StepOrder getStart() {
        if (links.binding != null) {
            return links.binding.start();
        }
        ChildBinding sent = findChildBinding();
        if (original.records.isEmpty()) {
            return Objects.requireNonNull(sent).getDueOrder();
        }
        StepOrder first = original.records.getFirst().order;
        return sent != null && first.isBefore(sent.start())
                ? sent.start()
                : StepOrder.create(first.epoch(), first.timestamp() - 1);
    }

    /** Returns the record of the original's step if that step has a timestamp, and else null. */
    public @Nullable LoadedRecord findTimedRecord(int stepIndex) {
        LoadedRecord record = original.findRecord(stepIndex);
        return record != null
                        && (!record.ops.isEmpty()
                                || (stepIndex == 0 && !hasCaller())
                                || original.followsSleep(stepIndex)
                                || (outline != null && Arrays.binarySearch(outline.timedSteps(), stepIndex) >= 0))
                ? record
                : null;
    }

    /** Returns null unless {@code execution} is the rerun, and depends on deployments. */
    @SuppressWarnings("ReferenceEquality")
    public @Nullable CodeUse findCodeUse(@Nullable CallExecution execution) {
        return execution == rerun ? codeUse : null;
    }

    public CallRevision.Kind getBaseKind() {
        if (wasRemoved || (revision == null && !original.exists)) {
            return CallRevision.Kind.REMOVED;
        }
        return revision == null ? CallRevision.Kind.ORIGINAL : revision.kind();
    }

    public @Nullable CallExecution findBaseExecution() {
        return revision == null || wasRemoved ? null : revision.execution();
    }

    public List<ExecutedStep> getBaseSteps() {
        return getBaseKind() == CallRevision.Kind.REMOVED ? List.of() : getSteps(findBaseExecution());
    }

    /** The result is meaningless for a step without ops. */
    public StepOrder getBaseOrder(int stepIndex) {
        return revision != null
                        && !wasRemoved
                        && stepIndex < revision.orders().size()
                        && !revision.orders().get(stepIndex).equals(StepOrder.MIN)
                ? revision.orders().get(stepIndex)
                : getRecordedSite(stepIndex).order();
    }

    /** {@code execution} is null for the original. */
    public List<ExecutedStep> getSteps(@Nullable CallExecution execution) {
        return execution == null ? original.steps : execution.steps();
    }

    /** Returns null if only the original's handler knows the target. */
    public @Nullable CallTarget findTarget(OutgoingCall outgoing) {
        return outgoing.target() != null ? outgoing.target() : findOriginalTarget(outgoing.calleeId());
    }

    public @Nullable CallTarget findOriginalTarget(long calleeId) {
        OutgoingCall outgoing =
                outline == null || calleeId < 0 || calleeId >= outline.calls().size()
                        ? null
                        : outline.calls().get((int) calleeId);
        return outgoing == null || outgoing.rejected() ? null : outgoing.target();
    }

    public StepSite getRecordedSite(int stepIndex) {
        LoadedRecord record = original.findRecord(stepIndex);
        return new StepSite(call, record == null ? StepOrder.MIN : record.order, record);
    }

    public StepSite getSite(int stepIndex, StepOrder order) {
        LoadedRecord record = original.findRecord(stepIndex);
        return new StepSite(
                call, order, record != null && record.order.equals(order) ? record : original.findRecord(order));
    }

    /** Returns whether one of {@code steps} or of the placed steps has an op of {@code type}. */
    public boolean hasOp(List<ExecutedStep> steps, Class<? extends Op> type) {
        for (int index = 0; index < steps.size(); index++) {
            if (containsOp(steps.get(index).ops(), type)) {
                return true;
            }
        }
        for (int index = 0; index < placed.size(); index++) {
            if (containsOp(placed.get(index).getOps(), type)) {
                return true;
            }
        }
        return false;
    }

    private static boolean containsOp(List<Op> ops, Class<? extends Op> type) {
        for (int index = 0; index < ops.size(); index++) {
            if (ops.get(index).getClass() == type) {
                return true;
            }
        }
        return false;
    }

    public @Nullable PlacedStep findPlaced(int stepIndex) {
        return stepIndex < placed.size() ? placed.get(stepIndex) : null;
    }

    /** Returns a step of {@code execution}, or of the original if that is null, at {@code order}. */
    @SuppressWarnings("ReferenceEquality")
    public PlacedStep createPlacement(@Nullable CallExecution execution, int stepIndex, StepOrder order) {
        StepSite site = getSite(stepIndex, order);
        ExecutedStep step = getSteps(execution).get(stepIndex);
        if (execution == null && (site.record() != null || step.ops().isEmpty())) {
            step = null;
        } else if (execution == null) {
            step = Observations.createStep(
                    step.replies(),
                    step.ops(),
                    new SiteView(fields, getRecordedSite(stepIndex), false),
                    0,
                    step.calls());
        }
        PlacedStep present = findPlaced(stepIndex);
        return present != null
                        && present.step() == step
                        && present.site().order().equals(order)
                ? present
                : PlacedStep.create(site, step);
    }

    /** {@code stepIndex} is at most the number of placed steps. */
    @SuppressWarnings("ReferenceEquality")
    public void placeStep(int stepIndex, PlacedStep step, boolean isBase) {
        PlacedStep before = findPlaced(stepIndex);
        if (before != step) {
            fields.replaceStep(before, step, isBase);
            if (before == null) {
                placed.add(step);
            } else {
                placed.set(stepIndex, step);
            }
        }
    }

    /**
     * Must precede the placement of {@code step} at {@code stepIndex}. It must not see what this or a later step wrote
     * when they had an earlier order, nor share its site with a later one.
     */
    public void clearStaleSteps(int stepIndex, PlacedStep step, boolean isBase) {
        for (int index = stepIndex; index < placed.size() && !step.getOps().isEmpty(); index++) {
            PlacedStep stale = placed.get(index);
            if (stale.getOps().isEmpty()) {
                continue;
            }
            int comparison = stale.site().order().compareTo(step.site().order());
            if (comparison > 0 || (comparison == 0 && index == stepIndex)) {
                return;
            }
            placeStep(index, PlacedStep.create(stale.site(), ExecutedStep.EMPTY), isBase);
        }
    }

    public void truncateSteps(int stepCount, boolean isBase) {
        committedCount = stepCount;
        while (placed.size() > stepCount) {
            fields.replaceStep(placed.removeLast(), null, isBase);
        }
    }

    /** Places the steps that the call had before the repair. If its request was removed, it gets the original's. */
    public void placeBaseSteps(boolean isBase) {
        chosen = findBaseExecution();
        int stepCount = wasRemoved ? original.steps.size() : getBaseSteps().size();
        sharedCount = chosen == null ? stepCount : 0;
        truncateSteps(stepCount, isBase);
        for (int index = 0; index < stepCount; index++) {
            PlacedStep step = createPlacement(chosen, index, getBaseOrder(index));
            clearStaleSteps(index, step, isBase);
            placeStep(index, step, isBase);
        }
    }

    /**
     * Returns whether no execution is valid, and a callee's report will cause the next evaluation. An earlier one
     * could repeat without end, since the call's predicted steps may see a difference that its own walks cause.
     */
    public boolean awaitsCorrection() {
        return invalid && awaitedCount > 0;
    }

    /** Returns whether the call is sure to be evaluated again, so that it is encoded only if memory is short. */
    boolean isUnsettled() {
        return invalid || executing || speculative || call.queued || awaitedCount > 0 || hasOutdatedChoice();
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasOutdatedChoice() {
        return chosen != null && chosen != rerun && chosen != findBaseExecution();
    }

    /** The call must not be {@link #executing}. */
    @SuppressWarnings("ReferenceEquality")
    Packed pack() {
        long[] offsets = new long[original.records.size()];
        Arrays.setAll(offsets, index -> original.records.get(index).offset);
        List<StepOrder> orders = new ArrayList<>(placed.size());
        placed.forEach(step -> orders.add(step.site().order()));
        return new Packed(
                offsets,
                offsets.length == 0 ? origin : null,
                links.pack(),
                active,
                outline,
                verified,
                executorObstacle,
                rerun,
                codeUse,
                chosen == null ? 0 : chosen == rerun ? 2 : 1,
                sharedCount,
                orders,
                placed.size() > committedCount ? placed.getLast().step() : null,
                difference,
                published.hash() == 0 ? null : published,
                isUnsettled()
                        ? new Unsettled(
                                invalid,
                                speculative,
                                missCount,
                                awaitedCount,
                                committedCount,
                                hasOutdatedChoice() ? chosen : null,
                                placed.stream()
                                        .map(step -> new PackedStep(step.step()))
                                        .toList())
                        : null);
    }

    void unpack(Packed packed) {
        links.unpack(packed.links);
        active = packed.active;
        outline = packed.outline;
        verified = packed.verified;
        executorObstacle = packed.executorObstacle;
        rerun = packed.rerun;
        codeUse = packed.codeUse;
        chosen = packed.source == 0 ? null : packed.source == 2 ? rerun : findBaseExecution();
        sharedCount = packed.sharedCount;
        committedCount = packed.orders.size() - (packed.watch == null ? 0 : 1);
        difference = packed.difference;
        published = Objects.requireNonNullElse(packed.published, PublishedRevision.NONE);
        if (packed.unsettled != null) {
            unpackUnsettled(packed.unsettled, packed.orders);
            return;
        }
        for (int index = 0; index < committedCount; index++) {
            placed.add(createPlacement(index < sharedCount ? null : chosen, index, packed.orders.get(index)));
        }
        if (packed.watch != null) {
            placed.add(PlacedStep.create(getSite(committedCount, packed.orders.getLast()), packed.watch));
        }
    }

    private void unpackUnsettled(Unsettled packed, List<StepOrder> orders) {
        invalid = packed.invalid;
        speculative = packed.speculative;
        missCount = packed.missCount;
        awaitedCount = packed.awaitedCount;
        committedCount = packed.committedCount;
        chosen = packed.chosen == null ? chosen : packed.chosen;
        for (int index = 0; index < orders.size(); index++) {
            placed.add(PlacedStep.create(getSite(index, orders.get(index)), packed.placed.get(index).step));
        }
    }
}
