package dev.untaint.simulator.invariant;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.replay.CorrectedHistories;
import dev.untaint.simulator.workload.Administrator;
import dev.untaint.simulator.workload.CallRegistry;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.EffectSink;
import dev.untaint.simulator.workload.HeapShortage;
import dev.untaint.simulator.workload.Responder;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Everything that the logs, the service code, the clients and the outside world saw in a run.
 *
 * @param refusedRequests those whose response promises that they changed nothing
 * @param finalReads acknowledged {@code get_all} queries that started after the run had converged
 */
public record RunRecord(
        Cluster cluster,
        ReferenceModel model,
        CorrectedHistories histories,
        CallRegistry calls,
        List<ClientRequest> requests,
        List<ClientRequest> acknowledgedRequests,
        List<ClientRequest> refusedRequests,
        List<ClientRequest> finalReads,
        List<EffectSink.Delivery> deliveries,
        Administrator administrator,
        Responder responder,
        HeapShortage heapShortage,
        ChangeFollower changeFollower) {

    DurableState getDurableState() {
        return cluster.getDurableState();
    }

    /** Passes each durable record of {@code type} to {@code action}, in commit order. */
    <R extends StreamRecord> void forEachRecord(Class<R> type, BiConsumer<DurableRecord, R> action) {
        for (DurableRecord durable : getDurableState().getRecords()) {
            if (type.isInstance(durable.record())) {
                action.accept(durable, type.cast(durable.record()));
            }
        }
    }

    /** Passes each durable op of {@code type} to {@code action}, with its step. */
    <O extends Op> void forEachOp(Class<O> type, BiConsumer<StreamRecord.Step, O> action) {
        forEachRecord(
                StreamRecord.Step.class,
                (_, step) -> step.details().omitRepetitions(step.ops()).stream()
                        .filter(type::isInstance)
                        .forEach(op -> action.accept(step, type.cast(op))));
    }
}
