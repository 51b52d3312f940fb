package dev.untaint.analysis.replay;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import dev.untaint.oracle.replay.EffectPairing;
import dev.untaint.oracle.replay.RepairResult;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;

/** Small histories of one service, whose repairs the engine computes and the serial oracle checks. */
abstract class ReplayCaseTestBase {
    static final String SERVICE = "s0";
    static final StepResult DONE = reply(0);
    static final StepResult SLEEP = new StepResult.Sleep(1);

    /** Much longer than the steps of a case take. */
    static final long TIME_UNIT_MILLIS = 10_000;

    /** One step of a handler. {@code locals} lasts for the call. */
    interface Step {
        StepResult run(StepContext step, Locals locals);
    }

    static final class Locals {
        String input = "";
        long number;
    }

    final SplittableRandom random = new SplittableRandom(1);
    final LiveCluster cluster = new LiveCluster(random, 2);
    final CheckedRepairs repairs = new CheckedRepairs(cluster);
    EngineLimits limits = EngineLimits.create(1 << 24);
    private @Nullable TestRepair lastRepair;

    ReplayCaseTestBase() {
        define("set", (step, locals) -> {
            List<String> parts = List.of(locals.input.split("=", 2));
            return setNumber(step, parts.getFirst(), Long.parseLong(parts.getLast()));
        });
        define("get", (step, locals) -> reply(getNumber(step, locals.input)));
        define("charge", (step, locals) -> emit(step, locals.input, 0));
    }

    @AfterEach
    final void assertNoViolation() {
        repairs.assertNoViolation();
    }

    final void define(String handler, Step... steps) {
        cluster.code.handlers.put(handler, invocation -> {
            Iterator<Step> remaining = List.of(steps).iterator();
            Locals locals = new Locals();
            locals.input = new String(invocation.input(), StandardCharsets.UTF_8);
            return step -> remaining.next().run(step, locals);
        });
    }

    /** Runs the first step of a client's request. */
    final long start(String principal, String key, String handler, String input) {
        return cluster.startRequest(principal, new CallTarget(SERVICE, key, handler, false, encode(input)));
    }

    final long finish(long requestId) {
        return cluster.runRequestStep(requestId) ? finish(requestId) : requestId;
    }

    final long run(String key, String handler, String input) {
        return finish(start("ada", key, handler, input));
    }

    final long forge(String key, String handler, String input) {
        return finish(start("mallory", key, handler, input));
    }

    final void forgeField(String field, long honestValue, long forgedValue) {
        run("k", "set", field + "=" + honestValue);
        forge("k", "set", field + "=" + forgedValue);
    }

    /** Returns the id of the oldest pending child. */
    final long getPendingChild() {
        return cluster.listPendingChildren().keySet().stream()
                .min(Long::compare)
                .orElseThrow();
    }

    final void advanceClock(long unitCount) {
        cluster.nowMillis += unitCount * TIME_UNIT_MILLIS;
    }

    final TestRepair createRepair(RepairKind kind, int targetEpoch, Selector selector) {
        lastRepair = repairs.createRepair(random, kind, targetEpoch, selector, limits);
        return lastRepair;
    }

    final TestRepair createReplay() {
        return createRepair(RepairKind.REPLAY, 0, new Selector("mallory", 0, cluster.nowMillis, null, null));
    }

    final TestRepair getLastRepair() {
        return Objects.requireNonNull(lastRepair);
    }

    final RepairResult replay() {
        return repairs.commit(createReplay());
    }

    final RepairResult revert(int epoch) {
        return repairs.commit(createRepair(RepairKind.REVERT, epoch, Selector.NONE));
    }

    final @Nullable StopReason findStopReason(long requestId) {
        Removal removal = getLastRepair().findRemoval(requestId);
        return removal == null ? null : removal.stopReason();
    }

    /** Returns null if the field is absent. */
    final @Nullable Long findValue(String key, String field) {
        return cluster.getKey(SERVICE, key).getValue(field) instanceof Value.Int(long number) ? number : null;
    }

    final List<String> listHeldInputs() {
        return cluster.heldChildren.values().stream()
                .map(entry -> new String(entry.child().send().input(), StandardCharsets.UTF_8))
                .toList();
    }

    /** The shards pair effects. These are the statuses that follow from the emits, which equal the engine's. */
    final List<EffectPairing.Status> listStatuses(RepairResult result) {
        return repairs.effectIds.stream().map(result.effects()::getStatus).toList();
    }

    static List<String> listHeldPayloads(RepairResult result) {
        return result.effects().held().stream()
                .map(emit -> new String(emit.payload().bytes(), StandardCharsets.UTF_8))
                .toList();
    }

    static byte[] encode(Object value) {
        return value.toString().getBytes(StandardCharsets.UTF_8);
    }

    static StepResult reply(long number) {
        return new StepResult.Return(encode(number));
    }

    static StepResult call(String key, String handler, Object input) {
        return new StepResult.Call(List.of(new CallTarget(SERVICE, key, handler, false, encode(input))));
    }

    static StepResult send(StepContext step, String key, String handler, Object input, long delayUnits) {
        step.send(SERVICE, key, handler, encode(input), delayUnits * TIME_UNIT_MILLIS);
        return DONE;
    }

    static StepResult emit(StepContext step, Object payload, long delayUnits) {
        step.emit("charge", encode(payload), delayUnits * TIME_UNIT_MILLIS);
        return DONE;
    }

    static long getReply(StepContext step) {
        return Long.parseLong(new String(step.getCallOutputs().getFirst().body(), StandardCharsets.UTF_8));
    }

    static long getNumber(StepContext step, String field) {
        return step.get(field) instanceof Value.Int(long number) ? number : 0;
    }

    static StepResult setNumber(StepContext step, String field, long number) {
        step.put(field, new Value.Int(number));
        return reply(number);
    }
}
