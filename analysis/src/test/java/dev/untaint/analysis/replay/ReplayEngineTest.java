package dev.untaint.analysis.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.fail;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.task.ItemResult;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the generated programs do not cover: code and records that cannot be replayed, and later repairs. */
class ReplayEngineTest extends ReplayEngineTestBase {
    @Test
    void removesRequestWhoseCodeDoesNotRepeatItsRecord() {
        long[] runCount = {0};
        define("pay", step -> {
            step.put("balance", new Value.Int(getNumber(step, "rate") + runCount[0]++));
            return DONE;
        });
        long id = run("ada", "pay");

        assertStopped(StopReason.NOT_REPRODUCIBLE, id, replay());
        assertEquals(Value.ABSENT, getValue("balance"));
    }

    @Test
    void detectsCodeThatIsNotDeterministicOnlyOnTheNewPath() {
        long[] runCount = {0};
        define(
                "pay",
                step -> getNumber(step, "rate") == 99 ? DONE : call("s1", "key" + runCount[0]++, "query"),
                _ -> DONE);
        long id = run("ada", "pay");

        assertStopped(StopReason.NOT_REPRODUCIBLE, id, replay());
    }

    @Test
    void detectsCalleeWithoutRecordWhoseOutputIsNotDeterministic() {
        byte[] runCount = {0};
        define("draw", _ -> new StepResult.Return(new byte[] {runCount[0]++}));
        define("pay", _ -> call("s1", "k", "draw"), ReplayEngineTest::addRate);
        long id = run("ada", "pay");

        assertStopped(StopReason.NOT_REPRODUCIBLE, id, replay());
    }

    @Test
    void neverRunsHandlersOfRequestThatIsNotResubmittable() {
        int[] runCount = {0};
        define("pay", step -> {
            runCount[0]++;
            return addRate(step);
        });
        define("fixed", _ -> call("s0", "k", "pay"), _ -> DONE);
        long id = run("ada", "fixed");

        assertStopped(StopReason.NOT_RESUBMITTABLE, id, replay());
        assertEquals(1, runCount[0]);
    }

    @Test
    void repeatsHttpCallOnlyBeforeTheFirstDifference() {
        TestCode.Steps exchange = _ -> new StepResult.Await(_ -> fail("a replay must not send an HTTP request"));
        define("early", exchange, step -> {
            step.add("balance", step.getCallOutputs().getFirst().body()[0]);
            return addRate(step);
        });
        define(
                "late",
                step -> {
                    addRate(step);
                    return exchange.runStep(step);
                },
                _ -> DONE);
        long earlyId = run("ada", "early");
        long lateId = run("bob", "late");
        TestRepair repair = replay();

        assertNull(repair.findRemoval(earlyId));
        assertStopped(StopReason.HTTP_CALL, lateId, repair);
        assertEquals(new Value.Int(87), getValue("balance"));
    }

    /** The first run of the child has lost its root's records, but not its callee's. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAChildWhoseCalleeHasRunTwice(boolean callerReads) {
        define("credit", step -> {
            step.add("balance", callerReads ? 99 : getNumber(step, "rate"));
            return DONE;
        });
        define(
                "child",
                step -> {
                    step.get(callerReads ? "rate" : "other");
                    return call("s0", "k", "credit");
                },
                _ -> DONE);
        var sender = new RequestInfo(cluster.createId(), Ids.NONE, "ada", TraceId.NONE);
        var send = new Op.Send(cluster.createId(), "s0", "k", "child", new byte[0], 0);
        for (boolean isLost : List.of(true, false)) {
            cluster.recordFilter = step -> isLost && step.callPath().isEmpty() ? null : step;
            cluster.sendChild(sender, send, 0);
            cluster.runSteps(3);
        }

        assertStopped(StopReason.RECORD_INCOMPLETE, send.childId(), replay());
        assertEquals(Value.ABSENT, getValue("balance"));
    }

    @Test
    void keepsARequestWhoseHttpCallWasOnlyDeferred() {
        TestCode.Steps exchange = _ -> new StepResult.Await(_ -> fail("a replay must not send an HTTP request"));
        define("repeat", exchange, _ -> new StepResult.Sleep(0), exchange, ReplayEngineTestBase::addRate);
        define("giveUp", exchange, ReplayEngineTestBase::addRate);
        cluster.httpEvents.add(StepResult.Await.DEFERRED);
        long repeatedId = run("ada", "repeat");
        cluster.httpEvents.add(StepResult.Await.LOST);
        long failedId = run("bob", "giveUp");
        TestRepair repair = replay();

        assertNull(repair.findRemoval(repeatedId));
        assertStopped(StopReason.CALL_INTERRUPTED, failedId, repair);
        assertEquals(new Value.Int(80), getValue("balance"));
    }

    /** The executor's first run checks the original, the second is the rerun, and the third repeats its new path. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void repeatsARunThatWasOutOfMemoryOnce(int failingRunNumber) {
        AtomicInteger runNumber = new AtomicInteger(-1);
        define("pay", step -> {
            if (runNumber.incrementAndGet() == failingRunNumber) {
                return StepResult.Defer.OUT_OF_MEMORY;
            } else if (getNumber(step, "rate") == 80) {
                step.add("bonus", 1);
            }
            return addRate(step);
        });
        long id = run("ada", "pay");

        assertNull(replay().findRemoval(id));
        assertThat(runNumber).hasValueGreaterThan(failingRunNumber);
        assertEquals(new Value.Int(80), getValue("balance"));
    }

    @Test
    void repeatsAnOperationThatWasOutOfMemory() {
        define("raise", step -> {
            step.apply("rate", "max", new Value.Int(90));
            return DONE;
        });
        run("ada", "raise");
        cluster.code.outOfMemoryCount = ItemResult.OutOfMemory.MAX_ATTEMPTS - 1;

        replay();

        assertEquals(0, cluster.code.outOfMemoryCount);
        assertEquals(new Value.Int(90), getValue("rate"));
    }

    @Test
    void stopsHandlerThatIsAlwaysOutOfMemory() {
        define("pay", step -> getNumber(step, "rate") == 99 ? DONE : StepResult.Defer.OUT_OF_MEMORY);
        long id = run("ada", "pay");

        assertStopped(StopReason.LIMIT_EXCEEDED, id, replay());
    }

    @Test
    void stopsHandlerThatNeverEnds() {
        cluster.code.handlers.put("poll", _ -> step -> getNumber(step, "rate") == 99 ? DONE : new StepResult.Sleep(1));
        long id = run("ada", "poll");

        assertStopped(StopReason.LIMIT_EXCEEDED, id, replay());
    }

    @Test
    void removesRequestWhoseMiddleCallHasLostItsRecord() {
        define("credit", step -> {
            step.add("balance", 1);
            return DONE;
        });
        define("middle", _ -> call("s0", "k", "credit"), _ -> DONE);
        define("pay", step -> getNumber(step, "rate") == 99 ? call("s1", "k", "middle") : DONE, _ -> DONE);
        cluster.recordFilter = step -> step.handler().equals("middle") ? null : step;
        long id = run("ada", "pay");

        assertStopped(StopReason.RECORD_INCOMPLETE, id, replay());
        assertEquals(Value.ABSENT, getValue("balance"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesRequestWhoseLostQueryALaterVersionRepeats(boolean registersOriginalVersion) {
        define(
                "pay",
                step -> {
                    addRate(step);
                    return call("s0", "k", "query");
                },
                _ -> DONE);
        cluster.recordFilter = step -> step.handler().equals("query") ? null : step;
        long id = run("ada", "pay");
        if (registersOriginalVersion) {
            TestCode original = new TestCode();
            original.handlers.putAll(cluster.code.handlers);
            cluster.code.earlierVersions.add(original);
        }
        cluster.code.version = "v2";

        assertStopped(
                registersOriginalVersion ? StopReason.RECORD_INCOMPLETE : StopReason.NOT_REPRODUCIBLE, id, replay());
        assertEquals(Value.ABSENT, getValue("balance"));
    }

    @Test
    void removesRequestWithRecordsOfVersion1AndReplaysLaterOnes() {
        LiveCluster upgraded = new LiveCluster(random, 1);
        define("pay", ReplayEngineTest::addRate);
        upgraded.code.handlers.putAll(cluster.code.handlers);
        upgraded.recordFilter = ReplayEngineTest::convertToVersion1;
        upgraded.startRequest("seller", createTarget("s0", "k", "setRate"));
        upgraded.startRequest("mallory", createTarget("s0", "k", "forge"));
        long oldId = upgraded.startRequest("ada", createTarget("s0", "k", "pay"));
        upgraded.recordFilter = step -> step;
        upgraded.startRequest("bob", createTarget("s0", "k", "pay"));
        TestRepair repair = createRepair(upgraded, RepairKind.REPLAY);
        repair.commit();

        assertEquals(new Value.Int(80), upgraded.getKey("s0", "k").getValue("balance"));
        assertEquals(
                new Removal(MemberBatch.STOPPED, StopReason.OLD_RECORD_FORMAT, 1),
                Objects.requireNonNull(repair.revisions.get(new CallId(oldId, "@0:3")))
                        .changes()
                        .removal());
    }

    @Test
    void distinguishesStepsOfVersion1AtEqualPositionsOfTwoShards() {
        define("credit", ReplayEngineTest::addRate);
        define(
                "pay",
                step -> {
                    step.add("paymentCount", 1);
                    return call("s0", "k", "credit");
                },
                _ -> DONE);
        LiveCluster upgraded = new LiveCluster(random, 1);
        upgraded.code.handlers.putAll(cluster.code.handlers);
        upgraded.recordFilter = ReplayEngineTest::convertToVersion1;
        upgraded.startRequest("seller", createTarget("s1", "k", "setRate"));
        upgraded.startRequest("mallory", createTarget("s0", "k", "forge"));
        upgraded.startRequest("ada", createTarget("s1", "k", "pay"));
        upgraded.drain();
        createRepair(upgraded, RepairKind.REPLAY).commit();

        assertEquals(Value.ABSENT, upgraded.getKey("s0", "k").getValue("balance"));
        assertEquals(Value.ABSENT, upgraded.getKey("s1", "k").getValue("paymentCount"));
    }

    @Test
    void revertRepeatsOriginalsAfterTheCodeHasChanged() {
        define("pay", ReplayEngineTest::addRate);
        long id = run("ada", "pay");
        replay();
        define("pay", _ -> DONE);
        TestRepair revert = createRepair(cluster, RepairKind.REVERT);
        revert.commit();

        assertNull(revert.findRemoval(id));
        assertEquals(new Value.Int(99), getValue("balance"));
    }

    @Test
    void revertRetractsStopIfOriginalAndBaseDifferInDifferentFields() {
        runDelayedFeeWrite();
        define("pay", step -> {
            step.add("balance", getNumber(step, "fee") + getNumber(step, "rate"));
            return DONE;
        });

        assertRevertRepeatsPayment(run("ada", "pay"));
    }

    @Test
    void revertRetractsStopIfOriginalDiffersInFieldAndBaseInInput() {
        runDelayedFeeWrite();
        cluster.code.handlers.put("pay", invocation -> step -> {
            step.add("balance", getNumber(step, "fee") + invocation.input()[0]);
            return DONE;
        });
        define(
                "order",
                step -> new StepResult.Call(List.of(
                        new CallTarget("s0", "k", "pay", false, new byte[] {(byte) getNumber(step, "rate")}))),
                _ -> DONE);

        assertRevertRepeatsPayment(run("ada", "order"));
    }

    @Test
    void replaysReleasedChildThatStartsDuringTheNextRepair() {
        sendChildWithRate();
        replay();
        TestRepair revert = createRepair(cluster, RepairKind.REVERT);
        revert.runRound(cluster.getKnownOrder());
        cluster.releaseChild(cluster.heldChildren.keySet().iterator().next());
        cluster.runSteps(1);
        assertEquals(new Value.Int(80), getValue("balance"));
        revert.commit();

        assertEquals(new Value.Int(99), getValue("balance"));
        assertEquals(getValue("childId"), getValue("sentId"));
    }

    @Test
    void childThatIsReleasedTwiceSeesTheIdThatSendReturned() {
        sendChildWithRate();
        replay();
        cluster.releaseChild(cluster.heldChildren.keySet().iterator().next());
        createRepair(cluster, RepairKind.REVERT).commit();
        cluster.releaseChild(cluster.heldChildren.keySet().iterator().next());
        cluster.runSteps(1);

        assertEquals(new Value.Int(99), getValue("balance"));
        assertEquals(getValue("childId"), getValue("sentId"));
    }

    private void sendChildWithRate() {
        cluster.code.handlers.put("child", invocation -> step -> {
            step.put("sentId", new Value.Int(invocation.request().getSentId()));
            step.put("balance", new Value.Int(invocation.input()[0]));
            return DONE;
        });
        define("pay", step -> {
            step.put(
                    "childId",
                    new Value.Int(step.send("s0", "k", "child", new byte[] {(byte) getNumber(step, "rate")}, 60_000)));
            return DONE;
        });
        run("ada", "pay");
    }

    @Test
    void removalMarksRequestsThatItsSelectorDoesNotMatch() {
        define("pay", ReplayEngineTest::addRate);
        long earlierId = run("ada", "pay");
        define("raise", step -> {
            step.add("rate", 1);
            return DONE;
        });
        long raiserId = run("bob", "raise");
        long taintedId = run("ada", "pay");
        replay();

        TestRepair trace = createRepair(cluster, RepairKind.REMOVE);
        trace.markedIds.add(raiserId);
        trace.runRound(cluster.getKnownOrder());

        assertNull(trace.findRemoval(earlierId));
        assertEquals(Removal.MARKED, trace.findRemoval(raiserId));
        assertEquals(new Removal(raiserId, StopReason.TAINTED, 0), trace.findRemoval(taintedId));
    }

    @Test
    void removesAndRestoresTheStepOfADeferredEmitWithItsRequest() {
        define("pay", ReplayEngineTest::addRate);
        var emit = new Op.Emit(cluster.createId(), "mail", new byte[0], 0);
        cluster.recordFilter = step ->
                replacePairedEmits(step, List.of(new StepDetails.PairedEmit(0, emit.effectId(), true, false, null)));
        long id = run("ada", "pay");
        cluster.appendShardStep(
                new RequestInfo(id, Ids.NONE, "ada", TraceId.NONE), StreamRecord.EmitsDeferred.EMIT_PATH, emit);

        TestRepair repair = replay();
        TestRepair revert = createRepair(cluster, RepairKind.REVERT);
        revert.commit();

        assertStopped(StopReason.WITHHELD_EMIT, id, repair);
        assertEquals(repair.emits.keySet(), revert.emits.keySet());
        assertEquals(
                List.of(0),
                repair.emits.values().stream()
                        .map(item -> item.call().emits().size())
                        .toList());
        assertEquals(
                List.of(1),
                revert.emits.values().stream()
                        .map(item -> item.call().emits().size())
                        .toList());
    }

    @Test
    void replaysRequestThatAnEarlierReleaseHasResubmitted() {
        define("pay", ReplayEngineTest::addRate);
        long senderId = cluster.createId();
        long id = cluster.createId();
        var rerun = new Rerun(
                1,
                senderId - 1,
                id,
                0,
                List.of(),
                List.of(),
                senderId,
                List.of(),
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                List.of(),
                false,
                0,
                0,
                List.of(),
                0,
                List.of(),
                Ids.NONE);
        var sender = new RequestInfo(senderId, Ids.NONE, "ada", TraceId.NONE, rerun);
        var send = new Op.Send(id, "s0", "k", "pay", new byte[0], 0);
        cluster.sendChild(sender, send, cluster.appendShardStep(sender, Rerun.SENDER_PATH, send));
        cluster.runSteps(1);

        assertNull(replay().findRemoval(id));
        assertEquals(new Value.Int(80), getValue("balance"));
        createRepair(cluster, RepairKind.REVERT).commit();
        assertEquals(new Value.Int(99), getValue("balance"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertRestoresTheEmitThatAnEarlierReleaseHasDeferredUnlessItWasListed(boolean isListed) {
        define("pay", ReplayEngineTest::addRate);
        var emit = new Op.Emit(cluster.createId(), "mail", new byte[] {7}, 0);
        var pairing = new StepDetails.PairedEmit.Pairing(emit.type(), 0, Ids.NONE, 0, false);
        cluster.recordFilter = step ->
                replacePairedEmits(step, List.of(new StepDetails.PairedEmit(0, emit.effectId(), true, false, pairing)));
        long id = run("ada", "pay");
        ShardInfo shard = cluster.getOwner("s0", "k");
        cluster.append(
                shard,
                new StreamRecord.EmitsDeferred(
                        "k",
                        "pay",
                        new RequestInfo(id, Ids.NONE, "ada", TraceId.NONE),
                        KeyedRun.create(id),
                        0,
                        List.of(new StreamRecord.DeferredEmit(emit, Ids.NONE))));
        if (isListed) {
            cluster.append(
                    shard,
                    new StreamRecord.Withheld(
                            0, id, id, "k", WithheldKind.CHANGED_EFFECT, emit.type(), emit.effectId(), emit.payload()));
        }
        replay();

        TestRepair revert = createRepair(cluster, RepairKind.REVERT);
        revert.commit();

        assertEquals(
                isListed ? List.of() : List.of((byte) 7),
                revert.emits.values().stream()
                        .flatMap(item -> item.call().emits().stream())
                        .map(corrected -> corrected.payload()[0])
                        .toList());
    }

    /** Release 0.2.0 has left an emit that repeated an effect out of a resubmitted request's ops. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rerunsARequestWithAnOmittedRepetitionOnlyIfItRepeatsThatEmit(boolean dependsOnRate) {
        long effectId = cluster.createId();
        boolean[] isLive = {true};
        define("pay", step -> {
            byte[] payload = {(byte) (dependsOnRate ? getNumber(step, "rate") : 99)};
            if (!isLive[0]) {
                step.emit("mail", payload, 0);
            }
            return addRate(step);
        });
        long digest = Rerun.PriorEffect.computeDigest(new byte[] {99});
        var pairing = new StepDetails.PairedEmit.Pairing("mail", digest, effectId, digest, false);
        cluster.recordFilter =
                step -> replacePairedEmits(step, List.of(new StepDetails.PairedEmit(0, effectId, true, true, pairing)));
        long id = run("ada", "pay");
        isLive[0] = false;

        TestRepair repair = replay();

        if (dependsOnRate) {
            assertStopped(StopReason.WITHHELD_EMIT, id, repair);
        } else {
            assertEquals(new Value.Int(80), getValue("balance"));
            assertEquals(List.of(), List.copyOf(repair.emits.values()));
        }
    }

    static StreamRecord.Step replacePairedEmits(StreamRecord.Step step, List<StepDetails.PairedEmit> pairedEmits) {
        StepDetails details = step.details();
        return new StreamRecord.Step(
                step.request(),
                step.callPath(),
                step.key(),
                step.handler(),
                step.timeMillis(),
                step.epoch(),
                step.ops(),
                step.input(),
                step.childDueMillis(),
                step.outcome(),
                step.timestamp(),
                new StepDetails(
                        0, null, List.of(), false, details.callOutcome(), details.output(), pairedEmits, null, null));
    }

    private static StreamRecord.Step convertToVersion1(StreamRecord.Step step) {
        return new StreamRecord.Step(
                step.request(),
                step.callPath(),
                step.key(),
                step.handler(),
                step.timeMillis(),
                step.epoch(),
                step.ops(),
                step.input(),
                step.childDueMillis(),
                step.outcome());
    }

    /**
     * Sets "fee" to 5 if "rate" is 99, through a chain of child requests that alternate between the groups. A revert
     * therefore restores "fee" many batches after "rate".
     */
    private void runDelayedFeeWrite() {
        byte childCount = 41;
        cluster.code.handlers.put("forward", invocation -> step -> {
            int remainingCount = invocation.input()[0] - 1;
            if (remainingCount == 0) {
                step.put("fee", new Value.Int(5));
            } else {
                step.send(remainingCount % 2 == 0 ? "s1" : "s0", "k", "forward", new byte[] {(byte) remainingCount}, 0);
            }
            return DONE;
        });
        define("checkRate", step -> {
            if (getNumber(step, "rate") == 99) {
                step.send("s0", "k", "forward", new byte[] {childCount}, 0);
            }
            return DONE;
        });
        run("bob", "checkRate");
        cluster.runSteps(childCount);
    }

    /** Replays, makes the handler "pay" irreproducible, and reverts. Request {@code requestId} must not be removed. */
    private void assertRevertRepeatsPayment(long requestId) {
        assertEquals(new Value.Int(104), getValue("balance"));
        replay();
        assertEquals(new Value.Int(80), getValue("balance"));
        define("pay", _ -> DONE);
        TestRepair revert = createRepair(cluster, RepairKind.REVERT);
        revert.commit();

        assertNull(revert.findRemoval(requestId));
        assertEquals(new Value.Int(104), getValue("balance"));
    }
}
