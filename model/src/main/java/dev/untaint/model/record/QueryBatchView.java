package dev.untaint.model.record;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * The columns of a batch in the encoding of {@link QueryReads}. It creates no object for a read, and reads with equal
 * operations mostly share one list. Not thread-safe.
 */
public final class QueryBatchView {
    /** A handler has few distinct lists of operations. */
    private static final int MAX_RECENT_OP_LISTS = 8;

    private record EncodedOps(int start, int end, List<Op> ops) {}

    private final ByteReader input;
    private final ByteSlice slice = new ByteSlice();
    private final int count;
    private final long[] ids;
    private final long[] epochs;
    private final long[] keyVersions;
    private final int[] principalPositions;
    private final int[] keyPositions;
    private final int[] opListIndexes;
    private final List<EncodedOps> opLists = new ArrayList<>();

    /** Throws {@link MalformedDataException} if {@code compressedReads} is not a result of {@link QueryReads}. */
    public QueryBatchView(byte[] compressedReads, ZstdDecompressCtx decompressor) {
        input = new ByteReader(QueryReads.decompress(compressedReads, decompressor));
        int version = input.readByte();
        if (version != QueryReads.FORMAT_VERSION) {
            throw new MalformedDataException("query batch has format version " + version);
        }
        count = input.readLength();
        if (count > QueryReads.MAX_READ_COUNT) {
            throw new MalformedDataException(
                    "query batch has " + count + " reads; the limit is " + QueryReads.MAX_READ_COUNT);
        }
        input.limitElements(QueryReads.MAX_OP_COUNT);
        ids = readDifferences();
        long[] shards = input.readUnsignedColumn(count);
        long[] sequences = input.readUnsignedColumn(count);
        for (int index = 0; index < count; index++) {
            ids[index] = ids[index] << QueryReads.ID_SUFFIX_BITS
                    | shards[index] << QueryReads.SEQUENCE_BITS
                    | sequences[index];
        }
        epochs = readDifferences();
        keyVersions = readDifferences();
        principalPositions = readDictionary(this::skipString);
        keyPositions = readDictionary(this::skipString);
        opListIndexes = readDictionary(this::readOps);
    }

    public int getCount() {
        return count;
    }

    public long getRequestId(int index) {
        return ids[index];
    }

    public int getEpoch(int index) {
        return (int) epochs[index];
    }

    public long getKeyVersion(int index) {
        return keyVersions[index];
    }

    /** The result is valid until the next call. */
    public ByteSlice getKey(int index) {
        slice.read(seekTo(keyPositions[index]));
        return slice;
    }

    public List<Op> getOps(int index) {
        return opLists.get(opListIndexes[index]).ops;
    }

    public QueryRead decodeRead(int index) {
        String principal = seekTo(principalPositions[index]).readString();
        String key = seekTo(keyPositions[index]).readString();
        return new QueryRead(ids[index], principal, getEpoch(index), key, keyVersions[index], getOps(index));
    }

    private ByteReader seekTo(int position) {
        input.reset(input.getArray(), position, input.getArray().length - position);
        return input;
    }

    private long[] readDifferences() {
        long[] values = input.readUnsignedColumn(count);
        long previous = 0;
        for (int index = 0; index < count; index++) {
            previous += ByteReader.decodeZigZag(values[index]);
            values[index] = previous;
        }
        return values;
    }

    /** Returns for each read what {@code readValue} returned for its value. */
    private int[] readDictionary(IntSupplier readValue) {
        long[] codes = input.readUnsignedColumn(count);
        int[] values = new int[count];
        int[] dictionary = new int[count];
        int size = 0;
        for (int index = 0; index < count; index++) {
            long code = codes[index];
            if (code == 0) {
                dictionary[size++] = readValue.getAsInt();
            } else if (code < 0 || code > size) {
                throw new MalformedDataException("dictionary code " + code + " exceeds " + size);
            }
            values[index] = dictionary[(code == 0 ? size : (int) code) - 1];
        }
        return values;
    }

    private int skipString() {
        int position = input.getPosition();
        input.skipBytes();
        return position;
    }

    /** An encoding delimits itself, so input that starts with a recent one is that list. */
    private int readOps() {
        byte[] bytes = input.getArray();
        int start = input.getPosition();
        for (int index = opLists.size() - 1; index >= Math.max(0, opLists.size() - MAX_RECENT_OP_LISTS); index--) {
            EncodedOps recent = opLists.get(index);
            int end = start + recent.end - recent.start;
            if (end <= bytes.length && Arrays.equals(bytes, start, end, bytes, recent.start, recent.end)) {
                input.seek(end);
                return index;
            }
        }
        List<Op> ops = QueryReads.OPS_CODEC.read(input);
        opLists.add(new EncodedOps(start, input.getPosition(), ops));
        return opLists.size() - 1;
    }
}
