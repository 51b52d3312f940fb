package dev.untaint.model.repair;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Tag;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.JsonMarker;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.ServiceCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change to what a shard must do when a repair commits. A shard applies the items of a feed in order. */
public sealed interface FeedItem {
    /** The encoding of one chunk of a feed. */
    Codec<List<FeedItem>> CHUNK_CODEC = Codecs.createListCodec(Codecs.get(FeedItem.class));

    /**
     * Replaces the field's compensation. The clean value is {@code base} after {@code operations}.
     *
     * @param expectedVersion the position of the field's last write or compensation, or 0 if the field is absent
     * @param realBytes the length of the field's real value, if that is a byte string
     */
    @Tag(0)
    record Compensation(
            String key, String field, long expectedVersion, Value base, List<OperationCall> operations, int realBytes)
            implements FeedItem {
        /** For the real and the clean value together. One record holds both, and an append has at most 40 MiB. */
        public static final int MAX_CHANGE_BYTES = 38 << 20;

        /** Creates a compensation whose real value is no byte string, or does not matter. */
        public Compensation(
                String key, String field, long expectedVersion, Value base, List<OperationCall> operations) {
            this(key, field, expectedVersion, base, operations, 0);
        }

        /** Returns the length of {@code value} if it is a byte string, else 0. */
        public static int getContentBytes(Value value) {
            return value instanceof Value.Bytes(byte[] content) ? content.length : 0;
        }

        /** Returns the size of the values that a compensation without operations loads and records. */
        public long getChangeBytes() {
            return (long) realBytes + getContentBytes(base);
        }
    }

    /** Appends surviving operations to the field's compensation, and replaces its other components. */
    @Tag(1)
    record Extension(String key, String field, long expectedVersion, List<OperationCall> operations, int realBytes)
            implements FeedItem {}

    /** The field no longer needs a compensation. */
    @Tag(2)
    record Withdrawal(String key, String field) implements FeedItem {}

    /** Concerns the effects of one key. */
    sealed interface EffectItem extends FeedItem {
        String key();
    }

    /**
     * The emits of a call that the repair removes, restores or runs again. It replaces an earlier item of that call.
     *
     * @param callId identifies the call within its request, across repairs. That of a call with an original is its
     *     path.
     * @param originals the emits of the call's live execution, even if an earlier repair has removed or changed them
     * @param emits those of the corrected history, in program order
     * @param isRemoved the corrected history has no step of the request
     * @param wasRemoved an earlier repair has removed the request
     */
    @Tag(10)
    record CallEmits(
            String key,
            RequestInfo request,
            String callId,
            List<Op.Emit> originals,
            List<CorrectedEmit> emits,
            boolean isRemoved,
            boolean wasRemoved,
            @Nullable KeyedRun keyedRun)
            implements EffectItem {}

    /** The repair no longer changes the call of an earlier {@link CallEmits}. */
    @Tag(11)
    record CallEmitsWithdrawal(String key, long requestId, String callId) implements EffectItem {}

    /**
     * An emit of the corrected history.
     *
     * @param timestamp that of its step. The emit is due {@code delayMillis} later.
     * @param tieOrder orders the steps of a key that have one timestamp, as an unsigned byte string
     */
    record CorrectedEmit(String type, byte[] payload, long delayMillis, long timestamp, byte[] tieOrder) {}

    /** An effect that a member emitted on this shard, whatever became of it. A feed has it once. */
    @Tag(3)
    record MemberEffect(long effectId, long requestId, String type, byte[] payload, String key, long delayMillis)
            implements EffectItem {
        /** Creates an effect whose key and delay are not known. */
        public MemberEffect(long effectId, long requestId, String type, byte[] payload) {
            this(effectId, requestId, type, payload, "", 0);
        }

        public MemberEffect(String key, long requestId, Op.Emit emit) {
            this(emit.effectId(), requestId, emit.type(), emit.payload(), key, emit.delayMillis());
        }

        public EffectPairing.Kind getKind() {
            return new EffectPairing.Kind(type, delayMillis);
        }

        public EffectPairing.Effect createEffect(boolean isAbandoned) {
            return new EffectPairing.Effect(effectId, requestId, payload, isAbandoned);
        }

        public StreamRecord.EffectResolved resolve(int epoch, EffectStatus status) {
            return new StreamRecord.EffectResolved(epoch, effectId, requestId, type, payload, status);
        }
    }

    /**
     * A service-defined operation, or an add that follows one.
     *
     * @param usesStoredOrder that of its record
     * @param schema that of its record
     */
    record OperationCall(String operation, Value argument, boolean usesStoredOrder, List<Long> schema) {
        /** No service can give an operation this name. */
        private static final String ADD = "";

        public OperationCall(String operation, Value argument) {
            this(operation, argument, true, List.of());
        }

        /** Returns the call that repeats {@code apply} in the format of its record. */
        public static OperationCall createRepetition(Op.Apply apply) {
            return new OperationCall(apply.operation(), apply.argument(), apply.usesStoredOrder(), apply.schema());
        }

        /** Returns the calls that repeat the updates of a failed step in the format of the values that it has read. */
        public static List<OperationCall> listRepetitions(List<Op.DiscardedUpdate> updates) {
            boolean isCanonical = updates.stream()
                    .anyMatch(update ->
                            update.readValue() instanceof Value.Bytes(byte[] json) && JsonMarker.isMarked(json));
            return updates.stream()
                    .map(update -> update.operation() == null
                            ? new OperationCall(ADD, update.argument())
                            : new OperationCall(
                                    update.operation(),
                                    update.argument(),
                                    true,
                                    isCanonical ? Op.Apply.UNRECORDED_SCHEMA : List.of()))
                    .toList();
        }

        /** Repeats a known operation on {@code current}. It throws what the methods of {@code code} throw. */
        public Value applyTo(ServiceCode code, Value current) {
            return schema.isEmpty()
                    ? code.reapplyOperation(operation, current, argument, usesStoredOrder)
                    : code.reapplyWithSchema(operation, current, argument, schema);
        }

        public static OperationCall createAdd(long delta) {
            return new OperationCall(ADD, new Value.Int(delta));
        }

        public boolean isAdd() {
            return operation.equals(ADD);
        }

        /** Requires {@link #isAdd}. Returns null if the add does not apply to {@code current}. */
        public @Nullable Value applyAdd(Value current) {
            return argument instanceof Value.Int(long delta) ? current.add(delta) : null;
        }
    }

    /** Changes the child requests that the shard holds after the commit. */
    sealed interface DeliveryChange extends FeedItem {}

    /**
     * A child request that the corrected history sends, and that is held. It replaces an item with the same child id.
     *
     * @param key the key whose revision has the delivery
     * @param send has the child's id in the corrected history
     * @param sentId what {@code send} has returned to the handler
     * @param keyedRun that of the sender
     */
    @Tag(4)
    record Delivery(
            String key,
            RequestInfo sender,
            Op.Send send,
            long sentId,
            long dueMillis,
            @Nullable KeyedRun keyedRun) implements DeliveryChange {
        public HeldChild createHeldChild(int epoch) {
            var request = new RequestInfo(sender.id(), sender.parentId(), sender.principal(), sender.traceId());
            return new HeldChild(epoch, key, request, send, sentId, dueMillis, keyedRun);
        }
    }

    /** Withdraws the earlier {@link Delivery} of {@code childId}. */
    @Tag(5)
    record DeliveryWithdrawal(long childId) implements DeliveryChange {}
}
