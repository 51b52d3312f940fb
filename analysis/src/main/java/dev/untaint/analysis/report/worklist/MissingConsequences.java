package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Outcome;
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
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;

/**
 * Finds the consequences that one group lacks after a repair, whatever has become of their effects. All
 * commands with one cause, service, key and handler count as deliveries of one message. A history has the message
 * exactly if one of them is not removed and succeeds in it. One thread uses it at a time.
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

    /**
     * A command that ran in {@code epoch}.
     *
     * @param causes in epoch order. A command that is not removed and does not succeed has a cause too:
     *     {@link #FAILED_IN_REPLAY} or {@link #NOT_SUCCEEDED}.
     */
    private record Delivery(Message message, int epoch, List<ClosureCause> causes, boolean isUnfinished) {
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

    /** Its consumer has acknowledged the message, so it is lost like a command that the replay has stopped. */
    private static final long FAILED_IN_REPLAY = MemberBatch.STOPPED;

    /** Its consumer still has the message, so it is neither kept nor lost. */
    private static final long NOT_SUCCEEDED = MemberBatch.RETAINED;

    private final History history;
    private final Topology topology;
    private final List<Closure> closures;
    private final long endOffset;
    private final ConsequenceOutcomes outcomes;

    /** {@code closures} are those of the repairs that are done. */
    public MissingConsequences(History history, Topology topology, List<Closure> closures) {
        this.history = history;
        this.topology = topology;
        this.closures = closures.stream()
                .sorted(Comparator.comparingInt(Closure::epoch))
                .toList();
        endOffset = history.getEndOffset();
        outcomes = new ConsequenceOutcomes(history, topology, this.closures, endOffset);
    }

    /** Returns the offset from which on this ignores commands. */
    public long getEndOffset() {
        return endOffset;
    }

    /**
     * Visits the messages that are missing after the repair of {@code epoch}.
     *
     * @param onUnfinished gets the request ids of their deliveries that have no outcome before {@link #getEndOffset}
     */
    public void visitAll(int epoch, Records records, LongConsumer onUnfinished, Visitor visitor) {
        LongSet missingIds = new LongOpenHashSet();
        forEachLoss(epoch, records, message -> missingIds.add(message.deriveRowId()));
        if (missingIds.isEmpty()) {
            return;
        }
        LongSet restoredIds = new LongOpenHashSet();
        forEachDelivery(records, missingIds::contains, delivery -> {
            long rowId = delivery.message.deriveRowId();
            if (!missingIds.contains(rowId)) {
                return;
            } else if (delivery.epoch < epoch && delivery.isKept(epoch)) {
                missingIds.remove(rowId);
            } else if (delivery.isKept(Integer.MAX_VALUE)) {
                restoredIds.add(rowId);
            } else if (delivery.isUnfinished) {
                onUnfinished.accept(delivery.message.requestId);
            }
        });
        forEachLoss(epoch, records, message -> {
            if (missingIds.remove(message.deriveRowId())) {
                visitor.visit(message, restoredIds.contains(message.deriveRowId()));
            }
        });
    }

    private void forEachLoss(int epoch, Records records, Consumer<Message> action) {
        forEachDelivery(records, _ -> false, delivery -> {
            if (delivery.isLost(epoch)) {
                action.accept(delivery.message);
            }
        });
        records.forEachRefusal(action);
    }

    /** A command is retained before it expires, so this order omits none. It may visit one twice. */
    private void forEachDelivery(Records records, LongPredicate isRequiredRow, Consumer<Delivery> action) {
        forEachCommand(
                Terms.ofAllConsequences(),
                0,
                endOffset,
                resolveDeliveries(isRequiredRow, (_, delivery) -> action.accept(delivery)));
        records.forEachExpired((expired, shardId) -> action.accept(new Delivery(
                Message.convertRecord(topology.getShard(shardId).service(), expired),
                expired.epoch(),
                addCauses(expired.causes(), expired.requestId()),
                false)));
    }

    /** Passes on the row id of each command from {@code fromOffset} on. */
    public void forEachRowId(long fromOffset, LongConsumer action) {
        forEachCommand(
                Terms.ofAllConsequences(), fromOffset, endOffset, (_, message) -> action.accept(message.deriveRowId()));
    }

    /** Returns whether the command {@code requestId} has its last step at {@code fromOffset} or later. */
    public boolean hasEnded(long requestId, long fromOffset) {
        return outcomes.findLiveOutcome(requestId, fromOffset) != null;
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
        BiConsumer<StoredRecord, Message> addRowId = resolveDeliveries(_ -> false, (_, delivery) -> {
            if (delivery.mayHaveRow()) {
                rowIds.add(delivery.message.deriveRowId());
            }
        });
        forEachCommand(Terms.ofAllConsequences(), fromOffset, toOffset, addRowId.andThen((stored, _) -> {
            var step = (StreamRecord.Step) stored.record();
            emitterIds.add(Objects.requireNonNull(step.details().cause()).requestId());
        }));
        if (emitterIds.isEmpty()) {
            return;
        }
        for (Closure closure : closures) {
            // A command that fails in a replay is no member, so it may precede the closure's range.
            long firstOffset = closure.isReplay() ? toOffset : Math.max(toOffset, closure.firstOffset());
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
        forEachCommand(
                Terms.ofAllConsequences(),
                fromOffset,
                toOffset,
                resolveDeliveries(rowIds::contains, (stored, delivery) -> {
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
                }));
    }

    /** Passes on the first step of each consequence. */
    private void forEachCommand(long term, long fromOffset, long toOffset, BiConsumer<StoredRecord, Message> action) {
        history.find(Index.REPAIR, term, fromOffset, toOffset, stored -> {
            if (stored.record() instanceof StreamRecord.Step step
                    && step.details().findConsequenceCause() != null) {
                action.accept(
                        stored,
                        new Message(
                                Objects.requireNonNull(step.details().cause()).effectId(),
                                step.request().id(),
                                topology.getShard(stored.shardId()).service(),
                                step.key(),
                                step.handler(),
                                Objects.requireNonNullElse(step.input(), new byte[0])));
            }
            return true;
        });
    }

    /**
     * Returns a visitor of commands that passes on the deliveries of the required rows, and all that a repair may have
     * lost. A command whose consumer has got a failure is none: no replay reruns it, and the consumer has the message.
     */
    private BiConsumer<StoredRecord, Message> resolveDeliveries(
            LongPredicate isRequiredRow, BiConsumer<StoredRecord, Delivery> action) {
        return (stored, message) -> {
            var first = (StreamRecord.Step) stored.record();
            Map<Integer, Boolean> failures = outcomes.findReplayFailures(message.service, first);
            if (failures.isEmpty()
                    && closures.stream().noneMatch(closure -> closure.contains(message.requestId))
                    && !isRequiredRow.test(message.deriveRowId())) {
                return;
            }
            Outcome outcome = first.outcome() != null
                    ? first.outcome()
                    : outcomes.findLiveOutcome(message.requestId, stored.offset());
            if (outcome == null
                    || outcome == Outcome.OK
                    || outcome == Outcome.OUTCOME_UNKNOWN
                    || outcome == Outcome.REQUEST_UNDONE) {
                List<ClosureCause> causes = listCauses(message.requestId, outcome == Outcome.OK, failures);
                action.accept(stored, new Delivery(message, first.epoch(), causes, outcome == null));
            }
        };
    }

    /** Returns {@link Delivery#causes}. {@code hasSucceeded} is of the live run, and {@code failures} of replays. */
    private List<ClosureCause> listCauses(long requestId, boolean hasSucceeded, Map<Integer, Boolean> failures) {
        List<ClosureCause> causes = new ArrayList<>();
        if (!hasSucceeded) {
            causes.add(new ClosureCause(0, NOT_SUCCEEDED));
        }
        boolean failsInReplay = false;
        for (Closure closure : closures) {
            failsInReplay = failures.getOrDefault(closure.epoch(), failsInReplay);
            long cause = closure.findCause(requestId);
            if (cause != Closure.NO_CAUSE && !MemberBatch.isKept(cause)) {
                causes.add(new ClosureCause(closure.epoch(), cause));
            } else if (cause != Closure.NO_CAUSE || failures.containsKey(closure.epoch())) {
                long keptCause = failsInReplay ? FAILED_IN_REPLAY : MemberBatch.RESTORED;
                causes.add(new ClosureCause(closure.epoch(), hasSucceeded ? keptCause : NOT_SUCCEEDED));
            }
        }
        return causes;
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
}
