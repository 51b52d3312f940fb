package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.field.PlacedStep;
import dev.untaint.analysis.replay.message.CallBinding;
import dev.untaint.analysis.replay.message.ChildStatus;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.ChildBinding;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.OpComparison;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Describes what the repair changes about a settled call. */
final class CallRevisions {
    private final CallScope scope;
    private final Children children;
    private final DuplicateEmits duplicateEmits;
    private final CancelledEmits cancelledEmits;

    CallRevisions(CallScope scope, Children children) {
        this.scope = scope;
        this.children = children;
        duplicateEmits = new DuplicateEmits(scope.fields.records);
        cancelledEmits = new CancelledEmits(scope);
    }

    /** Returns whether a call that runs to its end has other steps or orders than before the repair. */
    @SuppressWarnings("ReferenceEquality")
    static boolean hasChangedSteps(CallData data) {
        if (data.getBaseKind() == CallRevision.Kind.REMOVED || data.chosen != data.findBaseExecution()) {
            return true;
        }
        for (int index = 0; index < data.committedCount; index++) {
            PlacedStep step = data.placed.get(index);
            if (!step.getOps().isEmpty() && !step.site().order().equals(data.getBaseOrder(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns null if the repair does not change the call. A tentative stop is no change yet. */
    @Nullable CallRevision createRevision(CallData data) {
        long id = data.call.requestId;
        boolean isRequestRemoved = scope.requests.isRemoved(id);
        boolean isRemoved = data.committedCount == 0;
        Removal removal = scope.requests.findRemoval(id);
        List<FeedItem.Delivery> deliveries = children.listDeliveries(data);
        if (data.stopped || (deliveries.isEmpty() && !hasChanges(data))) {
            return null;
        }
        CallChanges.NewChild newChild = describeNewChild(data);
        List<StepOrder> orders = new ArrayList<>(data.committedCount);
        data.placed.forEach(step ->
                orders.add(step.getOps().isEmpty() ? StepOrder.MIN : step.site().order()));
        List<Op> outputs = listOutputs(data.placed, PlacedStep::getOps);
        List<Op> originalOutputs = listOutputs(data.original.steps, ExecutedStep::ops);
        List<Op> baseOutputs = data.revision == null || data.wasRemoved
                ? originalOutputs
                : listOutputs(data.getBaseSteps(), ExecutedStep::ops);
        boolean isRoot = data.call.path.isEmpty();
        Map<String, Integer> keptWriteCounts = countKeptWrites(data, originalOutputs, outputs);
        var changes = new CallChanges(
                removal,
                data.wasRemoved && !isRequestRemoved,
                removal != null && removal.stopReason() == null ? null : data.difference,
                !OpComparison.areSameActions(baseOutputs, outputs),
                isRoot ? findOutput(data, data.findBaseExecution()) : null,
                isRoot && !isRemoved ? findOutput(data, data.chosen) : null,
                hasEmit(outputs) || hasEmit(originalOutputs) || hasEmit(baseOutputs) || mayHaveCancelledEmits(data)
                        ? createEmits(data, originalOutputs, isRequestRemoved)
                        : null,
                deliveries,
                List.copyOf(keptWriteCounts.keySet()),
                keptWriteCounts.isEmpty()
                        ? 0
                        : keptWriteCounts.values().stream()
                                .mapToInt(Integer::intValue)
                                .sum(),
                newChild,
                isRoot && !isRemoved && data.active ? MovedRequests.findMove(data) : null,
                isRoot ? scope.requests.findUnreproduced(id) : null,
                findLastSend(data));
        CallRevision.Kind kind = isRemoved
                ? CallRevision.Kind.REMOVED
                : data.chosen == null ? CallRevision.Kind.ORIGINAL : CallRevision.Kind.RERUN;
        return new CallRevision(
                data.origin.request(),
                data.call.path,
                data.origin.handler(),
                kind,
                data.chosen,
                data.chosen == null ? null : data.outline,
                orders,
                findBinding(data),
                data.original.records.isEmpty() ? data.origin.keyedRun() : null,
                changes);
    }

    private static @Nullable ChildBinding findLastSend(CallData data) {
        ChildBinding present = data.isChildRoot() ? data.findChildBinding() : null;
        ChildBinding base = data.revision == null ? null : data.revision.binding();
        return present != null && present.input() == null && base != null && base.input() != null ? base : null;
    }

    private boolean hasChanges(CallData data) {
        long id = data.call.requestId;
        if (data.call.path.isEmpty() && data.original.records.isEmpty() && !isNewChild(data)) {
            return false;
        } else if (isNewChild(data) && (data.revision == null || hasChangedStatus(data))) {
            return true;
        }
        return data.committedCount == 0
                ? isRemovalRecorded(data, scope.requests.isRemoved(id), scope.requests.findRemoval(id))
                : hasChangedSteps(data) || needsPairing(data) || (!data.hasCaller() && Callees.hasChangedCallee(data));
    }

    /**
     * Returns whether {@code data} is the root of a child without an original that this repair or an earlier one has
     * sent.
     */
    private boolean isNewChild(CallData data) {
        EngineMessage.Sent sent = data.links.announced;
        Removal removal = scope.requests.findRemoval(data.call.requestId);
        return data.isChildRoot()
                && data.original.records.isEmpty()
                && (data.revision != null
                        ? data.revision.isNewChildRoot()
                        : sent != null
                                && (sent.isNew() || sent.isSelected() || (removal != null && removal.pass() > 0)));
    }

    private static boolean hasChangedStatus(CallData root) {
        EngineMessage.Sent sent = root.links.announced;
        return (sent != null && sent.status() == ChildStatus.HELD)
                || ChildRoots.hasChangedBinding(root, root.findChildBinding());
    }

    private CallChanges.@Nullable NewChild describeNewChild(CallData data) {
        ChildBinding binding = isNewChild(data) ? data.findChildBinding() : null;
        if (binding == null) {
            return null;
        }
        EngineMessage.Sent sent = data.links.announced;
        boolean isKept = !scope.requests.isRemoved(data.call.requestId);
        boolean isNewlyHeld = sent != null && sent.status() == ChildStatus.HELD;
        CallChanges.NewChild base =
                data.revision == null ? null : data.revision.changes().newChild();
        if (base != null
                && data.findBaseExecution() != null
                && base.dueMillis() < scope.context.job.trace().coveredFromMillis()) {
            throw ReplayRefusedException.createForExpiredRecord(scope.context);
        }
        return new CallChanges.NewChild(
                binding.input() == null && base != null ? base.dueMillis() : binding.getDueMillis(),
                isKept && data.committedCount == 0,
                isKept && (isNewlyHeld || (data.committedCount > 0 && data.findBaseExecution() == null)));
    }

    static CallRevision createWithdrawal(CallData data) {
        return new CallRevision(
                data.origin.request(),
                data.call.path,
                data.origin.handler(),
                CallRevision.Kind.UNCHANGED,
                null,
                null,
                List.of(),
                null,
                null,
                CallChanges.NONE);
    }

    /** Returns whether the pairing needs the emits of an unchanged callee of a request that runs again. */
    private boolean needsPairing(CallData data) {
        CallBinding binding = data.links.binding;
        return binding != null
                && binding.permitted()
                && hasEmit(listOutputs(data.original.steps, ExecutedStep::ops))
                && duplicateEmits.hasDuplicate(data.call.requestId, data.call.path);
    }

    private boolean isRemovalRecorded(CallData data, boolean isRequestRemoved, @Nullable Removal removal) {
        if (!isRequestRemoved) {
            // A restored request's call would otherwise count as its original.
            return data.getBaseKind() != CallRevision.Kind.REMOVED || (data.wasRemoved && data.original.exists);
        } else if (removal == null) {
            return data.links.sendBinding != null;
        }
        return !data.hasCaller()
                || (data.revision != null && data.revision.kind() != CallRevision.Kind.REMOVED)
                || (removal.stopReason() != null && data.difference != null && data.original.exists)
                || !listOutputs(data.original.steps, ExecutedStep::ops).isEmpty();
    }

    /** A callee without a record keeps its caller's address, since no index leads there. */
    private @Nullable ChildBinding findBinding(CallData data) {
        CallBinding binding = data.links.binding;
        if (binding != null && data.original.records.isEmpty()) {
            return ChildBinding.createUnsent(binding.caller());
        }
        ChildBinding abortedSend = children.findAbortedSend(data);
        if (abortedSend != null) {
            return abortedSend;
        }
        return data.hasCaller() && data.revision != null ? data.revision.binding() : data.findChildBinding();
    }

    private static @Nullable RecordedOutput findOutput(CallData data, @Nullable CallExecution execution) {
        return execution == null ? data.original.findOutput() : execution.output();
    }

    private static <T> List<Op> listOutputs(List<T> steps, Function<T, List<Op>> getOps) {
        List<Op> outputs = new ArrayList<>();
        for (T step : steps) {
            for (Op op : getOps.apply(step)) {
                if (op instanceof Op.Write || op instanceof Op.Send || op instanceof Op.Emit) {
                    outputs.add(op);
                }
            }
        }
        return outputs;
    }

    private static boolean hasEmit(List<Op> outputs) {
        for (Op op : outputs) {
            if (op instanceof Op.Emit) {
                return true;
            }
        }
        return false;
    }

    private FeedItem.CallEmits createEmits(CallData data, List<Op> originalOutputs, boolean isRequestRemoved) {
        List<Op.Emit> originals = new ArrayList<>(1);
        for (Op op : originalOutputs) {
            if (op instanceof Op.Emit emit) {
                originals.add(emit);
            }
        }
        List<FeedItem.CorrectedEmit> emits = new ArrayList<>(1);
        for (PlacedStep step : data.placed) {
            StepOrder order = step.site().order();
            List<Op> ops = new ArrayList<>(step.getOps());
            ops.addAll(cancelledEmits.listEmits(step.site().record()));
            for (Op op : ops) {
                if (op instanceof Op.Emit emit) {
                    emits.add(new FeedItem.CorrectedEmit(
                            emit.type(),
                            emit.payload(),
                            emit.delayMillis(),
                            order.timestamp(),
                            encodeTiePath(order.tiePath())));
                }
            }
        }
        return new FeedItem.CallEmits(
                data.fields.name.key(),
                data.origin.request(),
                data.call.path,
                originals,
                emits,
                isRequestRemoved,
                data.wasRemoved,
                data.origin.keyedRun());
    }

    /** No element is below -1. */
    private static byte[] encodeTiePath(long[] path) {
        ByteBuffer bytes = ByteBuffer.allocate(path.length * Integer.BYTES);
        for (long element : path) {
            bytes.putInt((int) element + 1);
        }
        return bytes.array();
    }

    private static boolean mayHaveCancelledEmits(CallData data) {
        for (LoadedRecord record : data.original.records) {
            if (CancelledEmits.mayHaveEmits(record)) {
                return true;
            }
        }
        return false;
    }

    /** Counts, by pinned field, the original's writes that the call no longer makes. */
    private Map<String, Integer> countKeptWrites(CallData data, List<Op> originalOutputs, List<Op> outputs) {
        if (scope.context.job.pins().isEmpty()) {
            return Map.of();
        }
        Map<String, Integer> counts = new LinkedHashMap<>();
        countPinnedWrites(data, originalOutputs, 1, counts);
        countPinnedWrites(data, outputs, -1, counts);
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    private void countPinnedWrites(CallData data, List<Op> ops, int sign, Map<String, Integer> counts) {
        for (Op op : ops) {
            if (op instanceof Op.Write write && scope.context.isPinned(data.fields.name.service(), write.field())) {
                counts.merge(write.field(), sign, Integer::sum);
            }
        }
    }
}
