package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.worklist.ConsequenceOutcomes.Result;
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
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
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

        private long computeInputHash() {
            return 31 * deriveRowId() + Arrays.hashCode(StreamRecord.MissedCommand.limitInput(input));
        }
    }

    /** What the current history has of a message that was missing after a repair. */
    public enum State {
        /** No write of any delivery. */
        MISSING,
        /**
         * A delivery that does not succeed, but whose earlier steps or callees may have written. Or its key now belongs
         * to another group, so its deliveries are unknown. Or its only refusals have the input of a failed command
         * that a selector matches, so that input may be forged.
         */
        UNCERTAIN,
        /** A delivery that succeeds. */
        RESTORED
    }

    /** Gets each message once. */
    public interface Visitor {
        /**
         * {@code deliveryDigest} is a hash of the deliveries that may have made a part of their writes, and of how they
         * have ended. It is 0 if there is none.
         */
        void visit(Message message, State state, long deliveryDigest);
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
     * @param causes in epoch order. A command that is not removed and does not succeed has a cause too: one of
     *     this class's constants. If it has not succeeded live, that is the first, with the epoch 0.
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
            return cause != Closure.NO_CAUSE
                    && cause != UNFINISHED
                    && !MemberBatch.isSelected(cause)
                    && !hasFailedLive();
        }

        /** Its consumer has got the failure and keeps the message, and no replay reruns it. */
        boolean hasFailedLive() {
            long cause = findRemovalCause(0);
            return cause == FAILED || cause == FAILED_AFTER_STEP;
        }

        boolean mayHaveWrites() {
            long cause = findRemovalCause(Integer.MAX_VALUE);
            return cause == FAILED_AFTER_STEP || cause == UNFINISHED;
        }

        /** Returns whether {@link #mayHaveWrites} holds, or has held for a run since {@code firstEpoch}. */
        boolean mayHaveWrittenSince(int firstEpoch) {
            return mayHaveWrites()
                    || (epoch >= firstEpoch
                            && causes.stream()
                                    .anyMatch(entry ->
                                            entry.cause() == FAILED_AFTER_STEP || entry.cause() == UNFINISHED));
        }

        long computeOutcomeHash() {
            long cause = mayHaveWrites() ? findRemovalCause(Integer.MAX_VALUE) : FAILED;
            return ByteSlice.computeHash(message.requestId, cause + " " + isUnfinished);
        }

        /** Returns whether a repair has lost it, has removed it after its failure, or has restored it. */
        boolean mayHaveRow() {
            return causes.stream()
                    .anyMatch(entry -> isLost(entry.epoch())
                            || (hasFailedLive() && entry.epoch() > 0)
                            || (!isKept(entry.epoch()) && isKept(Integer.MAX_VALUE)));
        }
    }

    /** It fails in its first step, so it has no write. These causes are stored, and no closure has them. */
    private static final long FAILED = -2;

    /** It fails in a later step, and keeps the writes of the earlier ones and of its callees in any group. */
    private static final long FAILED_AFTER_STEP = -3;

    /** It is running or aborted, or has an unknown outcome. Its consumer still has the message. */
    private static final long UNFINISHED = -4;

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
     * @param group that of the history
     * @param onUnfinished gets the request ids of their deliveries that have no outcome before {@link #getEndOffset}
     */
    public void visitAll(int group, int epoch, Records records, LongConsumer onUnfinished, Visitor visitor) {
        LongSet missingIds = new LongOpenHashSet();
        LongSet selectedInputHashes = new LongOpenHashSet();
        forEachDelivery(records, _ -> false, delivery -> {
            if (delivery.isLost(epoch)) {
                missingIds.add(delivery.message.deriveRowId());
            } else if (delivery.hasFailedLive()
                    && MemberBatch.isSelected(delivery.findRemovalCause(Integer.MAX_VALUE))) {
                selectedInputHashes.add(delivery.message.computeInputHash());
            }
        });
        records.forEachRefusal(message -> missingIds.add(message.deriveRowId()));
        if (missingIds.isEmpty()) {
            return;
        }
        Long2ObjectMap<State> statesByRowId = new Long2ObjectOpenHashMap<>();
        Long2LongMap digestsByRowId = new Long2LongOpenHashMap();
        LongSet digestedRequestIds = new LongOpenHashSet();
        forEachDelivery(records, missingIds::contains, delivery -> {
            long rowId = delivery.message.deriveRowId();
            if (!missingIds.contains(rowId)) {
                return;
            } else if (delivery.epoch < epoch && delivery.isKept(epoch)) {
                missingIds.remove(rowId);
            } else if (delivery.isKept(Integer.MAX_VALUE)) {
                statesByRowId.put(rowId, State.RESTORED);
            } else if (delivery.mayHaveWrites()) {
                statesByRowId.putIfAbsent(rowId, State.UNCERTAIN);
            }
            if (delivery.mayHaveWrittenSince(epoch) && digestedRequestIds.add(delivery.message.requestId)) {
                digestsByRowId.put(rowId, digestsByRowId.get(rowId) + delivery.computeOutcomeHash());
            }
            if (delivery.isUnfinished) {
                onUnfinished.accept(delivery.message.requestId);
            }
        });
        BiConsumer<Message, State> visitLoss = (message, defaultState) -> {
            long rowId = message.deriveRowId();
            if (missingIds.remove(rowId)) {
                // A split moves a key's steps, and leaves its refusals and retained records with the source.
                ShardInfo owner = topology.findOwner(message.service, message.key);
                boolean hasMoved = owner != null && owner.group() != group;
                State state = statesByRowId.getOrDefault(rowId, hasMoved ? State.UNCERTAIN : defaultState);
                visitor.visit(message, state, digestsByRowId.get(rowId));
            }
        };
        forEachDelivery(records, _ -> false, delivery -> {
            if (delivery.isLost(epoch)) {
                visitLoss.accept(delivery.message, State.MISSING);
            }
        });
        records.forEachRefusal(message -> {
            if (!selectedInputHashes.contains(message.computeInputHash())) {
                visitLoss.accept(message, State.MISSING);
            }
        });
        // A refusal has no principal, so each other one is the selected command's repetition, or the honest message.
        records.forEachRefusal(message -> visitLoss.accept(message, State.UNCERTAIN));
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
     * removed or failed.
     */
    private BiConsumer<StoredRecord, Message> resolveDeliveries(
            LongPredicate isRequiredRow, BiConsumer<StoredRecord, Delivery> action) {
        return (stored, message) -> {
            var first = (StreamRecord.Step) stored.record();
            Map<Integer, Result> failures = outcomes.findReplayFailures(message.service, first);
            if (failures.isEmpty()
                    && closures.stream().noneMatch(closure -> closure.contains(message.requestId))
                    && !isRequiredRow.test(message.deriveRowId())) {
                return;
            }
            Outcome outcome = first.outcome() != null
                    ? first.outcome()
                    : outcomes.findLiveOutcome(message.requestId, stored.offset());
            long liveCause;
            if (outcome == null || outcome == Outcome.OUTCOME_UNKNOWN || outcome == Outcome.REQUEST_UNDONE) {
                liveCause = UNFINISHED;
            } else {
                boolean hasOneStep = first.outcome() != null && first.details().stepIndex() == 0;
                liveCause = convertResult(Result.classifyOutcome(outcome, hasOneStep));
            }
            List<ClosureCause> causes = listCauses(message.requestId, liveCause, failures);
            action.accept(stored, new Delivery(message, first.epoch(), causes, outcome == null));
        };
    }

    private static long convertResult(Result result) {
        return switch (result) {
            case SUCCEEDED -> MemberBatch.RESTORED;
            case FAILED -> FAILED;
            case FAILED_AFTER_STEP -> FAILED_AFTER_STEP;
        };
    }

    /** Returns {@link Delivery#causes}. {@code liveCause} is of the live run, and {@code failures} of replays. */
    private List<ClosureCause> listCauses(long requestId, long liveCause, Map<Integer, Result> failures) {
        List<ClosureCause> causes = new ArrayList<>();
        boolean hasSucceeded = MemberBatch.isKept(liveCause);
        if (!hasSucceeded) {
            causes.add(new ClosureCause(0, liveCause));
        }
        Result result = Result.SUCCEEDED;
        for (Closure closure : closures) {
            result = failures.getOrDefault(closure.epoch(), result);
            long cause = closure.findCause(requestId);
            if (cause != Closure.NO_CAUSE && !MemberBatch.isKept(cause)) {
                causes.add(new ClosureCause(closure.epoch(), cause));
            } else if (cause != Closure.NO_CAUSE || failures.containsKey(closure.epoch())) {
                causes.add(new ClosureCause(closure.epoch(), hasSucceeded ? convertResult(result) : liveCause));
            }
        }
        return causes;
    }

    /** Returns {@code knownCauses}, followed by the causes that later closures have for {@code requestId}. */
    private List<ClosureCause> addCauses(List<ClosureCause> knownCauses, long requestId) {
        List<ClosureCause> causes = new ArrayList<>(knownCauses);
        long liveCause = !causes.isEmpty() && causes.getFirst().epoch() == 0
                ? causes.getFirst().cause()
                : MemberBatch.RESTORED;
        for (Closure closure : closures) {
            long cause = closure.findCause(requestId);
            if (cause != Closure.NO_CAUSE
                    && (causes.isEmpty() || causes.getLast().epoch() < closure.epoch())) {
                causes.add(new ClosureCause(closure.epoch(), MemberBatch.isKept(cause) ? liveCause : cause));
            }
        }
        return causes;
    }
}
