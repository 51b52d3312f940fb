package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.B;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.USER;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.analysis.selection.RequestSource;
import dev.untaint.analysis.selection.RetentionWindow;
import dev.untaint.analysis.selection.Selection;
import dev.untaint.analysis.selection.SelectorResolver;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Responder;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates pending work of requests that are past the retention, and repairs that meet it. */
abstract class ExpiredSenderTestBase {
    static final long RETENTION_MILLIS = 20_000;
    static final long DELAY_MILLIS = 40_000;
    static final Instruction EMIT = emitPayout("receipt", 0);

    enum Event {
        NONE,
        RESTART,
        SPLIT
    }

    /** A history in which all requests of the selected principal but {@code retained} have expired. */
    private record ExpiredSource(List<FoundRequest> retained) implements RequestSource {
        @Override
        public void forEachMatch(Selector selector, GroupHistory.MatchVisitor visitor) {
            retained.stream()
                    .filter(found -> selector.requestIds() == null
                            || Arrays.binarySearch(selector.requestIds(), found.getId()) >= 0)
                    .forEach(found -> visitor.visit(found, GroupHistory.NO_REPAIR));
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

    final Scenario scenario = new Scenario(RETENTION_MILLIS);
    final List<FoundRequest> retainedRequests = new ArrayList<>();
    final Responder responder = scenario.getSimulation().getResponder();

    /** Adds a retained command of {@code handler} on the service of {@code A}, since an exclusion must match one. */
    void repairWithExcludedHandler(String handler) {
        containForgerAfterTheRetention();
        long id = Ids.create(getFirstStep().timeMillis() + RETENTION_MILLIS, 0, false, 0);
        retainedRequests.add(new FoundRequest(
                new RequestInfo(id, Ids.NONE, FORGER, TraceId.NONE),
                new FoundRequest.RootCall(A.service(), A.key(), handler, new byte[0])));
        var exclusions = new Selection.Exclusions(new long[0], List.of(), List.of(A.service() + "/" + handler));
        runRepair(resolveSelector(RootCallFilter.NONE, exclusions));
    }

    StreamRecord.Step getFirstStep() {
        return streamRecords(StreamRecord.Step.class).findFirst().orElseThrow();
    }

    Selector resolveSelector(RootCallFilter rootCall, Selection.@Nullable Exclusions exclusions) {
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

    void runRepair(Selector selector) {
        int epoch = scenario.getCluster().getDurableState().getDoneEpoch() + 1;
        scenario.getSimulation().getAdministrator().createRepair(_ -> selector, true, _ -> {});
        waitForDoneEpoch(epoch);
    }

    void waitForDoneEpoch(int epoch) {
        scenario.waitUntil(
                "the repair is done",
                () -> scenario.getCluster().getDurableState().getDoneEpoch() == epoch);
    }

    long countMembers() {
        return Objects.requireNonNull(scenario.getCluster()
                        .getDurableState()
                        .getRepairs()
                        .getFirst()
                        .findCommit())
                .counts()
                .taintedRequests();
    }

    Scenario.Hold holdLookups(ServiceKey key) {
        int nodeId = scenario.getShard(key).getNodeId();
        return scenario.holdMessages(
                envelope -> envelope.sender() == nodeId && envelope.message() instanceof StreamMessage.Lookup);
    }

    void runEvent(Event event) {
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

    void splitShard(ShardNode shard) {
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

    int countDeliveriesAfterResolvedRepair() {
        containForgerAfterTheRetention();
        runRepair(resolveSelector(new RootCallFilter(A.service(), null), null));
        return liftAndCountDeliveries();
    }

    <R extends StreamRecord> Stream<R> streamRecords(Class<R> type) {
        return scenario.getCluster().getDurableState().getRecords().stream()
                .map(DurableRecord::record)
                .filter(type::isInstance)
                .map(type::cast);
    }

    void containForgerAfterTheRetention() {
        containForgerAfterTheRetention(() -> {});
    }

    void containForgerAfterTheRetention(Runnable onDurable) {
        scenario.runFor(RETENTION_MILLIS + 10_000);
        responder.confirmContainment(FORGER, 0, onDurable);
        scenario.waitUntil("the containment is in force", () -> responder.isInForce(FORGER));
    }

    void repairForger(boolean hasDefaultStart) {
        int epoch = scenario.getCluster().getDurableState().getDoneEpoch() + 1;
        createRepair(hasDefaultStart, null);
        waitForDoneEpoch(epoch);
        scenario.runFor(1_000);
    }

    void createRepair(boolean hasDefaultStart, long @Nullable [] requestIds) {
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

    int liftAndCountDeliveries() {
        scenario.getSimulation().getAdministrator().submitAfter(0, new MetadataCommand.Lift(FORGER));
        scenario.runFor(2 * DELAY_MILLIS);
        return countDeliveries();
    }

    int countDeliveries() {
        return scenario.getSimulation().getSink().getDeliveries().size();
    }
}
