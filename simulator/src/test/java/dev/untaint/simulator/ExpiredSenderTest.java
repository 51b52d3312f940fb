package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.message.CallMessage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.selection.FoundRequest;
import dev.untaint.core.selection.GroupHistory;
import dev.untaint.core.selection.RequestSource;
import dev.untaint.core.selection.RetentionWindow;
import dev.untaint.core.selection.RootCallFilter;
import dev.untaint.core.selection.Selection;
import dev.untaint.core.selection.SelectorResolver;
import dev.untaint.faults.ExpectedFailure;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair without {@code from} meets pending work of a request that is past the retention. */
class ExpiredSenderTest {
    private static final long RETENTION_MILLIS = 20_000;
    private static final long DELAY_MILLIS = 40_000;
    private static final Instruction EMIT = emitPayout("receipt", 0);

    enum Event {
        NONE,
        RESTART,
        SPLIT
    }

    /** A history in which all requests of the selected principal but {@code retained} have expired. */
    private record ExpiredSource(List<FoundRequest> retained) implements RequestSource {
        @Override
        public void forEachMatch(Selector selector, GroupHistory.MatchVisitor visitor) {
            retained.forEach(found -> visitor.visit(found, GroupHistory.NO_REPAIR));
        }

        @Override
        public long[] selectWriterIds(long[] sortedIds) {
            return sortedIds;
        }

        @Override
        public long findCoveredFromMillis(long retainedFromMillis) {
            return retainedFromMillis;
        }

        @Override
        public void awaitRecords(long toMillis) {}
    }

    private final Scenario scenario = new Scenario(RETENTION_MILLIS);
    private final List<FoundRequest> retainedRequests = new ArrayList<>();
    private final Responder responder = scenario.getSimulation().getResponder();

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
        createRepair(true, new long[0]);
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
    @ExpectedFailure(message = "the effects of the child")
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
    @ExpectedFailure(message = "the effects of the child")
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

    @Test
    @ExpectedFailure(message = "the members")
    void planHasADroppedChild() {
        scenario.runCommand(FORGER, A, sendChild(B, DELAY_MILLIS, EMIT));
        containForgerAfterTheRetention();

        repairForger(true);

        assertThat(countMembers()).as("the members").isOne();
    }

    /** Adds a retained command of {@code handler} on the service of {@code A}, since an exclusion must match one. */
    private void repairWithExcludedHandler(String handler) {
        containForgerAfterTheRetention();
        long id = Ids.create(getFirstStep().timeMillis() + RETENTION_MILLIS, 0, false, 0);
        retainedRequests.add(new FoundRequest(
                new RequestInfo(id, Ids.NONE, FORGER, TraceId.NONE),
                new FoundRequest.RootCall(A.service(), A.key(), handler, new byte[0])));
        var exclusions = new Selection.Exclusions(new long[0], List.of(), List.of(A.service() + "/" + handler));
        runRepair(resolveSelector(RootCallFilter.NONE, exclusions));
    }

    private StreamRecord.Step getFirstStep() {
        return streamRecords(StreamRecord.Step.class).findFirst().orElseThrow();
    }

    private Selector resolveSelector(RootCallFilter rootCall, Selection.@Nullable Exclusions exclusions) {
        scenario.runCommand(USER, A, Scenario.set(1));
        long nowMillis = streamRecords(StreamRecord.Step.class)
                .mapToLong(StreamRecord.Step::timeMillis)
                .max()
                .orElseThrow();
        long retainedFromMillis = nowMillis - RETENTION_MILLIS;
        var resolver = new SelectorResolver(
                new ExpiredSource(retainedRequests),
                new RetentionWindow(retainedFromMillis, retainedFromMillis + 3_000));
        return assertDoesNotThrow(() -> resolver.createSelector(
                new Selection(new Selector(FORGER, 0, nowMillis, null, null), rootCall, exclusions)));
    }

    private void runRepair(Selector selector) {
        int epoch = scenario.getCluster().getDurableState().getDoneEpoch() + 1;
        scenario.getSimulation().getAdministrator().createRepair(_ -> selector, true, _ -> {});
        waitForDoneEpoch(epoch);
    }

    private void waitForDoneEpoch(int epoch) {
        scenario.waitUntil(
                "the repair is done",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == epoch);
    }

    private long countMembers() {
        return Objects.requireNonNull(scenario.getCluster()
                        .getDurableState()
                        .getRepairs()
                        .getFirst()
                        .findCommit())
                .counts()
                .taintedRequests();
    }

    private Scenario.Hold holdLookups(ServiceKey key) {
        int nodeId = scenario.getShard(key).getNodeId();
        return scenario.holdMessages(
                envelope -> envelope.sender() == nodeId && envelope.message() instanceof StreamMessage.Lookup);
    }

    private void runEvent(Event event) {
        ShardNode shard = scenario.getShard(B);
        switch (event) {
            case NONE -> {}
            case RESTART -> {
                shard.getProcess().crash();
                shard.restart(SimulatedStore.Recovery.INTACT);
            }
            case SPLIT -> {
                while (scenario.getShard(B).equals(shard)) {
                    splitShard(shard);
                }
            }
        }
        scenario.waitUntilServing(B);
    }

    private void splitShard(ShardNode shard) {
        Topology topology = scenario.getCluster().getDurableState().getTopology();
        ShardInfo source = topology.getShard(shard.getNodeId());
        ShardInfo target = scenario.getCluster()
                .startShard(source.service(), 1 - source.group())
                .getInfo();
        scenario.getSimulation()
                .getAdministrator()
                .submitAfter(0, new MetadataCommand.ChangeLayout(topology.createSplit(source.id(), target)));
        scenario.waitUntil(
                "the split is complete",
                () -> scenario.getCluster().getDurableState().getTopology().getVersion() > topology.getVersion());
    }

    private int countDeliveriesAfterResolvedRepair() {
        containForgerAfterTheRetention();
        createRepair(true, new long[0]);
        scenario.waitForDone();
        return liftAndCountDeliveries();
    }

    private <R extends StreamRecord> Stream<R> streamRecords(Class<R> type) {
        return scenario.getCluster().getDurableState().getRecords().stream()
                .map(DurableRecord::record)
                .filter(type::isInstance)
                .map(type::cast);
    }

    private void containForgerAfterTheRetention() {
        containForgerAfterTheRetention(() -> {});
    }

    private void containForgerAfterTheRetention(Runnable onDurable) {
        scenario.runFor(RETENTION_MILLIS + 10_000);
        responder.confirmContainment(FORGER, 0, onDurable);
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(FORGER));
    }

    private void repairForger(boolean hasDefaultStart) {
        int epoch = scenario.getCluster().getDurableState().getDoneEpoch() + 1;
        createRepair(hasDefaultStart, null);
        waitForDoneEpoch(epoch);
        scenario.runFor(1_000);
    }

    private void createRepair(boolean hasDefaultStart, long @Nullable [] requestIds) {
        scenario.getSimulation()
                .getAdministrator()
                .createRepair(
                        nowMillis -> {
                            long fromMillis = nowMillis - RETENTION_MILLIS + 1_000;
                            return new Selector(
                                    FORGER,
                                    fromMillis,
                                    nowMillis,
                                    requestIds,
                                    null,
                                    null,
                                    null,
                                    hasDefaultStart ? fromMillis : 0);
                        },
                        true,
                        _ -> {});
    }

    private int liftAndCountDeliveries() {
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Lift(FORGER));
        scenario.runFor(2 * DELAY_MILLIS);
        return countDeliveries();
    }

    private int countDeliveries() {
        return scenario.getSimulation().getSink().getDeliveries().size();
    }
}
