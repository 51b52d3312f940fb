package dev.untaint.benchmarks.verification;

import com.github.luben.zstd.Zstd;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Encodes lists of request ids as a zstd frame of the differences between consecutive ids. */
final class IdLists {
    private IdLists() {}

    static byte[] encode(List<long[]> lists) {
        var writer = new ByteWriter();
        writer.writeUnsigned(lists.size());
        for (long[] ids : lists) {
            writer.writeUnsigned(ids.length);
            for (int index = 0; index < ids.length; index++) {
                writer.writeSigned(ids[index] - (index == 0 ? 0 : ids[index - 1]));
            }
        }
        return Zstd.compress(writer.toByteArray());
    }

    static List<long[]> decode(byte[] encoded) {
        var reader = new ByteReader(Zstd.decompress(encoded));
        List<long[]> lists = new ArrayList<>();
        for (int count = reader.readLength(); count > 0; count--) {
            long[] ids = new long[reader.readLength()];
            for (int index = 0; index < ids.length; index++) {
                ids[index] = reader.readSigned() + (index == 0 ? 0 : ids[index - 1]);
            }
            lists.add(ids);
        }
        return lists;
    }
}
