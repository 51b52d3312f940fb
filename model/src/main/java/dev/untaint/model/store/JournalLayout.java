package dev.untaint.model.store;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link StoreLayout} that resumption needs. Each value starts with the key to which it belongs.
 *
 * <pre>
 * | CALL              | request id | call path |                           StoredCall
 * | KEYED_COMMAND     | request id |                                       StoredCall of a client's root call
 * | CALL_STEP         | request id | record index (32 bits) | call path |  key, step; until the call ends
 * | IDEMPOTENCY_KEY   | digest (128 bits) | request id |                   key
 * | KEYED_EFFECT      | first run's id | key's hash | effect id | run's id |
 *                                                                          KeyedEffect that the run emitted or paired
 * | UNREVERSED_EFFECT | effect id |                                        key; until it is cancelled or compensated
 * | OPEN_STEP         | request id | call path |                           key, attempt count; until the step ends
 * | DEFERRED_EMIT     | effect id |                                        EmitsDeferred with one emit; undecided
 * | DEFERRED_EFFECT   | effect id |                                        EffectsDeferred with one effect; undecided
 * </pre>
 *
 * <p>A resubmitted request, and each of its descendants, also has its pairings as a first run of its own.
 */
public final class JournalLayout {
    private static final List<Table> TABLES = List.of(
            Table.CALL,
            Table.KEYED_COMMAND,
            Table.CALL_STEP,
            Table.IDEMPOTENCY_KEY,
            Table.KEYED_EFFECT,
            Table.UNREVERSED_EFFECT,
            Table.OPEN_STEP,
            Table.DEFERRED_EMIT,
            Table.DEFERRED_EFFECT);
    public static final Codec<StreamRecord.EffectsDeferred> DEFERRED_EFFECT_CODEC =
            Codecs.get(StreamRecord.EffectsDeferred.class);

    private static final Codec<StreamRecord.EmitsDeferred> DEFERRED_CODEC =
            Codecs.get(StreamRecord.EmitsDeferred.class);
    private static final Codec<String> KEY_CODEC = Codecs.get(String.class);

    private JournalLayout() {}

    public static boolean isJournalEntry(byte[] entryKey) {
        for (Table table : TABLES) {
            if (entryKey[0] == table.getTag()) {
                return true;
            }
        }
        return false;
    }

    public static byte[] createCallKey(long requestId, String callPath) {
        return appendPath(Table.CALL.createKey(requestId), callPath);
    }

    /** The inverse of {@link #createCallKey}, with {@link Table#parseId}. */
    public static String parseCallPath(byte[] entryKey) {
        return new String(entryKey, 1 + Long.BYTES, entryKey.length - 1 - Long.BYTES, StandardCharsets.UTF_8);
    }

    /** Returns whether {@code entryKey} is that of the entry that a root call has from its first step to its end. */
    public static boolean isFirstRootStepKey(byte[] entryKey) {
        return entryKey.length > Long.BYTES
                && entryKey[0] == Table.CALL_STEP.getTag()
                && Arrays.equals(entryKey, createStepKey(Table.parseId(entryKey), "", 0));
    }

    public static byte[] createIdempotencyPrefix(CallOwner.Client client) {
        return appendIds(Table.IDEMPOTENCY_KEY.createKey(client.digestHigh()), client.digestLow());
    }

    /** Returns the prefix of the effects that all runs of a command have on {@code key}. */
    public static byte[] createEffectPrefix(KeyedRun run, String key) {
        return appendIds(Table.KEYED_EFFECT.createKey(run.firstRequestId()), ByteSlice.computeHash(0, key));
    }

    public static byte[] createEffectKey(KeyedRun run, String key, long effectId) {
        return appendIds(createEffectPrefix(run, key), effectId, run.requestId());
    }

    /** Only for the key of an entry of {@link Table#KEYED_EFFECT}. */
    public static long parseEffectId(byte[] entryKey) {
        return ByteBuffer.wrap(entryKey).getLong(entryKey.length - 2 * Long.BYTES);
    }

    /** Only for the key of an entry of {@link Table#KEYED_EFFECT} or {@link Table#IDEMPOTENCY_KEY}. */
    public static long parseRunId(byte[] entryKey) {
        return ByteBuffer.wrap(entryKey).getLong(entryKey.length - Long.BYTES);
    }

    public static StreamRecord.@Nullable Step readStep(Store store, long requestId, String callPath, int recordIndex) {
        byte[] value = store.get(createStepKey(requestId, callPath, recordIndex));
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        reader.skipBytes();
        return (StreamRecord.Step) StreamRecord.CODEC.read(reader);
    }

    /** Passes the keys of all entries of {@code call} to {@code sink}. */
    public static void forEachEntryKey(StoredCall call, String callPath, Consumer<byte[]> sink) {
        long requestId = call.request().id();
        sink.accept(createStateKey(call.owner(), requestId, callPath));
        if (call.owner() instanceof CallOwner.Client client) {
            sink.accept(appendIds(createIdempotencyPrefix(client), requestId));
        }
        for (int index = 0; call.output() == null && index < call.recordCount(); index++) {
            sink.accept(createStepKey(requestId, callPath, index));
        }
    }

    /** Only for the value of an entry of {@link Table#OPEN_STEP}, whose key has the form of {@link #createCallKey}. */
    public static int parseAttemptCount(byte[] value) {
        ByteReader reader = new ByteReader(value);
        reader.skipBytes();
        return (int) reader.readUnsigned();
    }

    /** Only for the value of an entry of {@link Table#DEFERRED_EMIT}. */
    public static StreamRecord.EmitsDeferred parseDeferred(byte[] value) {
        return DEFERRED_CODEC.decode(value);
    }

    static void addDeferredEmits(StreamRecord.EmitsDeferred record, Consumer<Mutation> sink) {
        for (StreamRecord.DeferredEmit deferred : record.emits()) {
            var single = new StreamRecord.EmitsDeferred(
                    record.key(), record.handler(), record.request(), record.run(), record.epoch(), List.of(deferred));
            sink.accept(new Mutation(
                    Table.DEFERRED_EMIT.createKey(deferred.emit().effectId()), DEFERRED_CODEC.encode(single)));
        }
    }

    static void addDeferredEffects(StreamRecord.EffectsDeferred record, Consumer<Mutation> sink) {
        for (StreamRecord.DeferredEffect effect : record.effects()) {
            var single = new StreamRecord.EffectsDeferred(
                    record.key(),
                    record.callPath(),
                    record.request(),
                    record.run(),
                    record.timestamp(),
                    List.of(effect));
            sink.accept(new Mutation(
                    Table.DEFERRED_EFFECT.createKey(effect.effectId()), DEFERRED_EFFECT_CODEC.encode(single)));
        }
    }

    static Mutation createOpenStep(StreamRecord.StepAttempted step) {
        ByteWriter value = new ByteWriter();
        value.writeString(step.key());
        value.writeUnsigned(Math.max(0, step.attemptCount()));
        return new Mutation(
                appendPath(Table.OPEN_STEP.createKey(step.requestId()), step.callPath()),
                step.attemptCount() == 0 ? null : value.toByteArray());
    }

    static void addStep(StreamRecord.Step step, Consumer<Mutation> sink) {
        ResumePoint point = step.details().resumePoint();
        if (point != null) {
            addResumePoint(step, point, sink);
        }
        KeyedRun run = step.details().keyedRun();
        if (run != null) {
            addEffects(step, run, sink);
        }
        if (step.request().findResubmission() != null) {
            addPairings(
                    step, KeyedRun.create(step.request().id()), step.request().id(), sink);
        }
    }

    private static void addResumePoint(StreamRecord.Step step, ResumePoint point, Consumer<Mutation> sink) {
        long requestId = step.request().id();
        boolean last = step.details().callOutcome() != null;
        // The marker of a child request has its outcome, and nobody gets its output.
        sink.accept(new Mutation(
                createStateKey(point.owner(), requestId, step.callPath()),
                last && point.owner() instanceof CallOwner.Sender
                        ? null
                        : StoredCall.CODEC.encode(StoredCall.create(step, point))));
        if (point.recordIndex() == 0 && point.owner() instanceof CallOwner.Client client) {
            sink.accept(
                    new Mutation(appendIds(createIdempotencyPrefix(client), requestId), KEY_CODEC.encode(step.key())));
        }
        if (last) {
            for (int index = 0; index < point.recordIndex(); index++) {
                sink.accept(new Mutation(createStepKey(requestId, step.callPath(), index), null));
            }
        } else {
            ByteWriter value = new ByteWriter();
            value.writeString(step.key());
            StreamRecord.CODEC.write(value, step);
            sink.accept(
                    new Mutation(createStepKey(requestId, step.callPath(), point.recordIndex()), value.toByteArray()));
        }
    }

    private static void addEffects(StreamRecord.Step step, KeyedRun run, Consumer<Mutation> sink) {
        for (Op op : step.details().omitRepetitions(step.ops())) {
            if (op instanceof Op.Emit emit) {
                long digest = Rerun.PriorEffect.computeDigest(emit.payload());
                addEffect(
                        run,
                        emit.effectId(),
                        new KeyedEffect(step.key(), emit.type(), digest, emit.getDueMillis()),
                        sink);
            }
        }
        // A person may execute what is on the worklist, so a later run treats it as attempted.
        for (StepDetails.PairedEmit paired : step.listOmittedEmits()) {
            StepDetails.PairedEmit.Pairing pairing = paired.pairing();
            if (pairing != null && paired.isListed()) {
                var effect = new KeyedEffect(step.key(), pairing.type(), pairing.payloadDigest(), 0);
                addEffect(run, paired.effectId(), effect, sink);
            }
        }
        // The partners of a resubmitted child belong to its own run, whose entries must stay.
        long runId = step.request().findResubmission() == null
                ? run.requestId()
                : step.request().id();
        addPairings(step, new KeyedRun(run.firstRequestId(), runId), run.requestId(), sink);
    }

    static void addEffect(KeyedRun run, long effectId, KeyedEffect effect, Consumer<Mutation> sink) {
        sink.accept(createEffectEntry(run, effectId, effect));
        sink.accept(new Mutation(Table.UNREVERSED_EFFECT.createKey(effectId), KEY_CODEC.encode(effect.key())));
    }

    private static void addPairings(StreamRecord.Step step, KeyedRun run, long consumerRunId, Consumer<Mutation> sink) {
        // A deferred emit of a resubmitted request replaces its partner, which is cancelled.
        Set<Integer> replacingIndexes = step.request().findResubmission() == null
                ? Set.of()
                : step.details().deferredOps().stream()
                        .map(StepDetails.DeferredOp::pairedIndex)
                        .collect(Collectors.toSet());
        for (int index = 0; index < step.details().pairedEmits().size(); index++) {
            StepDetails.PairedEmit paired = step.details().pairedEmits().get(index);
            if (paired.getPartnerId() != Ids.NONE) {
                boolean consuming = paired.samePayload()
                        || (!paired.withheld() && !paired.isRepetition())
                        || replacingIndexes.contains(index);
                KeyedEffect pairing = KeyedEffect.createPairing(step.key(), consuming ? consumerRunId : Ids.NONE);
                sink.accept(createEffectEntry(run, paired.getPartnerId(), pairing));
            }
        }
    }

    private static Mutation createEffectEntry(KeyedRun run, long effectId, KeyedEffect effect) {
        return new Mutation(createEffectKey(run, effect.key(), effectId), effect.encode());
    }

    private static byte[] createStateKey(CallOwner owner, long requestId, String callPath) {
        return owner instanceof CallOwner.Client
                ? Table.KEYED_COMMAND.createKey(requestId)
                : createCallKey(requestId, callPath);
    }

    private static byte[] createStepKey(long requestId, String callPath, int recordIndex) {
        return appendPath(
                ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES)
                        .put(Table.CALL_STEP.createKey(requestId))
                        .putInt(recordIndex)
                        .array(),
                callPath);
    }

    private static byte[] appendPath(byte[] prefix, String callPath) {
        byte[] path = callPath.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(prefix.length + path.length)
                .put(prefix)
                .put(path)
                .array();
    }

    private static byte[] appendIds(byte[] prefix, long... ids) {
        ByteBuffer key =
                ByteBuffer.allocate(prefix.length + ids.length * Long.BYTES).put(prefix);
        for (long id : ids) {
            key.putLong(id);
        }
        return key.array();
    }
}
