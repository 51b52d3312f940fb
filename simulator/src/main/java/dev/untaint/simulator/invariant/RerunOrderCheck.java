package dev.untaint.simulator.invariant;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.ServiceKey;
import dev.untaint.simulator.workload.ServiceOperation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The part of {@link ResubmissionInvariant} that compares pairs of ops on a key. Resubmitted requests keep the order of
 * their originals' conflicting ops, none runs without an honest write that its original read, and no write lands after
 * a later one with which it does not commute.
 */
final class RerunOrderCheck {
    private record KeyOp(ServiceKey key, long position, StreamRecord.Step step, Op op) {
        long getRequestId() {
            return step.request().id();
        }
    }

    private final ReferenceModel model;
    private final RequestLineage lineage;
    private final Consumer<String> report;
    private final Map<ServiceKey, List<KeyOp>> opsByKey = new LinkedHashMap<>();
    private final Map<Long, DurableRecord> endsByOriginal = new HashMap<>();
    private final Map<Long, Integer> startEpochsByOriginal = new HashMap<>();
    private final Set<Long> failedOriginalIds = new HashSet<>();
    private final Set<Long> skippedIds = new HashSet<>();

    RerunOrderCheck(RunRecord run, RequestLineage lineage, Consumer<String> report) {
        model = run.model();
        this.lineage = lineage;
        this.report = report;
        Set<Long> withdrawnIds = run.collectWithdrawnIds();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            listOps(List.of(durable))
                    .forEach(op -> opsByKey.computeIfAbsent(op.key, _ -> new ArrayList<>())
                            .add(op));
            Rerun rerun = step.request().rerun();
            if (rerun != null
                    && step.callPath().equals(Rerun.SENDER_PATH)
                    && !withdrawnIds.contains(rerun.requestId())) {
                startEpochsByOriginal.put(rerun.originalId(), step.epoch());
            }
        });
        run.forEachRecord(StreamRecord.Resubmitted.class, (durable, record) -> {
            if (record.result() instanceof ResubmissionResult.Skipped skipped) {
                skippedIds.add(skipped.originalId());
            } else if (record.result() instanceof ResubmissionResult.Ran ran) {
                endsByOriginal.put(ran.originalId(), durable);
                if (ran.outcome() != Outcome.OK) {
                    failedOriginalIds.add(ran.originalId());
                }
            }
        });
    }

    /** Checks the record {@code start}, which sends a resubmitted request in {@code epoch}. */
    void checkStart(DurableRecord start, Rerun rerun, int epoch) {
        List<Long> tree = lineage.listTree(rerun.originalId());
        for (KeyOp own : listOps(lineage.listSteps(tree))) {
            if (findHonestRoot(own.getRequestId(), epoch) != rerun.originalId()) {
                continue;
            }
            Set<String> replacedFields = new HashSet<>();
            for (KeyOp earlier : listEarlierOps(own).reversed()) {
                boolean undone = model.getRemovalEpoch(earlier.getRequestId()) <= epoch;
                long rootId = undone ? findHonestRoot(earlier.getRequestId(), epoch) : Ids.NONE;
                boolean expected = rootId != Ids.NONE
                        && (model.getRemovalEpoch(rootId) >= rerun.epoch()
                                || model.getRemovalEpoch(earlier.getRequestId()) > own.step.epoch());
                if (expected && rootId != rerun.originalId()) {
                    DurableRecord end = endsByOriginal.get(rootId);
                    boolean ended = end != null && end.timestamp() <= start.timestamp();
                    if (earlier.op instanceof Op.Write write
                            && !replacedFields.contains(write.field())
                            && observes(own.op, write)
                            && (!ended || failedOriginalIds.contains(rootId))) {
                        report.accept(own + " ran again without " + earlier);
                    } else if (!ended && ranInSamePlan(rootId, rerun, epoch) && conflicts(own.op, earlier.op)) {
                        report.accept(own + " ran again before " + earlier);
                    }
                }
                if (earlier.op instanceof Op.Put put && (expected || !undone)) {
                    replacedFields.add(put.field());
                }
            }
        }
    }

    private boolean ranInSamePlan(long originalId, Rerun rerun, int epoch) {
        return model.getRemovalEpoch(originalId) == rerun.epoch()
                && startEpochsByOriginal.getOrDefault(originalId, 0) == epoch
                && !skippedIds.contains(originalId);
    }

    /** Returns the oldest undone ancestor, or {@link Ids#NONE} if that is marked or has a newer descendant instead. */
    private long findHonestRoot(long requestId, int epoch) {
        long id = requestId;
        while (model.getRemovalEpoch(lineage.getRequest(id).parentId()) <= epoch) {
            if (startEpochsByOriginal.containsKey(id)) {
                return Ids.NONE;
            }
            id = lineage.getRequest(id).parentId();
        }
        return lineage.isMarked(id, epoch) ? Ids.NONE : id;
    }

    /** A delayed child that never started may overwrite what was written before it was due. */
    void checkWrites() {
        for (KeyOp own : opsByKey.values().stream().flatMap(List::stream).toList()) {
            if (own.op instanceof Op.Write && own.step.request().rerun() != null) {
                long dueMillis = lineage.findUnstartedDueMillis(own.getRequestId());
                long defaultPosition = dueMillis > 0 ? 0 : Long.MAX_VALUE;
                long ownPosition = findOriginalWrite(own).map(KeyOp::position).orElse(defaultPosition);
                listEarlierOps(own).stream()
                        .filter(other -> other.op instanceof Op.Write && conflicts(own.op, other.op))
                        .filter(other -> model.getRemovalEpoch(other.getRequestId()) > own.step.epoch())
                        .filter(other -> findOriginalWrite(other)
                                .filter(original ->
                                        original.position > ownPosition && original.step.timeMillis() >= dueMillis)
                                .isPresent())
                        .forEach(other -> report.accept(own + " lands after the later write " + other));
            }
        }
    }

    /** Returns the first write of an original to the field, if there is one. */
    private Optional<KeyOp> findOriginalWrite(KeyOp write) {
        Rerun rerun = write.step.request().rerun();
        if (rerun == null) {
            return Optional.of(write);
        }
        String field = ((Op.Write) write.op).field();
        return lineage.listOriginals(rerun.originalId()).stream()
                .flatMap(id -> listOps(lineage.listSteps(lineage.listTree(id))).stream())
                .filter(prior -> prior.key.equals(write.key)
                        && prior.op instanceof Op.Write op
                        && op.field().equals(field))
                .min(Comparator.comparingLong(KeyOp::position));
    }

    /** Whether an add can change an {@code at_least} depends on the field's values, so that pair is not checked. */
    private static boolean observes(Op read, Op.Write write) {
        return switch (read) {
            case Op.GetAll _ -> true;
            case Op.Get get -> get.field().equals(write.field());
            case Op.DerivedRead derived -> derived.field().equals(write.field());
            case Op.AtLeast check -> check.field().equals(write.field()) && !(write instanceof Op.Add);
            default -> false;
        };
    }

    private static boolean conflicts(Op first, Op second) {
        if (first instanceof Op.Write firstWrite && second instanceof Op.Write secondWrite) {
            return firstWrite.field().equals(secondWrite.field())
                    && !(first instanceof Op.Add && second instanceof Op.Add)
                    && !(isKeepMaximum(first) && isKeepMaximum(second));
        }
        return (first instanceof Op.Write firstWrite && observes(second, firstWrite))
                || (second instanceof Op.Write secondWrite && observes(first, secondWrite));
    }

    private static boolean isKeepMaximum(Op op) {
        return op instanceof Op.Apply apply && apply.operation().equals(ServiceOperation.KEEP_MAXIMUM.name());
    }

    private List<KeyOp> listEarlierOps(KeyOp own) {
        return opsByKey.getOrDefault(own.key, List.of()).stream()
                .takeWhile(other -> other.position < own.position)
                .toList();
    }

    private static List<KeyOp> listOps(List<DurableRecord> steps) {
        List<KeyOp> ops = new ArrayList<>();
        for (DurableRecord durable : steps) {
            var step = (StreamRecord.Step) durable.record();
            var key = new ServiceKey(durable.shard().service(), step.key());
            step.ops().forEach(op -> ops.add(new KeyOp(key, durable.position(), step, op)));
        }
        return ops;
    }
}
