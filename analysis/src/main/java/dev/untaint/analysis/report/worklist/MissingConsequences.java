package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.StreamRecord.ClosureCause;
import dev.untaint.model.record.StreamRecord.ConsequenceExpired;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the consequences that one group lacks after a repair, whatever has become of their effects. All
 * commands with one cause, service, key and handler count as deliveries of one message. One thread uses it at a time.
 */
public final class MissingConsequences {
    /**
     * One message.
     *
     * @param requestId the command that a repair has undone, or {@link Ids#NONE} if it was refused
     */
    public record Message(long effectId, long requestId, String service, String key, String handler, byte[] input) {
        public static Message convertRecord(String service, StreamRecord.ConsequenceRefused refused) {
            return new Message(
                    refused.effectId(), Ids.NONE, service, refused.key(), refused.handler(), refused.input());
        }

        private static Message convertRecord(String service, ConsequenceExpired expired) {
            return new Message(
                    expired.effectId(),
                    expired.requestId(),
                    service,
                    expired.key(),
                    expired.handler(),
                    expired.input());
        }

        /** Returns the id of its row, which is the same for all deliveries. */
        public long deriveRowId() {
            long hash = effectId;
            for (String part : List.of(service, key, handler)) {
                hash = ByteSlice.computeHash(hash, part);
            }
            return Ids.createEmitId(hash);
        }
    }

    /** Gets a message at least once. With {@code isRestored}, a command has made up for it since the repair. */
    public interface Visitor {
        void visit(Message message, boolean isRestored);
    }

    /** The records besides the history's commands. Each method may be called repeatedly. */
    public interface Records {
        void forEachRefusal(Consumer<Message> action);

        /** Passes on what {@link #visitExpiring} has visited, each with its shard id. */
        void forEachExpired(ObjIntConsumer<ConsequenceExpired> action);
    }

    /** A command that ran in {@code epoch}. {@code causes} are in epoch order. */
    private record Delivery(Message message, int epoch, List<ClosureCause> causes) {
        /** Returns the cause with which it is removed after {@code lastEpoch}, or {@link Closure#NO_CAUSE}. */
        long findRemovalCause(int lastEpoch) {
            long cause = causes.reversed().stream()
                    .filter(entry -> entry.epoch() <= lastEpoch)
                    .mapToLong(ClosureCause::cause)
                    .findFirst()
                    .orElse(Closure.NO_CAUSE);
            return MemberBatch.isKept(cause) ? Closure.NO_CAUSE : cause;
        }

        boolean isKept(int lastEpoch) {
            return findRemovalCause(lastEpoch) == Closure.NO_CAUSE;
        }

        /** An operator wants no command back that a selector matches. */
        boolean isLost(int lastEpoch) {
            long cause = findRemovalCause(lastEpoch);
            return cause != Closure.NO_CAUSE && cause != MemberBatch.MARKED && cause != MemberBatch.RETAINED;
        }

        /** Returns whether a repair has lost it, or has removed it and a later one has restored it. */
        boolean mayHaveRow() {
            return causes.stream()
                    .anyMatch(entry -> isLost(entry.epoch()) || (!isKept(entry.epoch()) && isKept(Integer.MAX_VALUE)));
        }
    }

    private final History history;
    private final Topology topology;
    private final List<Closure> closures;
    private final long endOffset;

    /** {@code closures} are those of the repairs that are done. */
    public MissingConsequences(History history, Topology topology, List<Closure> closures) {
        this.history = history;
        this.topology = topology;
        this.closures = closures.stream()
                .sorted(Comparator.comparingInt(Closure::epoch))
                .toList();
        endOffset = history.getEndOffset();
    }

    /** Returns the offset from which on this ignores commands. */
    public long getEndOffset() {
        return endOffset;
    }

    /** Visits the messages that are missing after the repair of {@code epoch}. */
    public void visitAll(int epoch, Records records, Visitor visitor) {
        LongSet missingIds = new LongOpenHashSet();
        forEachLoss(epoch, records, message -> missingIds.add(message.deriveRowId()));
        if (missingIds.isEmpty()) {
            return;
        }
        LongSet restoredIds = new LongOpenHashSet();
        forEachDelivery(records, delivery -> {
            long rowId = delivery.message.deriveRowId();
            if (!missingIds.contains(rowId)) {
                return;
            } else if (delivery.epoch < epoch && delivery.isKept(epoch)) {
                missingIds.remove(rowId);
            } else if (delivery.isKept(Integer.MAX_VALUE)) {
                restoredIds.add(rowId);
            }
        });
        forEachLoss(epoch, records, message -> {
            if (missingIds.remove(message.deriveRowId())) {
                visitor.visit(message, restoredIds.contains(message.deriveRowId()));
            }
        });
    }

    private void forEachLoss(int epoch, Records records, Consumer<Message> action) {
        forEachDelivery(records, delivery -> {
            if (delivery.isLost(epoch)) {
                action.accept(delivery.message);
            }
        });
        records.forEachRefusal(action);
    }

    /** A command is retained before it expires, so this order omits none. It may visit one twice. */
    private void forEachDelivery(Records records, Consumer<Delivery> action) {
        forEachCommand(Terms.ofAllConsequences(), 0, endOffset, (_, delivery) -> action.accept(delivery));
        records.forEachExpired((expired, shardId) -> action.accept(new Delivery(
                Message.convertRecord(topology.getShard(shardId).service(), expired),
                expired.epoch(),
                addCauses(expired.causes(), expired.requestId()))));
    }

    /** Passes on the row id of each command from {@code fromOffset} on. */
    public void forEachRowId(long fromOffset, LongConsumer action) {
        forEachCommand(
                Terms.ofAllConsequences(),
                fromOffset,
                endOffset,
                (_, delivery) -> action.accept(delivery.message.deriveRowId()));
    }

    /**
     * Visits the commands in a range of offsets that is about to expire, if a row depends on them: all deliveries of a
     * message of which one was refused or lost.
     *
     * @param records those up to {@code toOffset}
     */
    public void visitExpiring(
            long fromOffset, long toOffset, Records records, BiConsumer<StoredRecord, ConsequenceExpired> visitor) {
        LongSet rowIds = new LongOpenHashSet();
        LongSet emitterIds = new LongOpenHashSet();
        BiConsumer<StoredRecord, Delivery> addRowId = (_, delivery) -> {
            if (delivery.mayHaveRow()) {
                rowIds.add(delivery.message.deriveRowId());
            }
        };
        forEachCommand(Terms.ofAllConsequences(), fromOffset, toOffset, addRowId.andThen((stored, _) -> {
            var step = (StreamRecord.Step) stored.record();
            emitterIds.add(Objects.requireNonNull(step.details().cause()).requestId());
        }));
        if (emitterIds.isEmpty()) {
            return;
        }
        for (Closure closure : closures) {
            long firstOffset = Math.max(toOffset, closure.firstOffset());
            if (firstOffset < closure.endOffset()) {
                emitterIds.forEach((long id) ->
                        forEachCommand(Terms.ofConsequences(id), firstOffset, closure.endOffset(), addRowId));
            }
        }
        records.forEachRefusal(message -> rowIds.add(message.deriveRowId()));
        records.forEachExpired((expired, shardId) ->
                rowIds.add(Message.convertRecord(topology.getShard(shardId).service(), expired)
                        .deriveRowId()));
        if (rowIds.isEmpty()) {
            return;
        }
        forEachCommand(Terms.ofAllConsequences(), fromOffset, toOffset, (stored, delivery) -> {
            Message message = delivery.message;
            if (rowIds.contains(message.deriveRowId())) {
                visitor.accept(
                        stored,
                        new ConsequenceExpired(
                                delivery.epoch,
                                message.effectId,
                                message.requestId,
                                message.key,
                                message.handler,
                                StreamRecord.MissedCommand.limitInput(message.input),
                                delivery.causes));
            }
        });
    }

    private void forEachCommand(long term, long fromOffset, long toOffset, BiConsumer<StoredRecord, Delivery> action) {
        history.find(Index.REPAIR, term, fromOffset, toOffset, stored -> {
            Message message = findMessage(stored);
            if (message != null) {
                int epoch = ((StreamRecord.Step) stored.record()).epoch();
                action.accept(stored, new Delivery(message, epoch, addCauses(List.of(), message.requestId)));
            }
            return true;
        });
    }

    /** Returns {@code knownCauses}, followed by the causes that later closures have for {@code requestId}. */
    private List<ClosureCause> addCauses(List<ClosureCause> knownCauses, long requestId) {
        List<ClosureCause> causes = new ArrayList<>(knownCauses);
        for (Closure closure : closures) {
            long cause = closure.findCause(requestId);
            if (cause != Closure.NO_CAUSE
                    && (causes.isEmpty() || causes.getLast().epoch() < closure.epoch())) {
                causes.add(new ClosureCause(closure.epoch(), cause));
            }
        }
        return causes;
    }

    /** Returns null unless {@code stored} is the first step of a consequence that counts as a delivery. */
    private @Nullable Message findMessage(StoredRecord stored) {
        if (!(stored.record() instanceof StreamRecord.Step step)
                || step.details().findConsequenceCause() == null
                || hasFailedWithoutOutputs(step.details())) {
            return null;
        }
        return new Message(
                Objects.requireNonNull(step.details().cause()).effectId(),
                step.request().id(),
                topology.getShard(stored.shardId()).service(),
                step.key(),
                step.handler(),
                Objects.requireNonNullElse(step.input(), new byte[0]));
    }

    /** A call that fails in its first step has written, sent and emitted nothing. */
    private static boolean hasFailedWithoutOutputs(StepDetails details) {
        Outcome outcome = details.callOutcome();
        return details.stepIndex() == 0
                && outcome != null
                && outcome != Outcome.OK
                && outcome != Outcome.OUTCOME_UNKNOWN;
    }
}
