package dev.untaint.core.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.untaint.core.cluster.MemoryBudget;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.Value;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.EngineSetup;
import dev.untaint.core.repair.Finding;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.core.repair.Pin;
import dev.untaint.core.repair.RepairKind;
import dev.untaint.core.repair.ReplayCounts;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.replay.model.Removal;
import dev.untaint.core.replay.model.StopReason;
import dev.untaint.core.step.Limits;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Sequences of repairs of generated programs under live traffic, each compared with a serial re-execution. */
class ReplayPropertyTest {
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 300);

    @Test
    void agreesWithSerialOracle() {
        ReplayCounts total = ReplayCounts.ZERO;
        List<Throwable> failures = new ArrayList<>();
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT && failures.size() < 20; seed++) {
            try {
                total = total.merge(new Scenario(seed).run());
            } catch (RuntimeException | AssertionError error) {
                failures.add(new AssertionError(
                        "seed " + seed + ": "
                                + (error instanceof AssertionError
                                        ? error.getMessage()
                                        : error + " at " + error.getStackTrace()[0]),
                        error));
            }
        }
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    failures.stream().map(Throwable::getMessage).collect(Collectors.joining("\n")),
                    failures.getFirst().getCause());
        }
        assertTrue(
                LongStream.of(
                                total.rerunRequests(),
                                total.changedResponses(),
                                total.stoppedRequests(),
                                total.restoredRequests(),
                                total.unsentChildren(),
                                total.newChildren())
                        .allMatch(count -> count >= SEED_COUNT / 100),
                total::toString);
    }

    private static final class Scenario {
        final SplittableRandom random;
        final RandomProgram.Shape shape;
        final LiveCluster cluster;
        final OracleCode code;
        final ReplayOracle oracle;
        final List<Pin> pins;
        final int requestCount;
        final List<Long> revertedIds = new ArrayList<>();
        long retainedFromMillis;
        long heldCount;

        /** By epoch, for the repairs that are not reverted. */
        final Map<Integer, Selector> selectors = new TreeMap<>();

        Scenario(int seed) {
            random = new SplittableRandom(seed);
            shape = new RandomProgram.Shape(
                    1 + random.nextInt(8),
                    1 + random.nextInt(3),
                    choose(5, 20, 50),
                    choose(0, 0, 10, 50),
                    choose(0, 0, 50),
                    choose(0, 20));
            cluster = new LiveCluster(random.split(), 1 + random.nextInt(3));
            List.of("command", "fixed", "query")
                    .forEach(name ->
                            cluster.code.handlers.put(name, invocation -> new RandomProgram(shape, invocation)));
            code = new OracleCode(cluster.code);
            oracle = new ReplayOracle(code);
            cluster.onStep = (service, step) -> oracle.addStep(OracleCode.convert(service, step));
            pins = random.nextInt(4) == 0 ? List.of(new Pin("s0", "f0")) : List.of();
            requestCount = Integer.getInteger("requestCount", choose(2, 4, 12));
        }

        int choose(int... values) {
            return values[random.nextInt(values.length)];
        }

        ReplayCounts run() {
            if (random.nextInt(4) == 0) {
                runTraffic();
                cluster.runSteps(Integer.MAX_VALUE);
                cluster.histories.forEach(history -> history.expire(history.getEndOffset()));
                cluster.nowMillis += 1_000;
                retainedFromMillis = cluster.nowMillis;
            }
            ReplayCounts total = ReplayCounts.ZERO;
            for (int repairCount = 1 + random.nextInt(4); repairCount > 0; repairCount--) {
                runTraffic();
                total = total.merge(runRepair());
            }
            assertEquals(List.of(), oracle.finish().examples());
            return total;
        }

        void runTraffic() {
            for (long heldId : List.copyOf(cluster.heldChildren.keySet())) {
                if (random.nextInt(3) == 0) {
                    oracle.releaseChild(cluster.epoch, heldId, cluster.releaseChild(heldId));
                    heldCount--;
                }
            }
            for (int count = 0; count < requestCount; count++) {
                cluster.startRequest(
                        "p" + random.nextInt(5),
                        RandomProgram.createTarget(shape, random, random.nextInt(100), false, 0, 0));
                cluster.runSteps(random.nextInt(12));
            }
        }

        ReplayCounts runRepair() {
            RepairKind kind = RepairKind.values()[selectors.isEmpty() ? choose(0, 1, 1, 1) : random.nextInt(4)];
            int targetEpoch =
                    kind.hasTarget() ? List.copyOf(selectors.keySet()).get(random.nextInt(selectors.size())) : 0;
            if (kind == RepairKind.REVERT) {
                selectors.remove(targetEpoch);
                revertedIds.add((long) targetEpoch);
            }
            Selector selector = kind.hasTarget()
                    ? Selector.NONE
                    : new Selector("p" + random.nextInt(5), retainedFromMillis, cluster.nowMillis++, null, null);
            var limits = random.nextBoolean()
                    ? new EngineLimits(0, 1 + random.nextInt(30), 8, 2, 1_000_000)
                    : EngineLimits.create(1 << 24);
            var repair = new TestRepair(
                    cluster,
                    random.split(),
                    new EngineSetup(kind, targetEpoch, List.copyOf(revertedIds)),
                    selector,
                    pins,
                    limits,
                    new MemoryBudget(1 << 26));
            for (int roundCount = random.nextInt(3); roundCount > 0; roundCount--) {
                cluster.nowMillis += choose(0, 3_000);
                repair.runRound(cluster.getKnownOrder());
                runTraffic();
            }
            if (random.nextInt(4) > 0) {
                cluster.drain();
            }
            repair.commitsAsTracer = kind == RepairKind.REMOVE
                    && cluster.closures[0].stream().allMatch(closure -> closure.engineRun() == null);
            repair.commit();
            if (!kind.hasTarget()) {
                selectors.put(cluster.epoch, selector);
            }
            checkRepair(repair, kind, targetEpoch, selector);
            return Objects.requireNonNull(repair.getCounts().replay());
        }

        void checkRepair(TestRepair repair, RepairKind kind, int targetEpoch, Selector selector) {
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
            RepairResult expected = oracle.applyRepair(
                    new RepairClaim(
                            RepairClaim.Kind.valueOf(kind.name()),
                            targetEpoch,
                            closure.getCutoverTimestamp(),
                            request -> isMarked(closure, request),
                            (service, field) -> pins.contains(new Pin(service, field)),
                            code,
                            removedIds,
                            stops),
                    EffectFacts.ALL_ATTEMPTED);

            Supplier<String> description = () ->
                    kind + " of epoch " + cluster.epoch + " " + oracle.finish().examples();
            var state = oracle.copyCorrectedState();
            for (int index = 0; index < shape.keyCount(); index++) {
                Key key = new Key("s" + index % 3, "k" + index);
                assertEquals(
                        state.getOrDefault(key, Map.of()),
                        cluster.getKey(key.service(), key.name()).getAll(Limits.DEFAULTS).entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey, field -> OracleCode.convert(field.getValue()))),
                        description);
            }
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
            assertEquals(
                    expected.movedIds(),
                    repair.revisions.values().stream()
                            .filter(call -> call.changes().move() != null)
                            .map(call -> call.request().id())
                            .collect(Collectors.toSet()),
                    description);
            assertEquals(
                    expected.movedIds().size(),
                    repair.getCounts().countFindings(Finding.Kind.MOVED_REQUESTS),
                    description);
            assertEquals(expected.changes().size(), repair.getCounts().dirtyFields(), description);
        }

        /** A derived id has no time, so the oracle is told whether a selector's time range has the send. */
        boolean isMarked(Closure closure, Request request) {
            long id = request.id();
            if (!Ids.isDerived(id)) {
                return closure.selector()
                        .matches(new RequestInfo(id, request.senderId(), request.principal(), TraceId.NONE));
            }
            Closure removal = Closure.findRemoval(cluster.closures[0], id);
            return request.principal().equals(closure.selector().principal())
                    && (closure.findCause(id) == MemberBatch.MARKED
                            || (removal != null && removal.findCause(id) == MemberBatch.RETAINED));
        }

        static Map<Long, Value> listInputs(List<RepairResult.Child> children) {
            return children.stream()
                    .collect(Collectors.toMap(
                            child -> child.request().id(),
                            child -> new Value.Bytes(child.input().bytes())));
        }

        static StopCause convert(StopReason reason) {
            return switch (reason) {
                case NOT_RESUBMITTABLE -> StopCause.NOT_REPLAYABLE;
                case REQUEST_FAILED -> StopCause.FAILED;
                case PINNED_FIELD -> StopCause.PINNED_WRITE;
                case STILL_RUNNING -> StopCause.UNFINISHED;
                default -> throw new AssertionError("no generated program has the stop reason " + reason);
            };
        }
    }
}
