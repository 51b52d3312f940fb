package dev.untaint.simulator.invariant;

import dev.untaint.analysis.report.worklist.MissingConsequences;
import dev.untaint.analysis.report.worklist.MissingConsequences.Message;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.replay.CorrectedHistories;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A message that was refused, or has succeeded live and is not selected, is listed exactly if none of its deliveries
 * succeeds in the oracle's last corrected history. A row asks for it only if no delivery has a write there.
 * It checks no run with a short retention.
 */
public final class MissingConsequenceInvariant implements Invariant {
    MissingConsequenceInvariant() {}

    @Override
    public String getPromise() {
        return "bookings";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        List<CorrectedHistories.Epoch> epochs = run.histories().getEpochs();
        if (epochs.isEmpty() || run.cluster().getOptions().retentionMillis() < ClusterOptions.LONG_RETENTION_MILLIS) {
            return;
        }
        Set<Long> expectedIds = new HashSet<>();
        Set<Long> succeededIds = new HashSet<>();
        Map<Long, Message> messagesByRequestId = new HashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            long id = step.request().id();
            Cause cause = step.details().findConsequenceCause();
            if (cause != null) {
                byte[] input = Objects.requireNonNullElse(step.input(), new byte[0]);
                messagesByRequestId.put(
                        id,
                        new Message(
                                cause.effectId(), id, durable.shard().service(), step.key(), step.handler(), input));
            }
            Message message = messagesByRequestId.get(id);
            if (message != null && step.outcome() == Outcome.OK) {
                long rowId = message.deriveRowId();
                Closure removal = Closure.findRemoval(run.model().getClosures(), id);
                Reply reply = epochs.getLast().result().responses().get(id);
                if (removal == null && (reply == null || reply.status() == Reply.Status.OK)) {
                    succeededIds.add(rowId);
                } else if (removal == null || !MemberBatch.isSelected(removal.findCause(id))) {
                    expectedIds.add(rowId);
                }
            }
        });
        run.forEachRecord(StreamRecord.ConsequenceRefused.class, (durable, refused) -> {
            Message message = Message.convertRecord(durable.shard().service(), refused);
            expectedIds.add(message.deriveRowId());
        });
        expectedIds.removeAll(succeededIds);
        Set<Long> writerIds = findWriterIds(run, epochs.getLast());
        Set<Long> writtenIds = new HashSet<>();
        messagesByRequestId.forEach((id, message) -> {
            if (writerIds.contains(id)) {
                writtenIds.add(message.deriveRowId());
            }
        });
        listMissingMessages(run.getDurableState()).forEach((message, state) -> {
            expectedIds.remove(message.deriveRowId());
            if (succeededIds.contains(message.deriveRowId())) {
                report.accept(message + " is missing, although a delivery succeeds");
            } else if (state == MissingConsequences.State.MISSING && writtenIds.contains(message.deriveRowId())) {
                report.accept(message + " is missing, although a write of a delivery stands");
            }
        });
        expectedIds.forEach(
                rowId -> report.accept("the message " + rowId + " is not missing, but no delivery succeeds"));
    }

    /** Returns the requests with a write in the history of {@code epoch}, or in a live step since then. */
    private static Set<Long> findWriterIds(RunRecord run, CorrectedHistories.Epoch epoch) {
        Set<Long> writerIds = new HashSet<>();
        for (DurableRecord durable : epoch.steps()) {
            if (durable.record() instanceof StreamRecord.Step step
                    && step.ops().stream().anyMatch(Op.Write.class::isInstance)) {
                writerIds.add(step.request().id());
            }
        }
        run.forEachOp(Op.Write.class, (step, _) -> {
            if (step.epoch() >= epoch.closure().epoch()) {
                writerIds.add(step.request().id());
            }
        });
        return writerIds;
    }

    /** Returns the messages that the product finds missing in the current history, also from expired commands. */
    public static Map<Message, MissingConsequences.State> listMissingMessages(DurableState state) {
        Map<Message, MissingConsequences.State> messages = new LinkedHashMap<>();
        for (int group = 0; group < state.getTopology().getGroupCount(); group++) {
            new MissingConsequences(state.getHistory(group), state.getTopology(), state.getClosures(group))
                    .visitAll(
                            group,
                            Integer.MAX_VALUE,
                            new GroupRecords(state, group),
                            _ -> {},
                            (message, rowState, _) -> messages.put(message, rowState));
        }
        return messages;
    }

    private record GroupRecords(DurableState state, int group) implements MissingConsequences.Records {
        @Override
        public void forEachRefusal(Consumer<Message> action) {
            ObjIntConsumer<StreamRecord.ConsequenceRefused> visitor = (refused, shardId) -> action.accept(
                    Message.convertRecord(state.getTopology().getShard(shardId).service(), refused));
            state.getHistory(group).scan(0, state.getHistory(group).getEndOffset(), stored -> {
                if (stored.record() instanceof StreamRecord.ConsequenceRefused refused) {
                    visitor.accept(refused, stored.shardId());
                }
                return true;
            });
            state.getRetainedWorklists(group).forEachRecord(StreamRecord.ConsequenceRefused.class, visitor);
        }

        @Override
        public void forEachExpired(ObjIntConsumer<StreamRecord.ConsequenceExpired> action) {
            state.getRetainedWorklists(group).forEachRecord(StreamRecord.ConsequenceExpired.class, action);
        }
    }
}
