package dev.untaint.simulator.invariant;

import dev.untaint.control.coordinator.Repair;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.store.Table;
import dev.untaint.oracle.Check;
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.ReplayOracle;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.shard.IngressResponse;
import dev.untaint.simulator.replay.CorrectedHistories;
import dev.untaint.simulator.replay.RecordConverter;
import dev.untaint.simulator.replay.ReportedRevisions;
import dev.untaint.simulator.replay.SentChild;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ServiceKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * P2 for every kind of repair: R is justified, and the changes, the final values, the reported responses and the
 * pending children are those of the serial oracle's corrected histories. It reports all that the oracle has found, so
 * it runs after {@link PairingInvariant}.
 */
final class ReplayInvariant implements Invariant {
    private record Row(int epoch, Object content) {}

    @Override
    public String getPromise() {
        return "P2";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        ReplayOracle oracle = run.histories().getOracle();
        for (CorrectedHistories.Epoch epoch : run.histories().getEpochs()) {
            checkChanges(run, epoch.result(), report);
            checkPendingChildren(run, epoch.result());
            checkHeldChildren(run, epoch.result());
            checkResponses(run, epoch);
            checkPinnedWrites(run, epoch);
            new ConfirmationCheck(run, epoch).check(report);
        }
        for (ClientRequest read : run.finalReads()) {
            ServiceKey target = read.getProgram().target();
            oracle.checkFinalValues(new Key(target.service(), target.key()), OracleAdapter.convertFields(read));
        }

        oracle.finish().examples().forEach(example -> report.accept("serial history: " + example));
    }

    static void compareRows(RunRecord run, int epoch, Check check, Stream<?> expected, Stream<?> reported) {
        run.histories()
                .getOracle()
                .compareRows(
                        check,
                        expected.map(content -> new Row(epoch, content)).toList(),
                        reported.map(content -> new Row(epoch, content)).toList());
    }

    private static void checkChanges(RunRecord run, RepairResult expected, Consumer<String> report) {
        List<RepairResult.FieldChange> changes = new ArrayList<>();
        run.forEachRecord(
                StreamRecord.Compensated.class,
                (durable, compensated) -> compensated.changes().stream()
                        .filter(change -> compensated.epoch() == expected.epoch()
                                && !change.before().equals(change.after()))
                        .forEach(change -> changes.add(new RepairResult.FieldChange(
                                new Key(durable.shard().service(), compensated.key()),
                                change.field(),
                                RecordConverter.convertValue(change.before()),
                                RecordConverter.convertValue(change.after())))));
        compareRows(run, expected.epoch(), Check.CHANGES, expected.changes().stream(), changes.stream());
        for (Repair repair : run.getDurableState().getRepairs()) {
            if (repair.state() instanceof Repair.Done done
                    && done.commit().epoch() == expected.epoch()
                    && done.changedFields() != changes.size()) {
                report.accept("repair " + repair.id() + " has " + changes.size() + " changes, but reports " + done);
            }
        }
    }

    /** {@link DurabilityInvariant} checks that each of them starts later. */
    private static void checkPendingChildren(RunRecord run, RepairResult expected) {
        int epoch = expected.epoch();
        Set<Long> startedIds = new HashSet<>();
        run.forEachRecord(StreamRecord.Step.class, (_, step) -> {
            if (step.epoch() < epoch) {
                startedIds.add(step.request().id());
            }
        });
        compareRows(
                run,
                epoch,
                Check.CHILDREN,
                expected.pendingChildren().stream().map(child -> describeChild("pending", child)),
                SentChild.listAll(run.getDurableState()).stream()
                        .filter(child -> child.epoch() < epoch
                                && !startedIds.contains(child.request().id())
                                && run.model().getClosures().stream()
                                        .limit(epoch)
                                        .noneMatch(child::isRemovedBy))
                        .map(child -> describeChild(
                                "pending", child.request(), child.request().id(), child.send())));
    }

    /** Compares the children that are held at the end of the repair, with those that were released during it. */
    private static void checkHeldChildren(RunRecord run, RepairResult expected) {
        Map<ByteBuffer, List<Object>> held = new LinkedHashMap<>();
        run.getDurableState().forEachRecordWithEpoch((durable, epoch) -> {
            switch (durable.record()) {
                case StreamRecord.SendHeld(HeldChild child)
                when epoch <= expected.epoch() ->
                    held.put(
                            createHeldKey(child.getId()),
                            describeChild(
                                    "held", child.sender().createChild(child.getId()), child.getId(), child.send()));
                case StreamRecord.EntriesDeleted deleted
                when epoch <= expected.epoch() -> deleted.keys().forEach(key -> held.remove(ByteBuffer.wrap(key)));
                case StreamRecord.SendAdded added
                when epoch < expected.epoch() -> held.remove(createHeldKey(added.getHeldId()));
                case StreamRecord.SendAdded added
                when epoch == expected.epoch() && added.epoch() == epoch ->
                    held.put(
                            createHeldKey(added.getHeldId()),
                            describeChild(
                                    "held",
                                    added.sender().createChild(added.send().childId()),
                                    added.getHeldId(),
                                    added.send()));
                default -> {}
            }
        });
        compareRows(
                run,
                expected.epoch(),
                Check.CHILDREN,
                expected.heldChildren().stream().map(child -> describeChild("held", child)),
                held.values().stream());
    }

    private static ByteBuffer createHeldKey(long childId) {
        return ByteBuffer.wrap(Table.HELD_CHILD.createKey(childId));
    }

    private static List<Object> describeChild(String state, RepairResult.Child child) {
        return List.of(
                state,
                child.request().senderId(),
                child.request().id(),
                child.target(),
                HexFormat.of().formatHex(child.input().bytes()));
    }

    private static List<Object> describeChild(String state, RequestInfo request, long childId, Op.Send send) {
        return List.of(
                state,
                request.parentId(),
                childId,
                RecordConverter.convertSend(send).target(),
                HexFormat.of().formatHex(send.input()));
    }

    /** Each reported or repeated response is right, and each that the repair changes is reported. */
    private static void checkResponses(RunRecord run, CorrectedHistories.Epoch epoch) {
        int number = epoch.result().epoch();
        Map<Long, Reply> originals = new HashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (_, step) -> {
            if (step.outcome() != null && step.epoch() < number) {
                originals.put(
                        step.request().id(),
                        RecordConverter.convertReply(
                                step.outcome(), step.details().output()));
            }
        });
        for (ClientRequest request : run.acknowledgedRequests()) {
            IngressResponse response = request.getResponse();
            Reply original = originals.get(response.requestId());
            if (original != null && response.epoch() == number) {
                compareRows(
                        run,
                        number,
                        Check.RESPONSES,
                        Stream.of(Map.entry(
                                request, epoch.result().responses().getOrDefault(response.requestId(), original))),
                        Stream.of(Map.entry(
                                request,
                                RecordConverter.convertReply(
                                        Outcome.OK, response.output().body()))));
            }
        }
        Map<Long, Reply> reported = new TreeMap<>();
        for (ReportedRevisions.Row row : epoch.reportedCalls()) {
            if (originals.containsKey(row.call().request().id())
                    && row.call().changes().outputAfter() instanceof RecordedOutput(Outcome outcome, byte[] body)) {
                reported.put(row.call().request().id(), RecordConverter.convertReply(outcome, body));
            }
        }
        Map<Long, Reply> before = number == 1
                ? Map.of()
                : run.histories().getEpochs().get(number - 2).result().responses();
        Map<Long, Reply> expected = new TreeMap<>();
        originals.forEach((id, original) -> {
            Reply after = epoch.result().responses().getOrDefault(id, original);
            if (!run.model().isRemoved(id, number)
                    && (reported.containsKey(id) || !after.equals(before.getOrDefault(id, original)))) {
                expected.put(id, after);
            }
        });
        Stream.concat(expected.keySet().stream(), reported.keySet().stream())
                .distinct()
                .forEach(id -> compareRows(
                        run,
                        number,
                        Check.RESPONSES,
                        Stream.ofNullable(expected.get(id)).map(reply -> describeReply(id, reply)),
                        Stream.ofNullable(reported.get(id)).map(reply -> describeReply(id, reply))));
    }

    private static List<Object> describeReply(long requestId, Reply reply) {
        return List.of(
                requestId,
                reply.status(),
                HexFormat.of().formatHex(Objects.requireNonNull(reply.body()).bytes()));
    }

    private static void checkPinnedWrites(RunRecord run, CorrectedHistories.Epoch epoch) {
        List<RepairResult.PinnedField> expected = epoch.result().markedPinnedWrites().stream()
                .filter(write -> epoch.closure().findCause(write.requestId()) == MemberBatch.MARKED)
                .toList();
        if (epoch.closure().engineRun() != null) {
            compareRows(
                    run,
                    epoch.result().epoch(),
                    Check.PINS,
                    expected.stream(),
                    epoch.reportedCalls().stream()
                            .filter(row ->
                                    Removal.MARKED.equals(row.call().changes().removal()))
                            .flatMap(row -> row.call().changes().pinnedFields().stream()
                                    .map(field -> new RepairResult.PinnedField(
                                            row.call().request().id(), row.key(), field)))
                            .distinct());
        }
    }
}
