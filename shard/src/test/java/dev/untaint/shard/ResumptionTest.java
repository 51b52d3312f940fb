package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createAdd;
import static dev.untaint.shard.FakeService.createCall;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.CallId;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.environment.Leases;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.stream.ShardOptions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The calls of child requests continue after their last durable step. */
class ResumptionTest extends ShardFixture {
    private static final StepResult CALL = createCall("remote", "r", "increment");
    private static final StepResult SLEEP = new StepResult.Sleep(100);

    private final CallMessage.Deliver delivery =
            new CallMessage.Deliver(createChild(), 0, "k", "child", NO_INPUT, process.getWallMillis(), 0, 0, null);

    @Test
    void repeatedStepGetsItsRecordedValuesTimeIdsAndSeed() {
        List<List<Object>> observations = new ArrayList<>();
        service.define(
                "child",
                step -> {
                    observations.add(List.of(
                            step.get("n"),
                            step.atLeast("n", 2),
                            step.getAll(),
                            step.getTimeMillis(),
                            step.emit("email", NO_INPUT, 60_000),
                            step.send("remote", "r", "increment", NO_INPUT, 0)));
                    step.put("m", new Value.Int(5));
                    return SLEEP;
                },
                createAdd(10, DONE));
        submit("k", "increment");
        receiveFromRemote(delivery);
        long seed = service.invocations.getLast().randomSeed();
        submit("k", "increment");

        crashAndDeliver();

        assertThat(service.invocations.getLast().randomSeed()).isEqualTo(seed);
        assertThat(observations).hasSize(2).containsOnly(observations.getFirst());
        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(Outcome.OK);
        assertValue("k", 12);
        assertThat(shard.getMetrics())
                .extracting("pendingSends", "pendingEffects")
                .containsOnly(1L);
        assertThat(countJournalEntries()).isZero();
    }

    @Test
    void onlyTheCallWithoutRecordedReplyIsSentAgain() {
        service.define(
                "child",
                _ -> CALL,
                step -> {
                    step.add("n", step.getCallOutputs().getFirst().outcome() == Outcome.HANDLER_FAILED ? 1 : 100);
                    return CALL;
                },
                createAdd(10, DONE));
        receiveFromRemote(delivery);
        reply(takeAttempt(), Outcome.HANDLER_FAILED, 0, true);

        crashAndDeliver();
        CallMessage.Invoke repeated = takeAttempt();
        reply(repeated, Outcome.OK, 0, true);

        assertThat(repeated.callPath()).isEqualTo("1");
        assertValue("k", 11);
    }

    /** Otherwise a later attempt could repeat the step, with a later timestamp than its callee's record. */
    @Test
    void stepWithoutOpsIsDurableBeforeItCallsAQueryHandler() {
        StepResult query = createCall("remote", "r", "query");
        service.define("child", _ -> query, _ -> query, createAdd(1, DONE));
        receiveFromRemote(delivery);
        CallMessage.Invoke first = takeAttempt();
        group.stalled = true;
        reply(first, Outcome.OK, 0, true);
        assertThat(takeMessages(CallMessage.ResumableInvoke.class)).isEmpty();

        resumeLog();
        CallMessage.Invoke second = takeAttempt();
        assertThat(getSteps()).hasSize(2).allMatch(step -> step.timestamp() <= second.timestamp());
        crashAndDeliver();
        assertThat(takeAttempt().callPath()).isEqualTo(second.callPath());
        assertThat(getSteps()).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"OK", "HANDLER_FAILED"})
    void deliveryThatReadsASpilledMarkerBeforeTheStoreHasItsEndGetsTheOutcome(Outcome outcome) {
        options = new ShardOptions(options.limits(), true, 1, options.timeoutMillis());
        service.define(
                "child", createAdd(1, CALL), _ -> outcome == Outcome.OK ? DONE : new StepResult.Fail(outcome, "no"));
        receiveFromRemote(delivery);
        crashAndDeliver();
        CallMessage.Invoke attempt = takeAttempt();
        store.full = true;
        reply(attempt, Outcome.OK, 0, true);
        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(outcome);

        // The delivery waits for the lease, and the store gets the child's end meanwhile.
        group.stalled = true;
        advance(Leases.DURATION_MILLIS + 100);
        receiveFromRemote(delivery);
        store.full = false;
        advance(1_500);
        assertThat(takeMessages(CallMessage.ChildEnded.class)).isEmpty();
        resumeLog();
        advance(100);

        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(outcome);
        assertValue("k", 1);
    }

    /** The host checks an input only if the step has no recorded ops to compare it with. */
    @Test
    void resumedHandlerGetsTheRefusalOfAnInputAgain() {
        StepResult refusedCall = createCall("remote", "refused", "increment");
        service.define("child", step -> step.findRemainingOps() == null ? CALL : refusedCall, createAdd(1, DONE));
        receiveFromRemote(delivery);
        crashAndDeliver();
        reply(takeAttempt(), Outcome.OK, 0, true);

        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(Outcome.OK);
        assertValue("k", 1);
    }

    @Test
    void childRunsAgainAfterItsStepHasMetAFullHeap() {
        service.define("child", createAdd(1, StepResult.Defer.OUT_OF_MEMORY));
        receiveFromRemote(delivery);
        service.define("child", createAdd(10, DONE));
        receiveFromRemote(delivery);

        assertValue("k", 10);
    }

    @Test
    void childThatAlwaysMeetsAFullHeapIsInterrupted() {
        service.define("child", createAdd(1, StepResult.Defer.OUT_OF_MEMORY));
        for (int attempt = 0; attempt < 6; attempt++) {
            advance(30_000);
            receiveFromRemote(delivery);
        }

        assertThat(getSteps()).singleElement().satisfies(step -> {
            assertThat(step.outcome()).isEqualTo(Outcome.OUTCOME_UNKNOWN);
            assertThat(step.ops()).noneMatch(Op.Write.class::isInstance);
        });
    }

    static Stream<FakeService.StepBody> createDivergentSteps() {
        return Stream.of(
                createAdd(2, CALL),
                _ -> CALL,
                createAdd(1, createCall("remote", "other", "increment")),
                createAdd(1, SLEEP),
                createAdd(1, DONE),
                createAdd(1, new StepResult.Fail(Outcome.HANDLER_FAILED, "no")),
                step -> {
                    step.add("n", 1);
                    step.emit("email", NO_INPUT, 0);
                    return CALL;
                });
    }

    @ParameterizedTest
    @MethodSource("createDivergentSteps")
    void handlerThatDivergesFromItsRecordStops(FakeService.StepBody deployedStep) {
        service.define("child", createAdd(1, CALL), createAdd(10, DONE));
        receiveFromRemote(delivery);
        service.define("child", deployedStep, createAdd(10, DONE));

        crashAndDeliver();

        assertStopped("handler child of service local has diverged from its record in step 0");
        assertThat(takeMessages(CallMessage.ResumableInvoke.class)).isEmpty();
        assertThat(service.executions).isEmpty();
        assertThat(countJournalEntries()).isZero();
    }

    @Test
    void handlerResumesAfterADeploymentHasAddedMembersWithDefaultValues() {
        service.define("child", createPosting("{'cents':5}"), createAdd(10, DONE));
        receiveFromRemote(delivery);
        takeAttempt();
        service.define("child", createPosting("{'urgent':false,'cents':5,'memo':null,'fee':0}"), createAdd(10, DONE));

        crashAndDeliver();
        reply(takeAttempt(), Outcome.OK, 0, true);
        advance(500);

        assertValue("k", 11);
    }

    @Test
    void handlerStopsIfAnAddedMemberHasAValue() {
        service.define("child", createPosting("{'cents':5}"), createAdd(10, DONE));
        receiveFromRemote(delivery);
        service.define("child", createPosting("{'cents':5,'fee':0.5}"), createAdd(10, DONE));

        crashAndDeliver();

        assertStopped("has diverged");
    }

    private static FakeService.StepBody createPosting(String text) {
        byte[] json = text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        return step -> {
            step.add("n", 1);
            step.put("posting", new Value.Bytes(json));
            step.emit("email", json, 60_000);
            step.send("remote", "r", "increment", json, 60_000);
            return new StepResult.Call(List.of(new CallTarget("remote", "r", "increment", false, json)));
        };
    }

    @Test
    void calleeThatHasStoppedStopsItsCaller() {
        service.define("child", createAdd(1, CALL), createAdd(10, DONE));
        receiveFromRemote(delivery);

        reply(takeAttempt(), Outcome.OUTCOME_UNKNOWN, 0, true);

        assertStopped("");
    }

    @Test
    void stepThatHasReadMoreThanItsRecordHoldsStops() {
        byte[] large = new byte[17 << 20];
        service.define("query-large", _ -> new StepResult.Return(large));
        var target = new CallTarget("local", "c", "query-large", true, NO_INPUT);
        service.define(
                "child", _ -> new StepResult.Call(List.of(target, target)), createAdd(1, SLEEP), createAdd(10, DONE));
        receiveFromRemote(delivery);

        crashAndDeliver();

        assertStopped("more than a step's record can hold");
    }

    @Test
    void externalWaitNeverStartsAgain() {
        List<Consumer<CallOutput>> waits = new ArrayList<>();
        List<String> events = new ArrayList<>();
        service.define(
                "child",
                _ -> new StepResult.Await(waits::add),
                step -> {
                    events.add(step.getCallOutputs().getFirst().getMessage());
                    return new StepResult.Await(waits::add);
                },
                step -> {
                    events.add(step.getCallOutputs().getFirst().outcome().name());
                    return DONE;
                });
        receiveFromRemote(delivery);
        waits.getFirst().accept(new CallOutput(Outcome.OK, new byte[] {'a'}));
        settle();

        crashAndDeliver();

        assertThat(waits).hasSize(2);
        assertThat(events).containsExactly("a", "a", "OUTCOME_UNKNOWN");
    }

    @Test
    void calleeRunsOnceWhileRunningThenByItsJournalThenByTheWatermark() {
        service.define("callee", createAdd(1, SLEEP), createAdd(10, createReturn("output")));
        var invoke = new CallMessage.Invoke(
                1, delivery.request(), 0, "0", "k", "callee", false, true, NO_INPUT, 1, 0, false);
        var attempt = new CallMessage.ResumableInvoke(invoke, 0, 50, null);
        receiveFromRemote(attempt);
        receiveFromRemote(attempt);
        for (int crashCount = 0; crashCount < 2; crashCount++) {
            crashAfterNextAppend();
            receiveFromRemote(attempt);
            assertThat(takeMessage(CallMessage.Reply.class).body()).asString().isEqualTo("output");
        }

        advance(10_000);
        assertThat(countJournalEntries()).as("the caller has not answered").isOne();
        takeMessages(CallMessage.CheckOwners.class);
        for (int round = 0;
                round < 100 && takeMessages(CallMessage.CheckOwners.class).isEmpty();
                round++) {
            advance(500);
        }
        receiveFromRemote(new CallMessage.OwnersEnded(
                List.of(new CallId(delivery.request().id(), "0")), 50));
        advance(3_000);
        assertThat(countJournalEntries()).isZero();
        crashAfterNextAppend();
        receiveFromRemote(attempt);

        assertThat(takeMessage(CallMessage.Deferred.class).attemptWatermark()).isEqualTo(50);
        assertValue("k", 11);
    }

    @Test
    void calleeResumesWithItsFirstOrderIfAnAddedMemberHasReorderedASet() {
        assertThat(resumeCallee("[{'id':10},{'id':1}]", "[{'id':1,'note':null},{'id':10,'note':null}]"))
                .isEqualTo("[{'id':10,'note':null},{'id':1,'note':null}]");
    }

    @Test
    void calleeResumesWithTheAddedMembersOfReorderedNestedSets() {
        assertThat(resumeCallee(
                        "{'list':[2,1],'sets':[[{'id':10},{'id':1}],[{'id':1}]]}",
                        "{'new':[],'list':[2,1],'sets':[[{'id':1,'t':[]},{'id':10,'t':[]}],[{'id':1,'t':[]}]]}"))
                .isEqualTo("{'new':[],'list':[2,1],'sets':[[{'id':10,'t':[]},{'id':1,'t':[]}],[{'id':1,'t':[]}]]}");
    }

    @Test
    void calleeResumesWithTheAddedMembersOfAnInputInTheSameOrder() {
        assertThat(resumeCallee("{'id':1}", "{'id':1,'tags':[]}")).isEqualTo("{'id':1,'tags':[]}");
    }

    /** Returns the input that the callee's handler gets in the second attempt. */
    private String resumeCallee(String firstInput, String secondInput) {
        service.define("callee", createAdd(1, SLEEP), createAdd(10, DONE));
        receiveFromRemote(createCalleeAttempt(firstInput));
        crashAfterNextAppend();
        receiveFromRemote(createCalleeAttempt(secondInput));
        advance(500);

        assertValue("k", 11);
        byte[] input = service.invocations.stream()
                .filter(invocation -> invocation.handler().equals("callee"))
                .toList()
                .get(1)
                .input();
        return new String(input, StandardCharsets.UTF_8).replace('"', '\'');
    }

    private CallMessage.ResumableInvoke createCalleeAttempt(String input) {
        byte[] json = input.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        var invoke =
                new CallMessage.Invoke(1, delivery.request(), 0, "0", "k", "callee", false, true, json, 1, 0, false);
        return new CallMessage.ResumableInvoke(invoke, 0, 50, null);
    }

    @Test
    void calleeWithoutOpsKeepsItsOutputAfterADeployment() {
        service.define("callee", _ -> createReturn("disabled"));
        var invoke = new CallMessage.Invoke(
                1, delivery.request(), 0, "0", "k", "callee", false, true, NO_INPUT, 1, 0, false);
        var attempt = new CallMessage.ResumableInvoke(invoke, 0, 50, null);
        receiveFromRemote(attempt);
        takeMessage(CallMessage.Reply.class);
        service.define("callee", createAdd(10, createReturn("credited")));

        crashAfterNextAppend();
        receiveFromRemote(attempt);

        assertThat(takeMessage(CallMessage.Reply.class).body()).asString().isEqualTo("disabled");
        submit("k", "increment");
        assertValue("k", 1);
    }

    @Test
    void callerCountsAsEndedOnlyOnceThatIsDurable() {
        service.define("child", _ -> CALL, _ -> DONE);
        var check = new CallMessage.CheckOwners(
                List.of(new CallMessage.OwnedCall(new CallId(delivery.request().id(), "0"), 0)));
        receiveFromRemote(delivery);
        crashAfterNextAppend();
        receiveFromRemote(check);
        receiveFromRemote(delivery);
        group.stalled = true;
        reply(takeAttempt(), Outcome.OK, 0, true);
        receiveFromRemote(check);
        resumeLog();
        receiveFromRemote(check);

        assertThat(takeMessages(CallMessage.OwnersEnded.class))
                .extracting(ended -> ended.ids().size())
                .containsExactly(0, 0, 1);
    }

    @Test
    void childThatRepairHasUndoneIsNotResumedAndItsJournalIsDeleted() {
        service.define("child", createAdd(1, SLEEP), createAdd(10, DONE));
        receiveFromRemote(delivery);
        crashAfterNextAppend();
        group.undoneIds.add(delivery.request().id());
        fenceAndCommit();

        receiveFromRemote(delivery);
        advance(1_100);
        receiveFromRemote(new CallMessage.OwnersEnded(
                List.of(takeMessage(CallMessage.CheckOwners.class)
                        .calls()
                        .getFirst()
                        .id()),
                1));
        advance(3_000);

        assertThat(takeMessage(CallMessage.ChildEnded.class).outcome()).isEqualTo(Outcome.REQUEST_UNDONE);
        assertThat(getSteps()).hasSize(1);
        assertThat(countJournalEntries()).isZero();
    }

    @Test
    void childThatEarlierReleaseHasStartedIsReportedAsInterrupted() {
        service.define("child", createAdd(1, SLEEP), createAdd(10, DONE));
        group.records.add(new StreamRecord.Step(
                delivery.request(),
                "",
                "k",
                "child",
                delivery.dueMillis(),
                0,
                List.of(new Op.Add("n", Value.ABSENT, 1)),
                NO_INPUT,
                delivery.dueMillis(),
                null));

        crashAndDeliver();

        assertStopped("no record to resume from");
    }

    @Test
    void stopWaitsForTheOpenExchangeAndLeavesTheNextOneToTheNextOwner() {
        List<Consumer<CallOutput>> waits = new ArrayList<>();
        StepResult exchange = new StepResult.Await(waits::add, true);
        service.define(
                "child",
                _ -> exchange,
                _ -> exchange,
                step -> {
                    assertThat(step.getCallOutputs().getFirst().outcome())
                            .isEqualTo(StepResult.Await.DEFERRED.outcome());
                    return new StepResult.Sleep(0);
                },
                _ -> exchange,
                createAdd(1, DONE));
        receiveFromRemote(delivery);
        List<String> events = new ArrayList<>();
        shard.stop(() -> events.add("stopped"));
        advance(1_000);
        assertThat(events).isEmpty();

        waits.getFirst().accept(new CallOutput(Outcome.OK, NO_INPUT));
        advance(500);
        assertThat(events).containsExactly("stopped");
        assertThat(waits).hasSize(1);

        crashAndDeliver();
        waits.get(1).accept(new CallOutput(Outcome.OK, NO_INPUT));
        settle();
        assertValue("k", 1);
    }

    private RequestInfo createChild() {
        return createRemoteRequest(false).createChild(createRemoteRequest(false).id());
    }

    private void crashAndDeliver() {
        crashAfterNextAppend();
        receiveFromRemote(delivery);
        advance(500);
    }

    private CallMessage.Invoke takeAttempt() {
        return takeMessage(CallMessage.ResumableInvoke.class).invoke();
    }

    private void assertStopped(String reason) {
        CallMessage.ChildEnded ended = takeMessage(CallMessage.ChildEnded.class);
        assertThat(ended.outcome()).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(ended.interruptionReason()).contains(reason);
        assertValue("k", 1);
    }
}
