package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.step.Limits;
import dev.untaint.oracle.Value.Bytes;
import dev.untaint.oracle.replay.Action;
import dev.untaint.oracle.replay.EffectFacts;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairClaim;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.ReplayOracle;
import dev.untaint.oracle.replay.Request;
import dev.untaint.oracle.replay.StopCause;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Runs the repairs of a {@link LiveCluster}, and compares the result of each with the serial oracle's. */
final class CheckedRepairs {
    private record CallKey(long requestId, String path) {}

    final List<Pin> pins = new ArrayList<>();
    final Set<Long> pendingEffectIds = new HashSet<>();

    /** In the order of the live emits. */
    final List<Long> effectIds = new ArrayList<>();

    private final Map<Long, RequestInfo> releasedChildren = new HashMap<>();
    private final ReplayOracle oracle;
    private final LiveCluster cluster;
    private final OracleCode code;
    private final List<Long> revertedIds = new ArrayList<>();
    private final Set<Key> keys = new HashSet<>();

    /** Those of the live steps, as the feeds of all repairs have changed them. */
    private final Map<CallKey, List<RepairResult.Emit>> emits = new HashMap<>();

    private long heldCount;

    CheckedRepairs(LiveCluster cluster) {
        this.cluster = cluster;
        code = new OracleCode(cluster.code);
        oracle = new ReplayOracle(code);
        cluster.onStep = this::addStep;
    }

    private void addStep(String service, StreamRecord.Step step) {
        oracle.addStep(OracleCode.convert(service, step));
        Key key = new Key(service, step.key());
        keys.add(key);
        long id = step.request().id();
        for (Op op : step.ops()) {
            if (op instanceof Op.Emit emit) {
                effectIds.add(emit.effectId());
                emits.computeIfAbsent(new CallKey(id, step.callPath()), _ -> new ArrayList<>())
                        .add(new RepairResult.Emit(
                                id, key, emit.type(), new Bytes(emit.payload()), emit.delayMillis()));
            }
        }
    }

    /** Returns the id as which the child is delivered. */
    long releaseChild(long heldId) {
        HeldChild held =
                Objects.requireNonNull(cluster.heldChildren.get(heldId)).child();
        long requestId = cluster.releaseChild(heldId);
        releasedChildren.put(requestId, held.createRelease(requestId).sender().createChild(requestId));
        oracle.releaseChild(cluster.epoch, heldId, requestId);
        heldCount--;
        return requestId;
    }

    TestRepair createRepair(
            SplittableRandom random, RepairKind kind, int targetEpoch, Selector selector, EngineLimits limits) {
        if (kind == RepairKind.REVERT) {
            revertedIds.add((long) targetEpoch);
        }
        return new TestRepair(
                cluster,
                random,
                new EngineSetup(kind, targetEpoch, List.copyOf(revertedIds)),
                selector,
                pins,
                limits,
                new MemoryBudget(1 << 26));
    }

    /** Commits {@code repair}, asserts that it agrees with the oracle, and returns the oracle's result. */
    RepairResult commit(TestRepair repair) {
        repair.commit();
        RepairResult expected = oracle.applyRepair(
                createClaim(repair), new EffectFacts(id -> !pendingEffectIds.contains(id), _ -> false));
        String description = repair.setup.kind() + " of epoch " + cluster.epoch;

        checkFields(repair, expected, description);
        checkChildren(repair, expected, description);
        checkEmits(repair, description);
        assertEquals(
                expected.movedIds(),
                listRequestIds(repair, call -> call.changes().move() != null),
                description);
        assertEquals(
                expected.movedIds().size(), repair.getCounts().countFindings(Finding.Kind.MOVED_REQUESTS), description);
        assertEquals(
                expected.markedPinnedWrites().isEmpty(),
                repair.getCounts().countFindings(Finding.Kind.MARKED_PINNED_WRITES) == 0,
                description);
        return expected;
    }

    /** Asserts that the oracle accepts the removed requests of each repair. No step may follow. */
    void assertNoViolation() {
        assertEquals(List.of(), oracle.finish().examples());
    }

    private RepairClaim createClaim(TestRepair repair) {
        List<Closure> closures = cluster.closures[0];
        Closure closure = closures.getLast();
        LongSet removedIds = LongOpenHashSet.toSet(closures.stream()
                .flatMap(earlier -> earlier.batches().stream())
                .flatMapToLong(batch -> Arrays.stream(batch.ids()))
                .filter(id -> Closure.findRemoval(closures, id) != null));
        Map<Long, RepairClaim.Stop> stops = new HashMap<>();
        removedIds.forEach(id -> {
            Removal removal = repair.findRemoval(id);
            if (removal != null && removal.pass() > 0) {
                stops.put(
                        id,
                        new RepairClaim.Stop(
                                removal.pass(), Set.of(convert(Objects.requireNonNull(removal.stopReason())))));
            }
        });
        return new RepairClaim(
                RepairClaim.Kind.valueOf(repair.setup.kind().name()),
                repair.setup.targetEpoch(),
                closure.getCutoverTimestamp(),
                request -> isMarked(closure, request),
                (service, field) -> pins.contains(new Pin(service, field)),
                code,
                removedIds,
                LongOpenHashSet.toSet(
                        removedIds.longStream().filter(id -> closure.findCause(id) == MemberBatch.UNSENT)),
                stops,
                cluster.retainedFromMillis,
                (_, _) -> 0);
    }

    private void checkFields(TestRepair repair, RepairResult expected, String description) {
        var state = oracle.copyCorrectedState();
        keys.addAll(state.keySet());
        repair.compensations.keySet().forEach(name -> keys.add(new Key(name.get(0), name.get(1))));
        for (Key key : keys) {
            assertEquals(
                    state.getOrDefault(key, Map.of()),
                    cluster.getKey(key.service(), key.name()).getAll(Limits.DEFAULTS).entrySet().stream()
                            .collect(
                                    Collectors.toMap(Map.Entry::getKey, field -> OracleCode.convert(field.getValue()))),
                    description);
        }
        assertEquals(expected.changes().size(), repair.getCounts().dirtyFields(), description);
    }

    private void checkChildren(TestRepair repair, RepairResult expected, String description) {
        assertEquals(listInputs(expected.pendingChildren()), cluster.listPendingChildren(), description);
        assertEquals(
                listInputs(expected.heldChildren()),
                cluster.heldChildren.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                entry -> new Value.Bytes(
                                        entry.getValue().child().send().input()))),
                description);
        heldCount += repair.getCounts().countFindings(Finding.Kind.HELD_CHILDREN);
        assertEquals(cluster.heldChildren.size(), heldCount, description);
    }

    private void checkEmits(TestRepair repair, String description) {
        repair.emits.forEach((id, item) -> emits.put(
                new CallKey(id.requestId(), id.callPath()),
                item.call().emits().stream()
                        .map(emit -> new RepairResult.Emit(
                                id.requestId(),
                                new Key(item.service(), item.call().key()),
                                emit.type(),
                                new Bytes(emit.payload()),
                                emit.delayMillis()))
                        .collect(Collectors.toCollection(ArrayList::new))));
        List<RepairResult.Emit> expected = new ArrayList<>();
        oracle.forEachCorrectedStep(step -> step.actions().forEach(action -> {
            if (action instanceof Action.Emit emit) {
                expected.add(new RepairResult.Emit(
                        step.request().id(), step.key(), emit.type(), emit.payload(), emit.delayMillis()));
            }
        }));
        assertThat(emits.values().stream().flatMap(List::stream))
                .as(description)
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private static Set<Long> listRequestIds(TestRepair repair, Predicate<CallRevision> filter) {
        return repair.revisions.values().stream()
                .filter(filter)
                .map(call -> call.request().id())
                .collect(Collectors.toSet());
    }

    /** A derived id has no time, so the oracle is told whether a selector's time range has the send. */
    private boolean isMarked(Closure closure, Request request) {
        long id = request.id();
        if (!Ids.isDerived(id)) {
            return closure.selector()
                    .matches(releasedChildren.getOrDefault(
                            id, new RequestInfo(id, request.senderId(), request.principal(), TraceId.NONE)));
        }
        Closure removal = Closure.findRemoval(cluster.closures[0], id);
        return (closure.selector().principal() == null
                        || request.principal().equals(closure.selector().principal()))
                && (closure.findCause(id) == MemberBatch.MARKED
                        || (removal != null && removal.findCause(id) == MemberBatch.RETAINED));
    }

    private static Map<Long, Value> listInputs(List<RepairResult.Child> children) {
        return children.stream()
                .collect(Collectors.toMap(
                        child -> child.request().id(),
                        child -> new Value.Bytes(child.input().bytes())));
    }

    private static StopCause convert(StopReason reason) {
        return switch (reason) {
            case NOT_RESUBMITTABLE -> StopCause.NOT_REPLAYABLE;
            case REQUEST_FAILED -> StopCause.FAILED;
            case PINNED_FIELD -> StopCause.PINNED_WRITE;
            case STILL_RUNNING -> StopCause.UNFINISHED;
            default -> throw new AssertionError("no generated program has the stop reason " + reason);
        };
    }
}
