package dev.untaint.oracle;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Reads one section of a page of the history, whose layout is in core's {@code HistoryPageWriter}. */
public final class PageReader {
    private static final int ID_LOW_BITS = 23;
    private static final int MIN_PARALLEL_BYTES = 1 << 18;

    private final ByteBuffer input;
    private long idTime;

    private record Section(ShardId shard, PageReader reader) {}

    private PageReader(ByteBuffer input) {
        this.input = input;
    }

    /** Passes the sections, each of which is another shard's, to {@code parser} in parallel. */
    public static void forEachSection(byte[] page, int expectedVersion, BiConsumer<ShardId, PageReader> parser) {
        List<Section> sections = new PageReader(ByteBuffer.wrap(page)).readSections(expectedVersion);
        new Parallelism(page.length >= MIN_PARALLEL_BYTES).mapElements(sections, section -> {
            parser.accept(section.shard, section.reader);
            return section;
        });
    }

    private List<Section> readSections(int expectedVersion) {
        int version = input.get();
        if (version != expectedVersion) {
            throw new IllegalArgumentException("history page has format " + version + ", expected " + expectedVersion);
        }
        List<Section> sections = new ArrayList<>();
        while (input.hasRemaining()) {
            ShardId shard = new ShardId(readString(), (int) readUnsigned());
            int length = (int) readUnsigned();
            sections.add(new Section(shard, new PageReader(input.slice(skipBytes(length), length))));
        }
        return sections;
    }

    public boolean hasRemaining() {
        return input.hasRemaining();
    }

    public int readByte() {
        return input.get();
    }

    public long readRequestId() {
        idTime += readSigned();
        return idTime << ID_LOW_BITS | readSigned();
    }

    public Value.Bytes readBytes() {
        int length = (int) readUnsigned();
        int offset = input.arrayOffset() + skipBytes(length);
        return new Value.Bytes(Arrays.copyOfRange(input.array(), offset, offset + length));
    }

    public Value readValue() {
        int type = input.get();
        return switch (type) {
            case 0 -> Value.ABSENT;
            case 1 -> Value.of(readSigned());
            case 2 -> readBytes();
            default -> throw new IllegalArgumentException("history page has an unknown value type " + type);
        };
    }

    public String readString() {
        int length = (int) readUnsigned();
        return new String(input.array(), input.arrayOffset() + skipBytes(length), length, StandardCharsets.UTF_8);
    }

    /** Returns the position of the skipped bytes. */
    private int skipBytes(int length) {
        int position = Objects.checkFromIndexSize(input.position(), length, input.limit());
        input.position(position + length);
        return position;
    }

    public long readSigned() {
        long zigzag = readUnsigned();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    private long readUnsigned() {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            byte part = input.get();
            number |= (part & 0x7FL) << shift;
            if (part >= 0) {
                return number;
            }
        }
    }

    public Op.DerivedRead readDerivedRead() {
        String field = readString();
        long version = readSigned();
        List<Op.DiscardedUpdate> updates = new ArrayList<>();
        for (long updateCount = readSigned(); updateCount > 0; updateCount--) {
            String operation = readByte() != 0 ? readString() : null;
            Value argument = readValue();
            List<Op.AtLeast> checks = new ArrayList<>();
            for (long checkCount = readSigned(); checkCount > 0; checkCount--) {
                checks.add(new Op.AtLeast(field, readSigned(), readByte() != 0));
            }
            updates.add(new Op.DiscardedUpdate(operation, argument, checks, readByte() != 0 ? readValue() : null));
        }
        return new Op.DerivedRead(field, version, updates);
    }
}
