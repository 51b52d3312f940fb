package dev.untaint.simulator.invariant;

import dev.untaint.model.record.HistoryPageWriter;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Verification;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.replay.CorrectedHistories;
import dev.untaint.simulator.replay.RecordConverter;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Translates a run into the oracle's own types, whose names are qualified where they collide with those of core. */
final class OracleAdapter {

    private OracleAdapter() {}

    static Verdict verify(RunRecord run) {
        Oracle oracle = new Oracle(
                run.model().getClosures().stream()
                        .map(closure -> convertClosure(closure, run))
                        .toList(),
                CorrectedHistories.EVALUATOR);
        var page = new HistoryPageWriter(true);
        run.getDurableState().getRecords().forEach(durable -> addRecord(page, run.getDurableState(), durable));
        oracle.readHistoryPage(page.toByteArray(), _ -> {});
        Verification verification = oracle.replay();
        run.forEachRecord(
                StreamRecord.Compensated.class,
                (durable, compensated) -> compensated.changes().stream()
                        .filter(change -> !change.before().equals(change.after()))
                        .forEach(change -> verification.checkChange(
                                compensated.epoch(),
                                durable.shard().service(),
                                compensated.key(),
                                change.field(),
                                RecordConverter.convertValue(change.before()),
                                RecordConverter.convertValue(change.after()))));
        for (ClientRequest read : run.finalReads()) {
            ServiceKey target = read.getProgram().target();
            verification.checkFinalValues(target.service(), target.key(), convertFields(read));
        }
        return verification.finish();
    }

    /** As in an export, the whole history of a key is on its present owner. */
    private static void addRecord(HistoryPageWriter page, DurableState durableState, DurableRecord durable) {
        if (durable.record() instanceof StreamRecord.Activation activation) {
            for (ShardInfo shard : durableState.findInheritingShards(durable)) {
                page.addRecord(shard, durable.position(), activation);
            }
        } else if (durable.record() instanceof StreamRecord.Step step) {
            Topology topology = durableState.getTopology();
            ShardInfo owner =
                    topology.getShard(topology.followSplits(durable.shard().id(), step.key()));
            page.addRecord(owner, durable.position(), step);
        }
    }

    private static dev.untaint.oracle.Repair convertClosure(Closure closure, RunRecord run) {
        long[] marked = closure.batches().stream()
                .flatMapToLong(batch -> IntStream.range(0, batch.size())
                        .filter(index -> batch.causes()[index] == MemberBatch.MARKED)
                        .mapToLong(index -> batch.ids()[index]))
                .toArray();
        return new dev.untaint.oracle.Repair(
                convertSelector(closure, run),
                ReferenceModel.streamMembers(closure).toArray(),
                marked);
    }

    /** The oracle knows no inclusion, so a selector with one becomes a set of ids. */
    private static dev.untaint.oracle.Selector convertSelector(Closure closure, RunRecord run) {
        Selector selector = closure.selector();
        var converted = dev.untaint.oracle.Selector.of(
                selector.principal(),
                selector.fromMillis(),
                selector.toMillis(),
                selector.requestIds(),
                selector.traceIds());
        if (!(selector.include() instanceof Inclusion(long[] requestIds, var traceIds, long toMillis))) {
            return converted;
        }
        List<dev.untaint.oracle.Selector> alternatives = List.of(
                converted,
                dev.untaint.oracle.Selector.of(null, 0, toMillis, requestIds, null),
                dev.untaint.oracle.Selector.of(null, selector.defaultFromMillis(), toMillis, null, traceIds));
        Set<Long> markedIds = new HashSet<>();
        Consumer<RequestInfo> markIfMatching = request -> {
            if (alternatives.stream()
                    .anyMatch(alternative -> alternative.matches(
                            request.id(), request.principal(), request.traceId().toString()))) {
                markedIds.add(request.id());
            }
        };
        run.forEachRecord(StreamRecord.Step.class, (_, step) -> {
            markIfMatching.accept(step.request());
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send) {
                    markIfMatching.accept(step.request().createChild(send.childId()));
                }
            }
        });
        return dev.untaint.oracle.Selector.ofRequestIds(markedIds);
    }

    /** Returns what {@code read}, which is one of the final reads, has seen. */
    static Map<String, dev.untaint.oracle.Value> convertFields(ClientRequest read) {
        Map<String, dev.untaint.oracle.Value> values = new TreeMap<>();
        ((Map<?, ?>) read.getSteps().getFirst().getAccesses().getFirst().result())
                .forEach((field, value) -> values.put((String) field, RecordConverter.convertValue((Value) value)));
        return values;
    }
}
