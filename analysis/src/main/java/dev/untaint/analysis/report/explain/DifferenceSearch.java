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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds in one log group's revisions why the replay engine has changed a request or a field. Not thread-safe. */
public final class DifferenceSearch {
    /** The revision of a call on {@code key}, and its difference from its previous execution. */
    public record KeyCall(
            String service,
            String key,
            CallRevision call,
            @Nullable Difference difference) {
        /** Returns whether the difference names another request as its cause. */
        public boolean hasSource() {
            return difference != null
                    && difference.sourceId() != Ids.NONE
                    && difference.sourceId() != call.request().id();
        }
    }

    private record OwnedKey(ShardInfo owner, String key) {}

    private final GroupClosure source;
    private final ReportMemory memory;
    private final GroupHistory history;

    public DifferenceSearch(GroupClosure source, ReportMemory memory) {
        this.source = source;
        this.memory = memory;
        history = new GroupHistory(source.history(), source.topology());
    }

    /**
     * Visits the revisions of a request's calls on the keys of its original. No index leads to a call that a replay has
     * added, so {@code searchesAllKeys} reads all revisions of the repair instead.
     */
    public void forEachCall(long requestId, boolean searchesAllKeys, Consumer<KeyCall> visitor) {
        Map<OwnedKey, Long> lastOffsets = new LinkedHashMap<>();
        history.visitRequest(requestId, (stored, shard, step) -> {
            if (step.request().id() == requestId) {
                lastOffsets.put(findOwner(shard.service(), step.key()), stored.offset());
            }
        });
        if (searchesAllKeys) {
            RevisionScan.visitKeys(
                    source.createScan(new ScanTasks(null), memory),
                    keys -> keys.forEach(key -> key.forEachCall(call -> {
                        if (call.request().id() == requestId) {
                            lastOffsets.putIfAbsent(
                                    new OwnedKey(key.getShard(), key.getKey()),
                                    source.closure().endOffset());
                        }
                    })));
        }
        lastOffsets.forEach((key, offset) -> readKey(source.closure(), key).forEachCall(call -> {
            if (call.request().id() == requestId) {
                visitor.accept(describeCall(key, call, offset));
            }
        }));
    }

    /** A call whose input or reply differs from its original's hides what it now reads differently. */
    private KeyCall describeCall(OwnedKey key, CallRevision call, long offset) {
        Difference first = call.changes().difference();
        var found = new KeyCall(
                key.owner.service(),
                key.key,
                call,
                first == null || first.kind() != Difference.Kind.FIELD ? first : addSource(key, call, first, offset));
        Difference read = found.hasSource() ? null : findChangedRead(key, call);
        return read == null ? found : new KeyCall(found.service, found.key, call, addSource(key, call, read, offset));
    }

    /** Returns the first field of which {@code call} observes another value than in its previous replay. */
    private @Nullable Difference findChangedRead(OwnedKey key, CallRevision call) {
        CallExecution execution = call.execution();
        CallExecution previous = execution == null ? null : findPreviousExecution(key, call);
        for (int index = 0;
                execution != null
                        && previous != null
                        && index < execution.steps().size();
                index++) {
            for (ResumePoint.ObservedField observed :
                    execution.steps().get(index).observedFields()) {
                Value before =
                        findObservedValue(previous, index, observed.field()).orElse(observed.value());
                if (!before.equals(observed.value())) {
                    return new Difference(
                            Difference.Kind.FIELD, index, observed.field(), before, observed.value(), Ids.NONE);
                }
            }
            if (index < previous.steps().size()
                    && previous.steps().get(index).scanDigest()
                            != execution.steps().get(index).scanDigest()) {
                return new Difference(Difference.Kind.FIELD, index, "", Value.ABSENT, Value.ABSENT, Ids.NONE);
            }
        }
        return null;
    }

    /**
     * The engine compares a value with the original's, and names no source if the repair makes them equal again, or
     * changes only a write that an earlier replay has added.
     */
    private Difference addSource(OwnedKey key, CallRevision call, Difference difference, long offset) {
        long sourceId = difference.sourceId();
        if (sourceId == Ids.NONE || sourceId == call.request().id()) {
            sourceId = findSource(key, call, difference, offset, DifferenceSearch::changesWrites);
        }
        if (sourceId == Ids.NONE) {
            // A write that has only moved.
            sourceId = findSource(key, call, difference, offset, _ -> true);
        }
        return new Difference(
                difference.kind(),
                difference.stepIndex(),
                difference.field(),
                findObservedValue(findPreviousExecution(key, call), difference.stepIndex(), difference.field())
                        .orElse(difference.recorded()),
                difference.corrected(),
                sourceId);
    }

    private static boolean changesWrites(CallRevision call) {
        return call.kind() == CallRevision.Kind.REMOVED
                || call.changes().restored()
                || call.changes().resultChanged();
    }

    /**
     * Returns the last other request with a call that {@code isCandidate} accepts, and that writes before
     * {@code reader} in any of its executions. A difference without a field is that of a {@code get_all}.
     */
    private long findSource(
            OwnedKey key,
            CallRevision reader,
            Difference difference,
            long offset,
            Predicate<CallRevision> isCandidate) {
        Set<String> fields = new HashSet<>(difference.field().isEmpty() ? Set.of() : Set.of(difference.field()));
        try (BudgetedIdSet candidateIds = new BudgetedIdSet(memory)) {
            readKey(source.closure(), key)
                    .forEachRevision(
                            call -> {
                                if (call.request().id() != reader.request().id() && isCandidate.test(call)) {
                                    candidateIds.add(call.request().id());
                                }
                            },
                            revision -> {
                                if (difference.field().isEmpty()) {
                                    fields.add(revision.field());
                                }
                            });
            List<StepOrder> orders = reader.orders();
            var writer = new LastWriter(
                    fields,
                    difference.stepIndex() < orders.size() ? orders.get(difference.stepIndex()) : StepOrder.MAX);
            Stream.concat(source.earlierClosures().stream(), Stream.of(source.closure()))
                    .forEach(closure -> readKey(closure, key).forEachCall(call -> {
                        if (candidateIds.contains(call.request().id())) {
                            writer.addCall(call);
                        }
                    }));
            for (String field : fields) {
                var search = new LastWriterSearch(
                        source,
                        key.owner.service(),
                        key.key,
                        field,
                        step -> candidateIds.contains(step.request().id())
                                && step.timestamp() <= writer.end.timestamp(),
                        offset);
                long writerId = search.findWriter();
                if (writerId != Ids.NONE && search.getWriterTimestamp() >= writer.timestamp) {
                    writer.requestId = writerId;
                    writer.timestamp = search.getWriterTimestamp();
                }
            }
            return writer.requestId;
        }
    }

    /** Returns the call's last replay before this repair, or null if it had its original's steps. */
    private @Nullable CallExecution findPreviousExecution(OwnedKey key, CallRevision call) {
        List<CallRevision> revisions = new ArrayList<>();
        source.earlierClosures()
                .forEach(earlier -> readKey(earlier, key).forEachCall(other -> {
                    if (other.request().id() == call.request().id()
                            && other.path().equals(call.path())) {
                        revisions.add(other);
                    }
                }));
        return revisions.isEmpty() ? null : revisions.getLast().execution();
    }

    private static Optional<Value> findObservedValue(@Nullable CallExecution execution, int stepIndex, String field) {
        return Stream.ofNullable(execution)
                .flatMap(present -> present.steps().stream().skip(stepIndex).limit(1))
                .flatMap(step -> step.observedFields().stream())
                .filter(observed -> observed.field().equals(field))
                .map(ResumePoint.ObservedField::value)
                .findFirst();
    }

    /**
     * Returns a request whose write to a field the repair changes: the last that writes it in a replay, or else the
     * last that wrote it before. It is {@link Ids#NONE} if the field's history is unchanged.
     */
    public long findWriter(String service, String keyName, String field) {
        OwnedKey key = findOwner(service, keyName);
        LastWriter writer = new LastWriter(Set.of(field), StepOrder.MAX);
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
        return new LastWriterSearch(
                        source,
                        key.owner.service(),
                        key.key,
                        field,
                        step -> requestIds.contains(step.request().id()),
                        endOffset)
                .findWriter();
    }

    private OwnedKey findOwner(String service, String key) {
        return new OwnedKey(Objects.requireNonNull(source.topology().findOwner(service, key)), key);
    }

    private RevisedKey readKey(Closure closure, OwnedKey key) {
        return RevisionScan.readKey(source.history(), source.topology(), closure, key.owner, key.key, memory);
    }

    /** The last of some calls that writes one of the fields before {@code end} in its replay. */
    private static final class LastWriter {
        final StepOrder end;
        long requestId = Ids.NONE;
        long timestamp = Long.MIN_VALUE;

        private final Set<String> fields;
        private StepOrder order = StepOrder.MIN;

        LastWriter(Set<String> fields, StepOrder end) {
            this.fields = fields;
            this.end = end;
        }

        void addCall(CallRevision call) {
            List<ExecutedStep> steps =
                    call.execution() == null ? List.of() : call.execution().steps();
            for (int index = 0; index < Math.min(steps.size(), call.orders().size()); index++) {
                if (steps.get(index).ops().stream()
                                .anyMatch(op -> op instanceof Op.Write write && fields.contains(write.field()))
                        && order.isBefore(call.orders().get(index))
                        && call.orders().get(index).isBefore(end)) {
                    order = call.orders().get(index);
                    timestamp = order.timestamp();
                    requestId = call.request().id();
                }
            }
        }
    }
}
