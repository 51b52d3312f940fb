package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static dev.untaint.shard.FakeService.createAdd;
import static dev.untaint.shard.FakeService.createCall;
import static dev.untaint.shard.FakeService.createReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.shard.call.PendingReplies;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that clients repeat with an idempotency key. */
class IdempotencyKeyTest extends ShardFixture {
    private static final StepResult SLEEP = new StepResult.Sleep(100);
    private static final long HOUR_MILLIS = 3_600_000;

    IdempotencyKeyTest() {
        service.define("pay", createAdd(1, SLEEP), createAdd(10, createReturn("paid")));
    }

    @Test
    void repetitionGetsTheResponseWhileItRunsAfterItsEndAndAfterCrash() {
        List<PendingResponse> responses = new ArrayList<>(List.of(pay(), pay()));
        advance(200);
        responses.add(pay());
        crashAfterNextAppend();
        responses.add(pay());

        assertThat(responses).allSatisfy(response -> {
            assertThat(getBody(response)).isEqualTo("paid");
            assertThat(getResponse(response).requestId())
                    .isEqualTo(getSteps().getFirst().request().id());
        });
        assertValue("k", 11);
    }

    @Test
    void repetitionResumesUnfinishedCommand() {
        pay();
        crashAfterNextAppend();
        assertValue("k", 1);

        assertThat(getBody(pay())).isEqualTo("paid");
        assertValue("k", 11);
    }

    @ParameterizedTest
    @CsvSource({"abc, \"abc\"", "\"abc\", abc"})
    void quotedKeyEqualsTheUnquotedOne(String firstKey, String otherKey) {
        submit("k", "pay", "alice", NO_INPUT, firstKey);
        PendingResponse concurrent = submit("k", "pay", "alice", NO_INPUT, otherKey);
        advance(200);
        crashAfterNextAppend();
        PendingResponse later = submit("k", "pay", "alice", NO_INPUT, otherKey);

        assertThat(List.of(getBody(concurrent), getBody(later))).containsOnly("paid");
        assertValue("k", 11);
        // Earlier releases have stored the same digest.
        assertThat(Objects.requireNonNull(getSteps().getFirst().details().resumePoint())
                        .owner())
                .isEqualTo(
                        CallOwner.Client.create(firstKey, "alice", "k", "pay", CallOwner.Client.digestInput(NO_INPUT)));
    }

    @Test
    void newRunWithTheOtherSpellingIsFoundByBoth() {
        service.define("pay", _ -> new StepResult.Fail(Outcome.UNAVAILABLE, "no"));
        submit("k", "pay", "alice", NO_INPUT, "abc");
        service.define("pay", createAdd(1, DONE));
        for (String key : List.of("\"abc\"", "abc", "\"abc\"")) {
            assertThat(getOutcome(submit("k", "pay", "alice", NO_INPUT, key))).isEqualTo(Outcome.OK);
        }

        assertValue("k", 1);
    }

    @Test
    void keysWithOtherQuotesAreDistinct() {
        List<String> keys = List.of("abc", "\"abc", "abc\"", "\"\"abc\"\"", "\"\\\"abc\\\"\"", "\"", "\"\"");
        keys.forEach(key -> submit("k", "increment", "alice", NO_INPUT, key));

        assertValue("k", keys.size());
    }

    @Test
    void limitOfTheKeyCountsTheBytesOfItsHeader() {
        String header = new String("é".repeat(512).getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);

        assertThat(getOutcome(submit("k", "increment", "alice", NO_INPUT, header)))
                .isEqualTo(Outcome.OK);
        assertThat(getBody(submit("k", "increment", "alice", NO_INPUT, header + "x")))
                .contains("1025 > 1024");
    }

    @Test
    void keyIsScopedByPrincipalAndTargetAndRequiresTheSameBody() {
        submit("k", "increment", "alice", NO_INPUT, "key");

        assertThat(getOutcome(submit("k", "increment", "alice", new byte[1], "key")))
                .isEqualTo(Outcome.INVALID_REQUEST);
        assertThat(getOutcome(submit("k", "increment", "alice", NO_INPUT, ""))).isEqualTo(Outcome.INVALID_REQUEST);
        assertThat(getBody(submit("k", "increment", "alice", NO_INPUT, "x".repeat(1_025))))
                .contains("max_key_bytes");
        assertValue("k", 1);
        submit("k", "increment", "bob", NO_INPUT, "key");
        submit("k", "increment", "alice", NO_INPUT, "other");
        submit("l", "increment", "alice", NO_INPUT, "key");
        pay();
        assertValue("k", 4);
        assertValue("l", 1);
    }

    @Test
    void outageOfCalleeSuspendsTheCommandUntilItIsRepeated() {
        service.define("pay", createAdd(1, createCall("remote", "r", "increment")), createAdd(10, DONE));
        PendingResponse first = pay();
        advance(11_000);
        assertThat(getOutcome(first)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        takeMessages(CallMessage.class);

        PendingResponse second = pay();
        advance(100);
        receiveFromRemote(new CallMessage.MissingCalls(
                takeMessage(CallMessage.PollCalls.class).callIds()));
        reply(takeMessage(CallMessage.ResumableInvoke.class).invoke(), Outcome.OK, 0, true);

        assertThat(getOutcome(second)).isEqualTo(Outcome.OK);
        assertValue("k", 11);
    }

    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, OK", "HANDLER_FAILED, HANDLER_FAILED"})
    void onlyUnavailabilityIsNotFinal(Outcome failure, Outcome expected) {
        service.define("pay", _ -> new StepResult.Fail(failure, "no"));
        assertThat(getOutcome(pay())).isEqualTo(failure);
        service.define("pay", _ -> DONE);

        assertThat(getOutcome(pay())).isEqualTo(expected);
    }

    @Test
    void lateAttemptDoesNotRunAfterItsCallHasFailedForLackOfTheHandler() {
        var invoke = new CallMessage.Invoke(
                1, createRemoteRequest(false), 0, "0", "k", "bonus", false, true, NO_INPUT, 1, 0, false);
        receiveFromRemote(new CallMessage.ResumableInvoke(invoke, 0, 1, null));
        service.define("bonus", createAdd(1, DONE));
        receiveFromRemote(new CallMessage.ResumableInvoke(invoke, 0, 1, null));

        assertThat(takeMessages(CallMessage.Reply.class))
                .extracting(CallMessage.Reply::outcome)
                .containsExactly(Outcome.INVALID_REQUEST, Outcome.INVALID_REQUEST);
    }

    @Test
    void commandThatDivergesIsListedOnce() {
        pay();
        crashAfterNextAppend();
        service.define("pay", createAdd(2, SLEEP), createAdd(10, DONE));

        assertThat(List.of(pay(), pay())).allSatisfy(response -> {
            assertThat(getOutcome(response)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
            assertThat(getBody(response)).contains("diverged");
        });
        crashAfterNextAppend();
        assertThat(shard.getMetrics().interruptedChildren()).isOne();
        assertValue("k", 1);
    }

    @Test
    void finishedCommandThatWasUndoneDoesNotRunAgain() {
        pay();
        advance(200);
        undoLastCommand();

        assertThat(getOutcome(pay())).isEqualTo(Outcome.REQUEST_UNDONE);
        assertThat(getSteps()).hasSize(2);
    }

    @Test
    void commandIsNotResumedIfClosureThatMayHaveItHasExpired() {
        pay();
        crashAfterNextAppend();
        fenceAndCommit();
        group.expiredEpoch = 1;

        assertThat(getOutcome(pay())).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(getSteps()).hasSize(1);
    }

    /** Each letter is the payload of an emit in a step of its own. That of "c" is delayed, and so cancelled. */
    @ParameterizedTest
    @CsvSource({
        "a, ab, b, ''",
        "aa, aaa, a, ''",
        "ac, ac, c, ''",
        "ca, ca, c, ''",
        "ca, ax, x, ''",
        "ca, xa, x, ''",
        "a, xb, '', xb",
        "a, xa, x, ''",
        "ab, ba, '', ''"
    })
    void commandThatCutoverHasAbortedRunsAnewWithoutItsAttemptedEffects(
            String first, String second, String expected, String expectedListed) {
        defineEmits(first);
        PendingResponse aborted = pay();
        advance(50);
        service.executions.forEach(attempt -> attempt.onCompletion().accept(true));
        undoLastCommand();
        advance(100);
        assertThat(getOutcome(aborted)).isEqualTo(Outcome.REQUEST_UNDONE);

        defineEmits(second);
        PendingResponse repeated = pay();
        advance(2_000);

        assertThat(getOutcome(repeated)).isEqualTo(Outcome.OK);
        List<Long> admittedIds = group.getRecords(StreamRecord.EffectAdmitted.class).stream()
                .map(StreamRecord.EffectAdmitted::effectId)
                .toList();
        assertThat(streamEmits(getResponse(repeated).requestId())
                        .filter(emit -> admittedIds.contains(emit.effectId()))
                        .map(emit -> new String(emit.payload(), StandardCharsets.UTF_8))
                        .collect(Collectors.joining()))
                .isEqualTo(expected);
        assertThat(group.getRecords(StreamRecord.EmitHeld.class).stream()
                        .map(held -> new String(held.pairing().getEmitPayload(), StandardCharsets.UTF_8))
                        .collect(Collectors.joining()))
                .isEqualTo(expectedListed);
        assertThat(getResponse(pay()).requestId())
                .isEqualTo(getResponse(repeated).requestId());
    }

    /** The ops of these emits fit in a step. The records that a new run adds to them do not fit in an append. */
    @Test
    void withheldEmitsCountAgainstTheSizeOfTheStep() {
        defineEmits("a");
        pay();
        advance(50);
        service.executions.forEach(attempt -> attempt.onCompletion().accept(true));
        undoLastCommand();
        advance(100);
        service.define("pay", step -> {
            for (int index = 0; index < 250_000; index++) {
                step.emit("email", new byte[110], 0);
            }
            return DONE;
        });

        PendingResponse repeated = pay();
        advance(100);

        assertThat(getBody(repeated)).contains("max_step_bytes");
        assertThat(group.getRecords(StreamRecord.EffectsDeferred.class)).isEmpty();
    }

    @Test
    void keyExpiresAfter24HoursAndItsStateIsDeleted() {
        defineEmits("a");
        pay();
        submit("k", "increment", "alice", NO_INPUT, "key");
        restartAfter(23 * HOUR_MILLIS);
        submit("k", "increment", "alice", NO_INPUT, "key");
        assertValue("k", 1);

        restartAfter(HOUR_MILLIS);
        submit("k", "increment", "alice", NO_INPUT, "key");
        restartAfter(HOUR_MILLIS);
        submit("k", "increment", "alice", NO_INPUT, "key");
        assertValue("k", 2);

        restartAfter(24 * HOUR_MILLIS);
        assertThat(countJournalEntries()).isZero();
    }

    @Test
    void commandThatItsForwarderResendsDoesNotRunAnewAfterItWasUndone() {
        pay();
        crashAfterNextAppend();
        undoLastCommand();
        receiveFromRemote(new CallMessage.Forward(1, "k", "pay", "alice", TraceId.NONE, NO_INPUT, "key", 0, true));
        advance(200);
        assertThat(takeMessage(CallMessage.ForwardReply.class).outcome()).isEqualTo(Outcome.REQUEST_UNDONE);
        assertThat(getSteps()).hasSize(1);
    }

    @Test
    void forwarderMarksWhatItResendsAndPromisesNothingAboutEarlierAttempts() {
        List<CallMessage> messages = new ArrayList<>();
        var replies = new PendingReplies(
                process, 10_000, () -> messages.size() + 1L, (_, message) -> messages.add(message), () -> topology);
        var request = new IngressRequest("k", "pay", "alice", TraceId.NONE, NO_INPUT, "key");
        replies.start(new ForwardedRequest(REMOTE, request, true, _ -> {}));
        replies.onOwnerChanged(REMOTE);
        replies.onProbeReply(REMOTE);
        assertThat(messages)
                .filteredOn(CallMessage.Forward.class::isInstance)
                .extracting("resent")
                .containsExactly(false, true);

        PendingResponse held = new PendingResponse();
        replies.setResponsive(REMOTE, false);
        replies.start(new ForwardedRequest(REMOTE, request, true, held::complete));
        replies.failEntries(_ -> true, "is unreachable");
        assertThat(getOutcome(held)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    @Test
    void repetitionThatWaitsInVainForTheRunningCommandHasAnUnknownOutcome() {
        service.define("pay", createAdd(1, new StepResult.Sleep(20_000)), _ -> DONE);
        pay();
        PendingResponse repeated = pay();
        advance(11_000);
        assertThat(getOutcome(repeated)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    @Test
    void overloadRefusesOnlyCommandsThatHaveNotStarted() {
        pay();
        advance(200);
        service.define("query-sleep", _ -> SLEEP, _ -> DONE);
        for (int count = 0; count < 8; count++) {
            submit("k", "query-sleep", "alice", new byte[8 << 20], "ignored");
        }
        assertThat(getOutcome(submit("k", "pay", "alice", new byte[1 << 20], "other")))
                .isEqualTo(Outcome.OVERLOADED);
        assertThat(getOutcome(submit("k", "pay", "alice", new byte[1 << 20], "key")))
                .isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    @Test
    void commandThatRethrowsARecordedOutageEndsAndIsListed() {
        StepResult rethrow = new StepResult.Fail(Outcome.UNAVAILABLE, "remote does not answer");
        service.define(
                "pay",
                createAdd(1, createCall("remote", "r", "query")),
                _ -> createCall("local", "count", "increment"),
                _ -> rethrow);
        PendingResponse first = pay();
        advance(11_000);
        assertThat(getOutcome(first)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(shard.getMetrics().interruptedChildren()).isOne();
        assertValue("count", 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionGetsAnOutputThatDoesNotFitIntoTheRecordOfItsStep(boolean losesLastRecord) {
        byte[] output = new byte[Limits.MAX_STEP_BYTES];
        service.define("pay", step -> {
            step.add("n", 1);
            step.put("receipt", new Value.Bytes(new byte[1 << 20]));
            return new StepResult.Return(output);
        });
        if (losesLastRecord) {
            // The fence holds the step that returns the output.
            shard.submit(new IngressRequest("k", "pay", "alice", TraceId.NONE, NO_INPUT, "key"), _ -> {});
            group.fence();
            crashAfterNextAppend();
            group.abortAttempt();
        } else {
            assertThat(getOutcome(pay())).isEqualTo(Outcome.OK);
        }

        PendingResponse repeated = pay();
        advance(100);
        assertThat(getResponse(repeated).output().body().length).isEqualTo(output.length);
        assertValue("k", 1);
        assertThat(service.invocations)
                .filteredOn(invocation -> invocation.handler().equals("pay"))
                .hasSize(losesLastRecord ? 2 : 1);
    }

    private void restartAfter(long millis) {
        process.skipMillis(millis);
        crashAfterNextAppend();
        advance(1_000);
    }

    private void defineEmits(String payloads) {
        List<FakeService.StepBody> steps = new ArrayList<>();
        for (byte payload : payloads.getBytes(StandardCharsets.UTF_8)) {
            steps.add(step -> {
                step.emit("email", new byte[] {payload}, payload == 'c' ? HOUR_MILLIS : 0);
                return new StepResult.Sleep(1);
            });
        }
        steps.add(_ -> SLEEP);
        steps.add(_ -> DONE);
        service.define("pay", steps.toArray(FakeService.StepBody[]::new));
    }

    private Stream<Op.Emit> streamEmits(long requestId) {
        return getSteps().stream()
                .filter(step -> step.request().id() == requestId)
                .flatMap(step -> step.details().omitRepetitions(step.ops()).stream())
                .filter(Op.Emit.class::isInstance)
                .map(Op.Emit.class::cast);
    }

    private void undoLastCommand() {
        long requestId = getSteps().getLast().request().id();
        group.undoneIds.add(requestId);
        group.stage(streamEmits(requestId)
                .map(emit -> new FeedItem.MemberEffect(emit.effectId(), requestId, emit.type(), emit.payload()))
                .toArray(FeedItem[]::new));
        fenceAndCommit();
    }

    private PendingResponse pay() {
        return submit("k", "pay", "alice", NO_INPUT, "key");
    }

    private PendingResponse submit(String key, String handler, String principal, byte[] input, String idempotencyKey) {
        PendingResponse response = new PendingResponse();
        shard.submit(
                new IngressRequest(key, handler, principal, TraceId.NONE, input, idempotencyKey), response::complete);
        settle();
        return response;
    }
}
