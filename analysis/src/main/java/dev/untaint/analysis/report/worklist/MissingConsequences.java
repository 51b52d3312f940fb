package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.topology.Topology;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the consequences that one group lacks after the repair of an epoch, whatever has become of their effects. All
 * commands with one cause, service, key and handler count as deliveries of one message. One thread uses it at a time.
 */
public final class MissingConsequences {
    /**
     * One message.
     *
     * @param requestId the command that a repair has undone, or {@link Ids#NONE} if it was refused
     */
    public record Message(long effectId, long requestId, String service, String key, String handler, byte[] input) {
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

    private final History history;
    private final Topology topology;
    private final List<Closure> closures;
    private final List<Closure> earlierClosures;
    private final int epoch;
    private final long endOffset;

    /** {@code closures} are those of the repairs that are done, also after {@code epoch}. */
    public MissingConsequences(History history, Topology topology, List<Closure> closures, int epoch) {
        this.history = history;
        this.topology = topology;
        this.closures = closures;
        this.epoch = epoch;
        earlierClosures =
                closures.stream().filter(closure -> closure.epoch() <= epoch).toList();
        endOffset = history.getEndOffset();
    }

    /** {@code refusals} passes the refused and the expired undone messages to its argument. It is called twice. */
    public void visitAll(Consumer<Consumer<Message>> refusals, Visitor visitor) {
        LongSet missingIds = new LongOpenHashSet();
        forEachLoss(refusals, message -> missingIds.add(message.deriveRowId()));
        if (missingIds.isEmpty()) {
            return;
        }
        LongSet restoredIds = new LongOpenHashSet();
        forEachCommand((message, stepEpoch) -> {
            long rowId = message.deriveRowId();
            if (!missingIds.contains(rowId)) {
                return;
            } else if (stepEpoch < epoch && Closure.findRemoval(earlierClosures, message.requestId) == null) {
                missingIds.remove(rowId);
            } else if (Closure.findRemoval(closures, message.requestId) == null) {
                restoredIds.add(rowId);
            }
        });
        forEachLoss(refusals, message -> {
            if (missingIds.remove(message.deriveRowId())) {
                visitor.visit(message, restoredIds.contains(message.deriveRowId()));
            }
        });
    }

    private void forEachLoss(Consumer<Consumer<Message>> refusals, Consumer<Message> action) {
        forEachCommand((message, _) -> {
            if (isLost(earlierClosures, message.requestId)) {
                action.accept(message);
            }
        });
        refusals.accept(action);
    }

    /** An operator wants no command back that a selector matches. */
    private static boolean isLost(List<Closure> closures, long requestId) {
        Closure removal = Closure.findRemoval(closures, requestId);
        long cause = removal == null ? Closure.NO_CAUSE : removal.findCause(requestId);
        return removal != null && cause != MemberBatch.MARKED && cause != MemberBatch.RETAINED;
    }

    /**
     * Visits what a worklist needs of the undone commands in a range of offsets that is about to expire. It omits a
     * command whose message has another delivery that is not undone.
     */
    public void visitExpiring(
            long fromOffset, long toOffset, BiConsumer<StoredRecord, StreamRecord.ConsequenceUndone> visitor) {
        if (closures.isEmpty()) {
            return;
        }
        history.find(Index.REPAIR, Terms.ofAllConsequences(), fromOffset, toOffset, stored -> {
            Message message = findMessage(stored);
            if (message != null && isLost(closures, message.requestId) && !hasKeptDelivery(stored, message)) {
                int count = closures.size();
                while (isLost(closures.subList(0, count - 1), message.requestId)) {
                    count--;
                }
                visitor.accept(
                        stored,
                        new StreamRecord.ConsequenceUndone(
                                closures.get(count - 1).epoch(),
                                message.effectId,
                                message.requestId,
                                message.key,
                                message.handler,
                                StreamRecord.MissedCommand.limitInput(message.input)));
            }
            return true;
        });
    }

    private boolean hasKeptDelivery(StoredRecord command, Message message) {
        Cause cause = Objects.requireNonNull(
                ((StreamRecord.Step) command.record()).details().cause());
        var isKept = new AtomicBoolean();
        history.find(Index.REPAIR, Terms.ofConsequences(cause.requestId()), 0, endOffset, stored -> {
            Message other = findMessage(stored);
            isKept.set(other != null
                    && other.deriveRowId() == message.deriveRowId()
                    && Closure.findRemoval(closures, other.requestId) == null);
            return !isKept.get();
        });
        return isKept.get();
    }

    private void forEachCommand(ObjIntConsumer<Message> action) {
        history.find(Index.REPAIR, Terms.ofAllConsequences(), 0, endOffset, stored -> {
            Message message = findMessage(stored);
            if (message != null) {
                action.accept(message, ((StreamRecord.Step) stored.record()).epoch());
            }
            return true;
        });
    }

    /** Returns null unless {@code stored} is the first step of a consequence. */
    private @Nullable Message findMessage(StoredRecord stored) {
        if (!(stored.record() instanceof StreamRecord.Step step)
                || step.details().findConsequenceCause() == null) {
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
}
