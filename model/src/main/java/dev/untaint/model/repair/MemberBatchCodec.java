package dev.untaint.model.repair;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.id.IdCodec;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Encodes a {@link MemberBatch} in about 5 bytes per member, because each member travels to every log node.
 *
 * <pre>
 * batch:  | 0 | member count | member ... |
 * member: | {@link IdCodec id} | slot (1) | [{@link IdCodec cause}, relative to the id, if the slot is MISSING] |
 * </pre>
 *
 * <p>A slot refers to a direct-mapped table of the batch's earlier causes, which starts as zeros. Up to schema version
 * 10, a batch was two {@code long[]}: its ids and its causes. Only an empty one starts with 0, and has the same bytes.
 */
final class MemberBatchCodec implements Codec<MemberBatch> {
    private static final int MISSING = 255;

    private final Codec<long[]> arrays = Codecs.get(long[].class);

    @Override
    public void write(ByteWriter writer, MemberBatch batch) {
        long[] ids = batch.ids();
        long[] causes = batch.causes();
        long[] earlierCauses = new long[MISSING];
        writer.writeByte(0);
        writer.writeUnsigned(ids.length);
        for (int index = 0; index < ids.length; index++) {
            IdCodec.writeId(writer, ids[index], index == 0 ? 0 : ids[index - 1]);
            int slot = computeSlot(causes[index]);
            if (earlierCauses[slot] == causes[index]) {
                writer.writeByte(slot);
            } else {
                writer.writeByte(MISSING);
                IdCodec.writeId(writer, causes[index], ids[index]);
                earlierCauses[slot] = causes[index];
            }
        }
    }

    @Override
    public MemberBatch read(ByteReader reader) {
        long[] idsOfSchema10 = arrays.read(reader);
        if (idsOfSchema10.length > 0) {
            return new MemberBatch(idsOfSchema10, arrays.read(reader));
        }
        long[] ids = new long[reader.readElementCount()];
        long[] causes = new long[ids.length];
        long[] earlierCauses = new long[MISSING];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = IdCodec.readId(reader, index == 0 ? 0 : ids[index - 1]);
            int slot = reader.readByte();
            if (slot == MISSING) {
                causes[index] = IdCodec.readId(reader, ids[index]);
                earlierCauses[computeSlot(causes[index])] = causes[index];
            } else {
                causes[index] = earlierCauses[slot];
            }
        }
        return new MemberBatch(ids, causes);
    }

    private static int computeSlot(long cause) {
        return (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(cause), MISSING);
    }
}
