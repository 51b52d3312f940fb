package dev.untaint.model.replay;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.repair.FeedItem;
import java.util.ArrayList;
import java.util.List;

/**
 * Upserts into a run's result for one key. The result is all of the key's revisions, applied in order.
 *
 * <pre>
 * format version, 1 if the rest is a zstd frame or else 0, calls, fields, withdrawals
 * </pre>
 *
 * @param withdrawals of the emits and deliveries of earlier revisions
 */
public record KeyRevision(List<CallRevision> calls, List<FieldRevision> fields, List<FeedItem> withdrawals) {
    /** For the encoding before its compression. */
    public static final int MAX_BYTES = 38 << 20;

    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2;

    /** For the header and the lengths of the lists. */
    private static final int SPARE_BYTES = 32;

    private static final int MIN_COMPRESSED_BYTES = 1 << 10;
    private static final int COMPRESSION_LEVEL = 1;
    private static final Codec<KeyRevision> CONTENT_CODEC = Codecs.get(KeyRevision.class);

    /** Throws {@link MalformedDataException} unless {@code bytes} is a result of {@link #encode}. */
    public static KeyRevision decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("key revision has format version " + version);
        }
        boolean compressed = reader.readBoolean();
        byte[] content = reader.readRaw(bytes.length - HEADER_BYTES);
        try {
            return CONTENT_CODEC.decode(compressed ? decompress(content) : content);
        } catch (ZstdException error) {
            throw new MalformedDataException("key revision is not a zstd frame", error);
        }
    }

    private static byte[] decompress(byte[] frame) {
        return Zstd.decompress(frame, Math.clamp(Zstd.getFrameContentSize(frame), 0, MAX_BYTES));
    }

    public byte[] encode() {
        return encodeParts(
                calls.stream().map(CallRevision.CODEC::encode).toList(),
                fields.stream().map(FieldRevision.CODEC::encode).toList(),
                withdrawals);
    }

    /** Returns the changes to the feed of the shard of {@code key}, in order. */
    public List<FeedItem> toFeedItems(String key) {
        List<FeedItem> items = new ArrayList<>(withdrawals);
        for (CallRevision call : calls) {
            if (call.changes().emits() != null) {
                items.add(call.changes().emits());
            }
            items.addAll(call.changes().deliveries());
        }
        fields.forEach(field -> items.add(field.toFeedItem(key)));
        return items;
    }

    /** Like {@link #encode}, for calls and fields that their own codecs have encoded. */
    public static byte[] encodeParts(
            List<byte[]> encodedCalls, List<byte[]> encodedFields, List<FeedItem> withdrawals) {
        ByteWriter writer = new ByteWriter(countBytes(encodedCalls) + countBytes(encodedFields) + SPARE_BYTES);
        for (List<byte[]> parts : List.of(encodedCalls, encodedFields)) {
            writer.writeUnsigned(parts.size());
            parts.forEach(part -> writer.writeRaw(part, 0, part.length));
        }
        FeedItem.CHUNK_CODEC.write(writer, withdrawals);
        boolean compressed = writer.size() >= MIN_COMPRESSED_BYTES;
        byte[] content = compressed ? Zstd.compress(writer.toByteArray(), COMPRESSION_LEVEL) : writer.toByteArray();
        writer.clear();
        writer.writeByte(FORMAT_VERSION);
        writer.writeBoolean(compressed);
        writer.writeRaw(content, 0, content.length);
        return writer.toByteArray();
    }

    private static int countBytes(List<byte[]> parts) {
        int byteCount = 0;
        for (byte[] part : parts) {
            byteCount += part.length;
        }
        return byteCount;
    }
}
