package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.selection.Selection;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair without {@code from} meets pending work of a request that is past the retention. */
class ExpiredSenderTest extends ExpiredSenderTestBase {
    /** At the repair, the child is not yet due, due, or due for longer than the retention. */
    @ParameterizedTest
    @ValueSource(longs = {0, 15_000, 60_000})
    void repairDropsAHeldChild(long containmentMillis) {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();
        scenario.runFor(containmentMillis);

        repairForger(true);

        assertThat(responder.listContainmentStatuses().getFirst().heldChildren())
                .as("the held children after the repair")
                .isZero();
        assertThat(liftAndCountDeliveries()).isZero();
        assertThat(streamRecords(StreamRecord.RequestInterrupted.class))
                .as("the children that are listed for an administrator")
                .hasSize(1);
    }

    @Test
    void senderThatWasDownDuringTheRepairDropsItsChild() {
        scenario.runCommand(FORGER, A, sendChild(B, 2 * DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();
        scenario.getShard(A).getProcess().crash();

        repairForger(true);
        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);

        assertThat(liftAndCountDeliveries()).isZero();
    }

    @Test
    void deliveryFromBeforeTheRepairDoesNotStartADroppedChild() {
        Scenario.Hold deliveries = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Deliver);
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        deliveries.waitForMessage();

        repairForger(true);
        deliveries.release();
        scenario.runFor(5_000);

        assertThat(countDeliveries()).isZero();
    }

    @Test
    void repairKeepsTheChildOfAnotherPrincipal() {
        scenario.runCommand(USER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(liftAndCountDeliveries()).isOne();
    }

    @Test
    void repairKeepsAChildThatWasSentBeforeAnExplicitStart() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();

        repairForger(false);

        assertThat(liftAndCountDeliveries()).isOne();
    }

    @Test
    void heldChildWhoseFirstStepHasExpiredIsResumed() {
        scenario.runCommand(FORGER, A, sendChild(B, 0, EffectScenario.callKey(A), new Instruction.Sleep(20_000), EMIT));
        scenario.runFor(1_000);
        scenario.getShard(B).getProcess().crash();
        containForgerAfterTheRetention(() -> scenario.getShard(B).restart(SimulatedStore.Recovery.INTACT));
        scenario.waitUntil(
                "the child is held",
                () -> responder.listContainmentStatuses().getFirst().heldChildren() == 1);

        repairForger(true);

        assertThat(liftAndCountDeliveries()).isOne();
    }

    /** At the repair, the effect is not yet due, or held. */
    @ParameterizedTest
    @ValueSource(longs = {0, 15_000})
    void repairCancelsADelayedEffect(long containmentMillis) {
        scenario.runCommand(FORGER, A, emitPayout("receipt", DELAY_MILLIS));
        containForgerAfterTheRetention();
        scenario.runFor(containmentMillis);

        repairForger(true);

        assertThat(liftAndCountDeliveries()).as("the executed effects").isZero();
    }

    @Test
    void shardThatWasDownDuringTwoRepairsCancelsItsEffect() {
        scenario.runCommand(FORGER, A, emitPayout("receipt", DELAY_MILLIS));
        scenario.runFor(RETENTION_MILLIS + 10_000);
        scenario.getShard(A).getProcess().crash();
        repairForger(true);
        repairForger(true);
        scenario.runFor(5_000);

        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(A);
        scenario.runFor(DELAY_MILLIS);

        assertThat(countDeliveries()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shardThatWasDownCancelsAnEffectThatIsDueAtTheRestart(int repairCount) {
        scenario.runCommand(FORGER, A, emitPayout("receipt", DELAY_MILLIS));
        scenario.runFor(RETENTION_MILLIS + 10_000);
        scenario.getShard(A).getProcess().crash();
        for (int index = 0; index < repairCount; index++) {
            repairForger(true);
        }
        scenario.runFor(DELAY_MILLIS);

        scenario.getShard(A).restart(SimulatedStore.Recovery.INTACT);
        scenario.waitUntilServing(A);
        scenario.runFor(DELAY_MILLIS);

        assertThat(countDeliveries()).isZero();
        assertThat(scenario.listEffectStatuses(A)).containsExactly(EffectStatus.CANCELLED);
    }

    /** A person may have executed the effect from the first repair's worklist. */
    @ParameterizedTest
    @CsvSource({"PAYOUT, NONE", "RESERVATION, NONE", "PAYOUT, RESTART", "RESERVATION, SPLIT"})
    void secondRepairReportsACancelledEffectAsUnknown(EffectType type, Event event) {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, new Instruction.Emit(type, DELAY_MILLIS, "receipt")));
        scenario.runFor(DELAY_MILLIS + 2_000);
        // The child has started before this default start, but is still retained.
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        nowMillis -> new Selector(
                                FORGER, nowMillis - 500, nowMillis, null, null, null, null, nowMillis - 500),
                        true,
                        _ -> {});
        scenario.waitForDone();
        runEvent(event);

        repairForger(true);

        assertThat(countDeliveries()).as("the compensations").isZero();
        assertThat(scenario.listEffectStatuses(B)).last().isEqualTo(EffectStatus.UNKNOWN);
        assertThat(streamRecords(StreamRecord.EffectResolved.class))
                .extracting(StreamRecord.EffectResolved::status)
                .containsExactly(EffectStatus.CANCELLED, EffectStatus.UNKNOWN);
        assertThat(scenario.getCluster().getDurableState().getStreams())
                .extracting(stream -> stream.summary().pendingEffects())
                .containsOnly(0L);
    }

    /** The sender learns of the undo from its own lookup, or from the receiver. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoneMemberIsNotListedAsInterrupted(boolean isSenderFirst) {
        scenario.runCommand(
                FORGER, A, sendChild(B, DELAY_MILLIS, EffectScenario.callKey(A), new Instruction.Sleep(3_000), EMIT));
        scenario.runFor(DELAY_MILLIS + 1_000);
        Scenario.Hold lookups = holdLookups(isSenderFirst ? B : A);

        createRepair(true, null);
        scenario.waitUntil(
                "the child has left the outbox",
                () -> streamRecords(StreamRecord.SendCompleted.class).findAny().isPresent());
        lookups.release();
        scenario.waitForDone();

        assertThat(countMembers()).isOne();
        assertThat(streamRecords(StreamRecord.SendCompleted.class))
                .extracting(StreamRecord.SendCompleted::outcome)
                .containsExactly(Outcome.REQUEST_UNDONE);
        assertThat(streamRecords(StreamRecord.RequestInterrupted.class)).isEmpty();
    }

    @Test
    void childThatItsReceiverDropsIsListedAsInterrupted() {
        Scenario.Hold deliveries = scenario.holdMessages(envelope -> envelope.message() instanceof CallMessage.Deliver);
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        deliveries.waitForMessage();
        Scenario.Hold lookups = holdLookups(A);

        createRepair(true, null);
        lookups.waitForMessage();
        deliveries.release();
        scenario.runFor(1_000);

        assertThat(streamRecords(StreamRecord.RequestInterrupted.class)).hasSize(1);
    }

    @Test
    void repairResolvesTheEffectsOfAnExpiredRequestAndOfItsRetainedChildOnce() {
        scenario.runCommand(
                FORGER,
                A,
                emitPayout("expired", 2 * DELAY_MILLIS),
                sendChild(B, RETENTION_MILLIS, emitPayout("member", DELAY_MILLIS)));
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(streamRecords(StreamRecord.EffectResolved.class))
                .extracting(StreamRecord.EffectResolved::status)
                .containsExactly(EffectStatus.CANCELLED, EffectStatus.CANCELLED);
        assertThat(streamRecords(StreamRecord.Withheld.class)).singleElement().satisfies(withheld -> {
            assertThat(withheld.kind()).isEqualTo(WithheldKind.EXPIRED_REQUEST_EFFECT);
            assertThat(withheld.payload()).asString(StandardCharsets.UTF_8).isEqualTo("expired");
        });
        assertThat(liftAndCountDeliveries()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairKeepsAnEffectOfAnotherPrincipalOrBeforeAnExplicitStart(boolean hasDefaultStart) {
        scenario.runCommand(hasDefaultStart ? USER : FORGER, A, emitPayout("receipt", DELAY_MILLIS));
        containForgerAfterTheRetention();

        repairForger(hasDefaultStart);

        assertThat(liftAndCountDeliveries()).isOne();
    }

    @Test
    void repairThatIsResolvedToIdsCancelsADelayedEffect() {
        scenario.runCommand(FORGER, A, emitPayout("receipt", DELAY_MILLIS));

        assertThat(countDeliveriesAfterResolvedRepair()).isZero();
    }

    /** The effect belongs to the root call on {@code A}, although a callee emits it. */
    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void serviceOfTheRootCallDecidesOnACalleesEffect(boolean selectsRoot, int deliveryCount) {
        scenario.runCommand(FORGER, A, EffectScenario.callKey(B, emitPayout("receipt", DELAY_MILLIS)));
        containForgerAfterTheRetention();
        runEvent(Event.RESTART);

        runRepair(resolveSelector(new RootCallFilter((selectsRoot ? A : B).service(), null), null));

        assertThat(liftAndCountDeliveries()).isEqualTo(deliveryCount);
    }

    @Test
    void repairKeepsTheDelayedEffectOfAnExcludedChild() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, emitPayout("receipt", DELAY_MILLIS)));
        StreamRecord.Step sender = getFirstStep();
        var send = (Op.Send) sender.ops().getLast();
        retainedRequests.add(FoundRequest.ofChild(sender.request(), send));
        scenario.runFor(DELAY_MILLIS + 2_000);

        runRepair(resolveSelector(
                RootCallFilter.NONE, new Selection.Exclusions(new long[] {send.childId()}, List.of(), List.of())));
        scenario.runFor(DELAY_MILLIS);

        assertThat(countDeliveries()).isOne();
    }

    @Test
    void repairThatIsResolvedToIdsDropsAHeldChild() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();

        runRepair(resolveSelector(new RootCallFilter(B.service(), null), null));

        assertThat(liftAndCountDeliveries()).as("the effects of the child").isZero();
        assertThat(streamRecords(StreamRecord.RequestInterrupted.class)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "none, 0",
        "service, 1",
        "handler, 1",
        "exclude.handlers, 1",
        "exclude.trace_ids, 1",
        "exclude.request_ids, 1"
    })
    void repairThatIsResolvedToIdsKeepsAChildThatFailsOneMember(String member, int deliveryCount) {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        StreamRecord.Step sender = getFirstStep();
        var send = (Op.Send) sender.ops().getLast();
        String handler = B.service() + "/" + send.handler();
        if (member.startsWith("exclude")) {
            // An exclusion must match a command.
            long id = member.equals("exclude.request_ids") ? sender.request().id() : send.childId() + 1;
            retainedRequests.add(new FoundRequest(
                    new RequestInfo(id, Ids.NONE, FORGER, sender.request().traceId()),
                    FoundRequest.ofChild(sender.request(), send).rootCall()));
        }
        containForgerAfterTheRetention();

        runRepair(resolveSelector(
                new RootCallFilter(
                        member.equals("service") ? A.service() : B.service(),
                        member.equals("handler") ? "other" : handler),
                new Selection.Exclusions(
                        member.equals("exclude.request_ids")
                                ? new long[] {sender.request().id()}
                                : new long[0],
                        member.equals("exclude.trace_ids")
                                ? List.of(sender.request().traceId())
                                : List.of(),
                        member.equals("exclude.handlers") ? List.of(handler) : List.of())));

        assertThat(liftAndCountDeliveries()).isEqualTo(deliveryCount);
    }

    @Test
    void exclusionOfAnExpiredSendersHandlerKeepsItsChild() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));

        repairWithExcludedHandler(getFirstStep().handler());

        assertThat(liftAndCountDeliveries()).as("the effects of the child").isOne();
    }

    @Test
    void repairThatExcludesAnUnrelatedHandlerDropsAHeldChild() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));

        repairWithExcludedHandler("other");

        assertThat(liftAndCountDeliveries()).as("the effects of the child").isZero();
    }

    /** Dropping it instead would leave its first write. */
    @Test
    void childThatStartsAfterTheResolutionIsAMember() {
        scenario.runCommand(USER, B, Scenario.set(1));
        Object cleanValue = scenario.readField(B);
        scenario.runCommand(
                FORGER,
                A,
                sendChild(
                        B,
                        DELAY_MILLIS,
                        Scenario.set(2),
                        EffectScenario.callKey(A),
                        new Instruction.Sleep(3_000),
                        EMIT));
        scenario.runFor(DELAY_MILLIS - 100);
        Selector selector = resolveSelector(new RootCallFilter(B.service(), null), null);
        scenario.runFor(1_000);

        runRepair(selector);

        assertThat(countMembers()).isOne();
        assertThat(scenario.readField(B)).isEqualTo(cleanValue);
    }

    @Test
    void repairByTheServiceOfAnExpiredSenderDropsItsChild() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();

        runRepair(resolveSelector(new RootCallFilter(A.service(), null), null));

        assertThat(liftAndCountDeliveries()).as("the effects of the child").isZero();
    }

    @ParameterizedTest
    @EnumSource(Event.class)
    void repairByTraceIdCancelsADelayedEffect(Event event) {
        scenario.runCommand(FORGER, B, emitPayout("receipt", DELAY_MILLIS));
        List<TraceId> traceIds = List.of(getFirstStep().request().traceId());
        containForgerAfterTheRetention();
        runEvent(event);
        Selector base = resolveSelector(RootCallFilter.NONE, null);

        runRepair(new Selector(
                FORGER, base.fromMillis(), base.toMillis(), null, traceIds, null, null, base.fromMillis()));

        assertThat(liftAndCountDeliveries()).as("the executed effects").isZero();
        assertThat(streamRecords(StreamRecord.Withheld.class))
                .extracting(StreamRecord.Withheld::kind)
                .containsExactly(WithheldKind.EXPIRED_REQUEST_EFFECT);
    }
}
