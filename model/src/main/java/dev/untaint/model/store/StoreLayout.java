package dev.untaint.model.store;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ChildSummary;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.InterruptedRequest;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Defines a store as a function of a stream. Shards and the base states of a history both use it.
 *
 * <pre>
 * field entry   | 'F' | LEB128 length of the key | key | field name |
 * other entry   | table tag | 64-bit big-endian id |
 * </pre>
 */
public final class StoreLayout {
    /** Changes whenever the layout does. */
    public static final int FORMAT_VERSION = 4;

    /** A store of this version lacks only the entries of {@link PairingLayout}, which only repairs create. */
    public static final int UNPAIRED_FORMAT_VERSION = 3;

    public static final Codec<Long> NUMBER_CODEC = Codecs.get(Long.class);

    /** The last activated epoch. */
    public static final long REPAIR_EPOCH = 0;
    /** The last finished epoch. */
    public static final long REPAIR_FINISHED_EPOCH = 1;
    /** How many fields the repair of the last activated epoch has changed. */
    public static final long REPAIR_CHANGED_FIELDS = 2;

    /** No step has a timestamp with this time or a later one. */
    public static final long CLOCK_LIMIT_MILLIS = 0;

    /** See {@link StreamRecord.EntriesDeleted#attemptWatermark}. */
    public static final long CLOCK_ATTEMPT_WATERMARK = 1;

    private StoreLayout() {}

    /** Passes the mutations of the record at {@code position} to {@code sink}, in order. It reads no state. */
    public static void forEachMutation(long position, StreamRecord record, Consumer<Mutation> sink) {
        switch (record) {
            case StreamRecord.Step step -> addStep(position, step, sink);

            case StreamRecord.BaseEntries entries -> {
                for (int index = 0; index < entries.keys().size(); index++) {
                    sink.accept(new Mutation(
                            entries.keys().get(index), entries.values().get(index)));
                }
            }
            case StreamRecord.QueryBatch _,
                    StreamRecord.QueryDiscarded _,
                    StreamRecord.ReplyLost _,
                    StreamRecord.CommandTimedOut _,
                    StreamRecord.Withheld _,
                    StreamRecord.EffectOutcomeRecorded _,
                    StreamRecord.MissedCommand _,
                    StreamRecord.HeldChildResolved _,
                    StreamRecord.Revised _,
                    StreamRecord.Resubmitted _ -> {}
            case StreamRecord.SendHeld(HeldChild child) ->
                sink.accept(new Mutation(Table.HELD_CHILD.createKey(child.getId()), HeldChild.CODEC.encode(child)));
            case StreamRecord.SendAdded added -> {
                sink.accept(createDeletion(Table.HELD_CHILD, added.getHeldId()));
                sink.accept(new Mutation(
                        Table.SEND.createKey(added.send().childId()),
                        StoredSend.CODEC.encode(StoredSend.create(added))));
            }
            case StreamRecord.SendCompleted completed -> sink.accept(createDeletion(Table.SEND, completed.childId()));
            case StreamRecord.ChildFinished finished ->
                sink.accept(createMarker(finished.childId(), finished.dueMillis(), finished.outcome()));
            case StreamRecord.SendInterrupted(ChildSummary child) ->
                sink.accept(new Mutation(Table.INTERRUPTED.createKey(child.id()), ChildSummary.CODEC.encode(child)));
            case StreamRecord.RequestInterrupted(ChildSummary request, String reason) ->
                sink.accept(new Mutation(
                        Table.INTERRUPTED.createKey(request.id()),
                        new InterruptedRequest(request, reason, null).encode()));
            case StreamRecord.RequestStopped(InterruptedRequest entry) ->
                sink.accept(
                        new Mutation(Table.INTERRUPTED.createKey(entry.request().id()), entry.encode()));
            case StreamRecord.StepAttempted step -> sink.accept(JournalLayout.createOpenStep(step));
            case StreamRecord.EmitsDeferred deferred -> JournalLayout.addDeferredEmits(deferred, sink);
            case StreamRecord.TimestampsReserved(long limitMillis) ->
                sink.accept(createNumber(Table.CLOCK, CLOCK_LIMIT_MILLIS, limitMillis));
            case StreamRecord.CodeDeployed(long timestamp, String version) ->
                sink.accept(createText(Table.CODE_VERSION, timestamp, version));
            case StreamRecord.CodeStarted(long timestamp, String version) ->
                sink.accept(createText(Table.STARTED_VERSION, timestamp, version));
            case StreamRecord.EntriesDeleted deleted -> deleteEntries(deleted, sink);
            case StreamRecord.InterruptionsDismissed(long[] childIds) ->
                Arrays.stream(childIds).forEach(childId -> sink.accept(createDeletion(Table.INTERRUPTED, childId)));
            case StreamRecord.MarkersExpired expired -> {
                sink.accept(createNumber(Table.WATERMARK, expired.senderShardId(), expired.watermarkMillis()));
                for (long childId : expired.childIds()) {
                    sink.accept(createDeletion(Table.MARKER, childId));
                }
            }
            case StreamRecord.EffectAttempted attempted ->
                sink.accept(new Mutation(Table.ATTEMPT.createKey(attempted.effectId()), new byte[0]));
            case StreamRecord.EffectExecuted executed -> removeEffect(executed.effectId(), sink);
            case StreamRecord.EffectResolved resolved ->
                PairingLayout.addStatus(resolved.epoch(), resolved.effectId(), resolved.status(), sink);
            case StreamRecord.EffectStatusCopied copied ->
                PairingLayout.addStatus(copied.epoch(), copied.effectId(), copied.status(), sink);
            case StreamRecord.IrreversibleEffects batch -> sink.accept(PairingLayout.createBatchEntry(batch));
            case StreamRecord.EffectsPaired paired ->
                paired.pairings().forEach(pairing -> PairingLayout.addPairing(pairing, sink));
            case StreamRecord.EmitListed(StreamRecord.EmitsDeferred emit) ->
                sink.accept(new ListedEmit(emit.key(), emit)
                        .createEntry(emit.emits().getFirst().emit().effectId()));
            case StreamRecord.EmitReleased released ->
                sink.accept(new ListedEmit(released.key(), null).createEntry(released.effectId()));
            case StreamRecord.EffectsDeferred deferred -> JournalLayout.addDeferredEffects(deferred, sink);
            case StreamRecord.EffectAdmitted admitted ->
                sink.accept(createDeletion(Table.DEFERRED_EFFECT, admitted.effectId()));
            case StreamRecord.EmitHeld held -> PairingLayout.addHeldEmit(held.pairing(), sink);
            case StreamRecord.EffectReleased released -> PairingLayout.addRelease(released, sink);
            case StreamRecord.Activation activation -> {
                sink.accept(createNumber(Table.REPAIR, REPAIR_EPOCH, activation.epoch()));
                sink.accept(createNumber(Table.REPAIR, REPAIR_CHANGED_FIELDS, 0));
            }
            case StreamRecord.Compensated compensated -> {
                for (StreamRecord.FieldChange change : compensated.changes()) {
                    sink.accept(createFieldWrite(compensated.key(), change.field(), position, change.after()));
                }
                sink.accept(createNumber(Table.REPAIR, REPAIR_CHANGED_FIELDS, compensated.changedFieldTotal()));
            }
            case StreamRecord.RepairFinished finished ->
                sink.accept(createNumber(Table.REPAIR, REPAIR_FINISHED_EPOCH, finished.epoch()));
        }
    }

    /** Returns the prefix of the entries of all fields of {@code key}. The UTF-8 field name follows it. */
    public static byte[] createKeyPrefix(String key) {
        return createFieldKey(key, "");
    }

    public static byte[] createFieldKey(String key, String field) {
        byte[] name = field.getBytes(StandardCharsets.UTF_8);
        ByteWriter writer = new ByteWriter(16 + key.length() + name.length);
        writer.writeByte(Table.FIELD.getTag());
        writer.writeString(key);
        writer.writeRaw(name, 0, name.length);
        return writer.toByteArray();
    }

    public static StoredField readField(Store store, String key, String field) {
        return StoredField.decode(store.get(createFieldKey(key, field)));
    }

    /** Returns the key to which an entry belongs, or null if it belongs to the shard as a whole. */
    public static @Nullable String findKey(byte[] entryKey, byte[] value) {
        if (entryKey[0] == Table.FIELD.getTag()) {
            return new ByteReader(entryKey, 1, entryKey.length - 1).readString();
        }
        if (entryKey[0] == Table.HELD_CHILD.getTag()) {
            return HeldChild.CODEC.decode(value).key();
        }
        if (PairingLayout.isKeyedEntry(entryKey)) {
            return EffectPairing.CODEC.decode(value).key();
        }
        if (entryKey[0] == Table.LISTED_EMIT.getTag()) {
            return ListedEmit.CODEC.decode(value).key();
        }
        if (JournalLayout.isJournalEntry(entryKey)) {
            return new ByteReader(value).readString();
        }
        return entryKey[0] == Table.EFFECT.getTag()
                ? StoredEffect.CODEC.decode(value).key()
                : null;
    }

    public static boolean hasPrefix(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }

    private static void addStep(long position, StreamRecord.Step step, Consumer<Mutation> sink) {
        // A resubmitted request has no delay. Its outcome is reported, so its last step updates the marker.
        long dueMillis = step.outcome() != null && step.request().isResubmitted()
                ? Ids.getTimeMillis(step.request().id())
                : step.childDueMillis();
        if (dueMillis != 0) {
            sink.accept(createMarker(step.request().id(), dueMillis, step.outcome()));
        }
        JournalLayout.addStep(step, sink);
        for (Op op : step.details().omitRepetitions(step.ops())) {
            switch (op) {
                case Op.Write write ->
                    sink.accept(createFieldWrite(step.key(), write.field(), position, write.after()));
                case Op.Send send -> {
                    byte[] value = StoredSend.CODEC.encode(new StoredSend(
                            step.request(),
                            step.epoch(),
                            send,
                            step.details().keyedRun(),
                            step.details().ancestry()));
                    sink.accept(new Mutation(Table.SEND.createKey(send.childId()), value));
                }

                case Op.Emit emit ->
                    sink.accept(new Mutation(
                            Table.EFFECT.createKey(emit.effectId()),
                            StoredEffect.CODEC.encode(new StoredEffect(step, emit))));
                case Op.Get _, Op.GetAll _, Op.AtLeast _, Op.DerivedRead _ -> {}
            }
        }
    }

    private static void deleteEntries(StreamRecord.EntriesDeleted deleted, Consumer<Mutation> sink) {
        for (byte[] key : deleted.keys()) {
            if (key.length > 0 && key[0] != 0 && key[0] != Table.FIELD.getTag()) {
                sink.accept(new Mutation(key, null));
            }
        }
        if (deleted.attemptWatermark() != 0) {
            sink.accept(createNumber(Table.CLOCK, CLOCK_ATTEMPT_WATERMARK, deleted.attemptWatermark()));
        }
    }

    private static Mutation createMarker(long childId, long dueMillis, @Nullable Outcome outcome) {
        return new Mutation(
                Table.MARKER.createKey(childId), StoredMarker.CODEC.encode(new StoredMarker(dueMillis, outcome)));
    }

    static void removeEffect(long effectId, Consumer<Mutation> sink) {
        sink.accept(createDeletion(Table.EFFECT, effectId));
        sink.accept(createDeletion(Table.ATTEMPT, effectId));
    }

    private static Mutation createFieldWrite(String key, String field, long position, Value value) {
        StoredField stored = StoredField.create(position, value);
        return new Mutation(createFieldKey(key, field), stored.isPresent() ? StoredField.CODEC.encode(stored) : null);
    }

    private static Mutation createNumber(Table table, long id, long number) {
        return new Mutation(table.createKey(id), NUMBER_CODEC.encode(number));
    }

    private static Mutation createText(Table table, long id, String text) {
        return new Mutation(table.createKey(id), text.getBytes(StandardCharsets.UTF_8));
    }

    private static Mutation createDeletion(Table table, long id) {
        return new Mutation(table.createKey(id), null);
    }
}
