package dev.untaint.simulator.invariant;

import dev.untaint.analysis.report.worklist.MissingConsequences;
import dev.untaint.analysis.report.worklist.MissingConsequences.Message;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.oracle.replay.Reply;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.replay.CorrectedHistories;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A message that was refused, or has succeeded live and is not selected, is missing exactly if none of its deliveries
 * succeeds in the oracle's last corrected history. It checks no run with a short retention.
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
        Map<Long, Long> rowIdsByRequestId = new HashMap<>();
        run.forEachRecord(
                StreamRecord.ConsequenceRefused.class,
                (durable, refused) ->
                        expectedIds.add(Message.convertRecord(durable.shard().service(), refused)
                                .deriveRowId()));
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            long id = step.request().id();
            Cause cause = step.details().findConsequenceCause();
            if (cause != null) {
                var message = new Message(
                        cause.effectId(), Ids.NONE, durable.shard().service(), step.key(), step.handler(), new byte[0]);
                rowIdsByRequestId.put(id, message.deriveRowId());
            }
            Long rowId = rowIdsByRequestId.get(id);
            if (rowId != null && step.outcome() == Outcome.OK) {
                Closure removal = Closure.findRemoval(run.model().getClosures(), id);
                Reply reply = epochs.getLast().result().responses().get(id);
                if (removal == null && (reply == null || reply.status() == Reply.Status.OK)) {
                    succeededIds.add(rowId);
                } else if (removal == null || !MemberBatch.isSelected(removal.findCause(id))) {
                    expectedIds.add(rowId);
                }
            }
        });
        expectedIds.removeAll(succeededIds);
        for (Message message : listMissingMessages(run.getDurableState())) {
            expectedIds.remove(message.deriveRowId());
            if (succeededIds.contains(message.deriveRowId())) {
                report.accept(message + " is missing, although a delivery succeeds");
            }
        }
        expectedIds.forEach(
                rowId -> report.accept("the message " + rowId + " is not missing, but no delivery succeeds"));
    }

    /** Returns the messages that the product finds missing in the current history, also from expired commands. */
    public static List<Message> listMissingMessages(DurableState state) {
        List<Message> messages = new ArrayList<>();
        for (int group = 0; group < state.getTopology().getGroupCount(); group++) {
            new MissingConsequences(state.getHistory(group), state.getTopology(), state.getClosures(group))
                    .visitAll(
                            Integer.MAX_VALUE,
                            new GroupRecords(state, group),
                            _ -> {},
                            (message, _) -> messages.add(message));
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
