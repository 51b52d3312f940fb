package dev.untaint.oracle;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Parses a page of {@code GET /v1/history/page}, whose layout is in core's {@code HistoryPageWriter}. */
final class HistoryPageParser {
    private static final int FORMAT_VERSION = 1;
    private static final int ID_LOW_BITS = 23;
    private static final int MIN_PARALLEL_BYTES = 1 << 18;

    private final ByteBuffer input;

    private record Section(ShardId shard, HistoryPageParser parser) {}

    private HistoryPageParser(ByteBuffer input) {
        this.input = input;
    }

    /** Adds the sections, each of which is another shard's, in parallel. */
    static void parse(byte[] page, Oracle oracle, Consumer<Step> listener) {
        List<Section> sections = new HistoryPageParser(ByteBuffer.wrap(page)).readSections();
        new Parallelism(page.length >= MIN_PARALLEL_BYTES).mapElements(sections, section -> {
            section.parser.readRecords(section.shard, oracle, listener);
            return section;
        });
    }

    private List<Section> readSections() {
        int version = input.get();
        if (version != FORMAT_VERSION) {
            throw new IllegalArgumentException("history page has format " + version + ", expected " + FORMAT_VERSION);
        }
        List<Section> sections = new ArrayList<>();
        while (input.hasRemaining()) {
            ShardId shard = new ShardId(readString(), (int) readUnsigned());
            int length = (int) readUnsigned();
            sections.add(new Section(shard, new HistoryPageParser(input.slice(skipBytes(length), length))));
        }
        return sections;
    }

    private void readRecords(ShardId shard, Oracle oracle, Consumer<Step> listener) {
        long position = 0;
        long idTime = 0;
        while (input.hasRemaining()) {
            position += readSigned();
            int epoch = (int) readSigned();
            if (epoch != 0) {
                oracle.addActivation(shard, position, epoch);
                continue;
            }
            idTime += readSigned();
            long requestId = idTime << ID_LOW_BITS | readSigned();
            long parentId = readSigned();
            String key = readString();
            Step step =
                    new Step(shard, position, key, requestId, parentId, readString(), readString(), readOps(requestId));
            oracle.addStep(step);
            listener.accept(step);
        }
    }

    private List<Op> readOps(long requestId) {
        List<Op> ops = new ArrayList<>(2);
        for (int code = input.get(); code != 0; code = input.get()) {
            ops.add(
                    switch (code) {
                        case 1 -> new Op.Get(readString(), readSigned());
                        case 9 -> readDerivedRead();
                        case 2 -> new Op.GetAll();
                        case 3, 4 -> new Op.AtLeast(readString(), readSigned(), code == 3);
                        case 5 -> new Op.Set(readString(), readValue());
                        case 6 -> new Op.Add(readString(), readSigned());
                        case 7 -> new Op.Apply(readString(), readString(), readValue(), readValue());
                        case 8 -> new Op.Send(requestId + readSigned());
                        default -> throw new IllegalArgumentException("history page has an unknown op code " + code);
                    });
        }
        return ops;
    }

    private Op.DerivedRead readDerivedRead() {
        String field = readString();
        long version = readSigned();
        List<Op.DiscardedUpdate> updates = new ArrayList<>();
        for (long updateCount = readSigned(); updateCount > 0; updateCount--) {
            String operation = readBoolean() ? readString() : null;
            Value argument = readValue();
            List<Op.AtLeast> checks = new ArrayList<>();
            for (long checkCount = readSigned(); checkCount > 0; checkCount--) {
                checks.add(new Op.AtLeast(field, readSigned(), readBoolean()));
            }
            updates.add(new Op.DiscardedUpdate(operation, argument, checks, readBoolean() ? readValue() : null));
        }
        return new Op.DerivedRead(field, version, updates);
    }

    private boolean readBoolean() {
        return input.get() != 0;
    }

    private Value readValue() {
        int type = input.get();
        return switch (type) {
            case 0 -> Value.ABSENT;
            case 1 -> Value.of(readSigned());
            case 2 -> {
                int length = (int) readUnsigned();
                int offset = input.arrayOffset() + skipBytes(length);
                yield Value.of(Arrays.copyOfRange(input.array(), offset, offset + length));
            }
            default -> throw new IllegalArgumentException("history page has an unknown value type " + type);
        };
    }

    private String readString() {
        int length = (int) readUnsigned();
        return new String(input.array(), input.arrayOffset() + skipBytes(length), length, StandardCharsets.UTF_8);
    }

    /** Returns the position of the skipped bytes. */
    private int skipBytes(int length) {
        int position = Objects.checkFromIndexSize(input.position(), length, input.limit());
        input.position(position + length);
        return position;
    }

    private long readSigned() {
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
}
