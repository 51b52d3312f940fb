package dev.untaint.analysis.report.explain;

import dev.untaint.analysis.report.revision.RevisedKey;
import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.BudgetedIdSet;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.Difference;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.topology.ShardInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds in one log group's revisions why the replay engine has changed a request or a field. Not thread-safe. */
public final class DifferenceSearch {
    /** The revision of a call on {@code key}, and its difference from its previous execution. */
    public record KeyCall(
            String service,
            String key,
            CallRevision call,
            @Nullable Difference difference) {}

    private record OwnedKey(ShardInfo owner, String key) {}

    private final GroupClosure source;
    private final ReportMemory memory;
    private final GroupHistory history;

    public DifferenceSearch(GroupClosure source, ReportMemory memory) {
        this.source = source;
        this.memory = memory;
        history = new GroupHistory(source.history(), source.topology());
    }

    /** Visits the revisions of a request's calls on the keys of its original, where its first difference is. */
    public void forEachCall(long requestId, Consumer<KeyCall> visitor) {
        if (Ids.isDerived(requestId)) {
            // No index leads to the calls of a request without an original.
            RevisionScan.visitKeys(
                    source.createScan(new ScanTasks(null), memory),
                    keys -> keys.forEach(key -> key.forEachCall(call -> {
                        if (call.request().id() == requestId) {
                            visitor.accept(new KeyCall(
                                    key.getShard().service(),
                                    key.getKey(),
                                    call,
                                    call.changes().difference()));
                        }
                    })));
            return;
        }
        Map<OwnedKey, Long> lastOffsets = new LinkedHashMap<>();
        history.visitRequest(requestId, (stored, shard, step) -> {
            if (step.request().id() == requestId) {
                lastOffsets.put(findOwner(shard.service(), step.key()), stored.offset());
            }
        });
        lastOffsets.forEach((key, offset) -> readKey(source.closure(), key).forEachCall(call -> {
            if (call.request().id() == requestId) {
                visitor.accept(new KeyCall(key.owner.service(), key.key, call, findDifference(key, call, offset)));
            }
        }));
    }

    /** The engine compares a value with the original's, and names no source if the repair makes them equal again. */
    private @Nullable Difference findDifference(OwnedKey key, CallRevision call, long offset) {
        Difference difference = call.changes().difference();
        if (difference == null || difference.kind() != Difference.Kind.FIELD) {
            return difference;
        }
        long sourceId = difference.sourceId();
        if (sourceId == Ids.NONE) {
            try (BudgetedIdSet revisedIds = new BudgetedIdSet(memory)) {
                readKey(source.closure(), key)
                        .forEachCall(other -> revisedIds.add(other.request().id()));
                sourceId = findOriginalWriter(key, difference.field(), revisedIds, offset);
            }
        }
        return new Difference(
                difference.kind(),
                difference.stepIndex(),
                difference.field(),
                findPreviousValue(key, call, difference),
                difference.corrected(),
                sourceId);
    }

    /** Returns what the call has read in its last replay before this repair, or else in its original. */
    private Value findPreviousValue(OwnedKey key, CallRevision call, Difference difference) {
        List<CallRevision> revisions = new ArrayList<>();
        source.earlierClosures()
                .forEach(earlier -> readKey(earlier, key).forEachCall(other -> {
                    if (other.request().id() == call.request().id()
                            && other.path().equals(call.path())) {
                        revisions.add(other);
                    }
                }));
        CallExecution previous =
                revisions.isEmpty() ? null : revisions.getLast().execution();
        return Stream.ofNullable(previous)
                .flatMap(execution ->
                        execution.steps().stream().skip(difference.stepIndex()).limit(1))
                .flatMap(step -> step.observedFields().stream())
                .filter(observed -> observed.field().equals(difference.field()))
                .map(ResumePoint.ObservedField::value)
                .findFirst()
                .orElse(difference.recorded());
    }

    /**
     * Returns a request whose write to a field the repair changes: the last that writes it in a replay, or else the
     * last that wrote it before. It is {@link Ids#NONE} if the field's history is unchanged.
     */
    public long findWriter(String service, String keyName, String field) {
        OwnedKey key = findOwner(service, keyName);
        LastWriter writer = new LastWriter(field);
        boolean[] isRevised = {false};
        try (BudgetedIdSet revisedIds = new BudgetedIdSet(memory)) {
            readKey(source.closure(), key)
                    .forEachRevision(
                            call -> {
                                revisedIds.add(call.request().id());
                                writer.addCall(call);
                            },
                            revision -> isRevised[0] |= revision.field().equals(field));
            if (!isRevised[0]) {
                return Ids.NONE;
            }
            long writerId = writer.requestId != Ids.NONE
                    ? writer.requestId
                    : findOriginalWriter(
                            key, field, revisedIds, source.closure().endOffset());
            for (Closure earlier : source.earlierClosures().reversed()) {
                if (writerId == Ids.NONE) {
                    readKey(earlier, key).forEachCall(call -> {
                        if (revisedIds.contains(call.request().id())) {
                            writer.addCall(call);
                        }
                    });
                    writerId = writer.requestId;
                }
            }
            return writerId;
        }
    }

    private long findOriginalWriter(OwnedKey key, String field, BudgetedIdSet requestIds, long endOffset) {
        return new LastWriterSearch(source, key.owner.service(), key.key, field, requestIds::contains, endOffset)
                .findWriter();
    }

    private OwnedKey findOwner(String service, String key) {
        return new OwnedKey(Objects.requireNonNull(source.topology().findOwner(service, key)), key);
    }

    private RevisedKey readKey(Closure closure, OwnedKey key) {
        return RevisionScan.readKey(source.history(), source.topology(), closure, key.owner, key.key, memory);
    }

    /** The last of some calls that writes a field in its replay. */
    private static final class LastWriter {
        long requestId = Ids.NONE;
        private final String field;
        private StepOrder order = StepOrder.MIN;

        LastWriter(String field) {
            this.field = field;
        }

        void addCall(CallRevision call) {
            List<ExecutedStep> steps =
                    call.execution() == null ? List.of() : call.execution().steps();
            for (int index = 0; index < Math.min(steps.size(), call.orders().size()); index++) {
                if (steps.get(index).ops().stream()
                                .anyMatch(op -> op instanceof Op.Write write
                                        && write.field().equals(field))
                        && order.isBefore(call.orders().get(index))) {
                    order = call.orders().get(index);
                    requestId = call.request().id();
                }
            }
        }
    }
}
