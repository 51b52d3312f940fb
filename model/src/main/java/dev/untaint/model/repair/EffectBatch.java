package dev.untaint.model.repair;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.FeedItem.MemberEffect;
import java.util.List;
import java.util.function.Consumer;

/**
 * Builds and reads the compressed form of members' effects, as in {@link StreamRecord.IrreversibleEffects}. Not
 * thread-safe.
 *
 * <pre>
 * one zstd frame of: format version, then for each effect:
 *                    request id - the previous request id, effect id - request id, type, payload,
 *                    and since version 2 key and delay
 * </pre>
 */
public final class EffectBatch {
    private static final int FORMAT_VERSION = 2;
    private static final int COMPRESSION_LEVEL = 1;
    private static final int FULL_BYTES = 32 << 10;
    private static final int MAX_DECODED_BYTES = 64 << 10;

    /** With up to 3 bytes per character of the type and the key, this size never exceeds the decoded limit. */
    private static final int MAX_EFFECT_SIZE = 8 << 10;

    private final ByteWriter writer = new ByteWriter();
    private long previousRequestId;

    /** Returns whether {@code effect} is small enough for a batch. */
    public static boolean accepts(MemberEffect effect) {
        return effect.type().length() + effect.key().length() + effect.payload().length <= MAX_EFFECT_SIZE;
    }

    /** Passes to {@code action} the status of each effect of {@code record} that has lost its emit. */
    public static void forEachStatus(StreamRecord record, Consumer<StreamRecord.EffectResolved> action) {
        if (record instanceof StreamRecord.EffectResolved resolved) {
            action.accept(resolved);
        } else if (record instanceof StreamRecord.IrreversibleEffects(int epoch, byte[] batch)) {
            forEachEffect(batch, effect -> action.accept(effect.resolve(epoch, EffectStatus.IRREVERSIBLE)));
        } else if (record instanceof StreamRecord.EffectsPaired(int epoch, List<EffectPairing> pairings)) {
            for (EffectPairing pairing : pairings) {
                EffectPairing.Effect effect = pairing.effect();
                if (effect != null
                        && pairing.isReported()
                        && pairing.emit() == null
                        && pairing.status() != EffectStatus.UNCHANGED) {
                    action.accept(new StreamRecord.EffectResolved(
                            epoch,
                            effect.id(),
                            effect.requestId(),
                            pairing.type(),
                            effect.payload(),
                            pairing.status()));
                }
            }
        }
    }

    /** Throws {@link MalformedDataException} if {@code batch} is not a result of {@link #drain}. */
    public static void forEachEffect(byte[] batch, Consumer<MemberEffect> action) {
        ByteReader reader = new ByteReader(decompress(batch));
        int version = reader.readByte();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new MalformedDataException("effect batch has format version " + version);
        }
        long requestId = 0;
        while (reader.hasRemaining()) {
            requestId += reader.readSigned();
            long effectId = requestId + reader.readSigned();
            action.accept(new MemberEffect(
                    effectId,
                    requestId,
                    reader.readString(),
                    reader.readBytes(),
                    version == 1 ? "" : reader.readString(),
                    version == 1 ? 0 : reader.readUnsigned()));
        }
    }

    public boolean isEmpty() {
        return writer.size() == 0;
    }

    public boolean isFull() {
        return writer.size() >= FULL_BYTES;
    }

    /** The batch must not be full, and must {@link #accepts accept} {@code effect}. */
    public void add(MemberEffect effect) {
        if (isEmpty()) {
            writer.writeByte(FORMAT_VERSION);
            previousRequestId = 0;
        }
        writer.writeSigned(effect.requestId() - previousRequestId);
        writer.writeSigned(effect.effectId() - effect.requestId());
        writer.writeString(effect.type());
        writer.writeBytes(effect.payload());
        writer.writeString(effect.key());
        writer.writeUnsigned(effect.delayMillis());
        previousRequestId = effect.requestId();
    }

    /** Returns the compressed effects, and empties the batch. */
    public byte[] drain() {
        byte[] batch = Zstd.compress(writer.toByteArray(), COMPRESSION_LEVEL);
        writer.clear();
        return batch;
    }

    private static byte[] decompress(byte[] batch) {
        try {
            return Zstd.decompress(batch, MAX_DECODED_BYTES);
        } catch (ZstdException | IndexOutOfBoundsException error) {
            throw new MalformedDataException(
                    "effect batch is not a zstd frame of at most " + MAX_DECODED_BYTES + " bytes", error);
        }
    }
}
