package dev.untaint.oracle.replay;

import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes steps without their requests, in a few dozen bytes each: names become indexes, and numbers varints. The write
 * methods append to one buffer. Only the same codec can read it, unless it is taken as a <b>message</b>, which starts
 * with the names.
 */
final class StepCodec {
    private static final Reply.Status[] STATUSES = Reply.Status.values();
    private static final Tag[] TAGS = Tag.values();

    private enum Tag {
        GET,
        GET_ALL,
        AT_LEAST,
        PUT,
        ADD,
        APPLY,
        SEND,
        EMIT,
        DERIVED_READ
    }

    private final Object2IntOpenHashMap<Object> indexes = new Object2IntOpenHashMap<>();
    private final List<Object> names = new ArrayList<>();
    private final FastByteArrayOutputStream output = new FastByteArrayOutputStream();

    /** Returns the codec for the rest of {@code message}. */
    static StepCodec readNames(ByteBuffer message) {
        StepCodec codec = new StepCodec();
        codec.names.addAll(readList(
                message,
                input -> readInt(input) == 0
                        ? readText(input).intern()
                        : Target.of(
                                readText(input).intern(),
                                readText(input),
                                readText(input).intern())));
        return codec;
    }

    /** Returns a codec with the same names, and an empty buffer. */
    StepCodec copyNames() {
        StepCodec copy = new StepCodec();
        names.forEach(copy::getIndex);
        return copy;
    }

    /** Returns and clears the buffer. */
    byte[] takeBytes() {
        byte[] bytes = Arrays.copyOf(output.array, output.length);
        output.reset();
        return bytes;
    }

    /** Like {@link #takeBytes}, for {@link #readNames}. */
    byte[] takeMessage() {
        byte[] body = takeBytes();
        writeList(names, name -> {
            writeNumber(name instanceof Target ? 1 : 0);
            if (name instanceof Target(Key key, String handler)) {
                List.of(key.service(), key.name(), handler).forEach(this::writeText);
            } else {
                writeText((String) name);
            }
        });
        output.write(body, 0, body.length);
        return takeBytes();
    }

    void writeRequest(Request request) {
        writeNumber(request.id());
        writeNumber(request.senderId());
        writeName(request.principal());
        writeName(request.traceId());
    }

    Request readRequest(ByteBuffer input) {
        return new Request(readLong(input), readLong(input), readString(input), readString(input));
    }

    void writeKey(Key key) {
        writeName(key.service());
        writeText(key.name());
    }

    Key readKey(ByteBuffer input) {
        return new Key(readString(input), readText(input));
    }

    void writeFields(Map<String, Value> fields) {
        writeNumber(fields.size());
        fields.forEach((field, value) -> {
            writeName(field);
            writeValue(value);
        });
    }

    Map<String, Value> readFields(ByteBuffer input) {
        Map<String, Value> fields = new HashMap<>();
        for (int count = readInt(input); count > 0; count--) {
            fields.put(readString(input), readValue(input));
        }
        return Map.copyOf(fields);
    }

    void writeIds(LongCollection ids) {
        writeNumber(ids.size());
        ids.forEach(this::writeNumber);
    }

    static LongList readIds(ByteBuffer input) {
        LongList ids = new LongArrayList();
        for (int count = readInt(input); count > 0; count--) {
            ids.add(readLong(input));
        }
        return ids;
    }

    void writeArray(byte[] bytes) {
        writeBytes(new Value.Bytes(bytes));
    }

    static byte[] readArray(ByteBuffer input) {
        return readBytes(input).bytes();
    }

    private void writeText(String text) {
        writeArray(text.getBytes(StandardCharsets.UTF_8));
    }

    private static String readText(ByteBuffer input) {
        return new String(readArray(input), StandardCharsets.UTF_8);
    }

    void writeStep(RecordedStep step) {
        writeName(step.callPath());
        writeName(step.target());
        writeNumber(step.stepIndex());
        writeNumber(step.order().epoch());
        writeNumber(step.order().timestamp() - step.request().id());
        writeNumber(step.timeMillis() - RequestIds.getTimeMillis(step.request().id()));
        writeBytes(step.input());
        writeList(step.randomSeed() == null ? List.<Long>of() : List.of(step.randomSeed()), this::writeNumber);
        writeNumber(step.replies() == null ? 0 : 1);
        if (step.replies() != null) {
            writeList(step.replies(), replies -> writeList(replies, this::writeReply));
        }
        writeList(step.actions(), this::writeAction);
        writeList(step.end() == null ? List.of() : List.of(step.end()), this::writeReply);
    }

    RecordedStep readStep(Request request, ByteBuffer input) {
        return new RecordedStep(
                request,
                readString(input),
                readTarget(input),
                readInt(input),
                new Order(readInt(input), readLong(input) + request.id()),
                readLong(input) + RequestIds.getTimeMillis(request.id()),
                readOptionalBytes(input),
                readInt(input) == 0 ? null : readLong(input),
                readInt(input) == 0 ? null : readList(input, _ -> readList(input, StepCodec::readReply)),
                readList(input, this::readAction),
                readInt(input) == 0 ? null : readReply(input));
    }

    void writeActions(List<Action> actions) {
        writeList(actions, this::writeAction);
    }

    List<Action> readActions(ByteBuffer input) {
        return readList(input, this::readAction);
    }

    /** Returns one instance for all equal strings. */
    String internString(String text) {
        return (String) names.get(getIndex(text));
    }

    private void writeAction(Action action) {
        switch (action) {
            case Action.Get(String field) -> writeHeader(Tag.GET, field);
            case Action.DerivedRead read -> {
                writeHeader(Tag.DERIVED_READ, read.field());
                writeList(read.actions(), this::writeAction);
            }
            case Action.GetAll _ -> writeNumber(Tag.GET_ALL.ordinal());
            case Action.AtLeast(String field, long threshold) -> {
                writeHeader(Tag.AT_LEAST, field);
                writeNumber(threshold);
            }
            case Action.Put(String field, Value value) -> {
                writeHeader(Tag.PUT, field);
                writeValue(value);
            }
            case Action.Add(String field, long delta) -> {
                writeHeader(Tag.ADD, field);
                writeNumber(delta);
            }
            case Action.Apply(String field, String operation, Value argument) -> {
                writeHeader(Tag.APPLY, field);
                writeName(operation);
                writeValue(argument);
            }
            case Action.Send send ->
                writeOutput(Tag.SEND, send.childId(), send.target(), send.input(), send.delayMillis());
            case Action.Emit emit ->
                writeOutput(Tag.EMIT, emit.effectId(), emit.type(), emit.payload(), emit.delayMillis());
        }
    }

    private Action readAction(ByteBuffer input) {
        return switch (TAGS[readInt(input)]) {
            case GET -> new Action.Get(readString(input));
            case DERIVED_READ ->
                new Action.DerivedRead(readString(input), readList(input, _ -> (Action.FieldAction) readAction(input)));
            case GET_ALL -> new Action.GetAll();
            case AT_LEAST -> new Action.AtLeast(readString(input), readLong(input));
            case PUT -> new Action.Put(readString(input), readValue(input));
            case ADD -> new Action.Add(readString(input), readLong(input));
            case APPLY -> new Action.Apply(readString(input), readString(input), readValue(input));
            case SEND -> new Action.Send(readLong(input), readTarget(input), readBytes(input), readLong(input));
            case EMIT -> new Action.Emit(readLong(input), readString(input), readBytes(input), readLong(input));
        };
    }

    private void writeHeader(Tag tag, String field) {
        writeNumber(tag.ordinal());
        writeName(field);
    }

    private void writeOutput(Tag tag, long id, Object name, Value.Bytes content, long delayMillis) {
        writeNumber(tag.ordinal());
        writeNumber(id);
        writeName(name);
        writeBytes(content);
        writeNumber(delayMillis);
    }

    private void writeReply(Reply reply) {
        writeNumber(reply.status().ordinal());
        writeBytes(reply.body());
    }

    private static Reply readReply(ByteBuffer input) {
        return new Reply(STATUSES[readInt(input)], readOptionalBytes(input));
    }

    private void writeValue(Value value) {
        writeBytes(value instanceof Value.Bytes bytes ? bytes : null);
        if (!(value instanceof Value.Bytes)) {
            writeList(value instanceof Value.Int(long number) ? List.of(number) : List.<Long>of(), this::writeNumber);
        }
    }

    private static Value readValue(ByteBuffer input) {
        Value bytes = readOptionalBytes(input);
        return bytes != null ? bytes : readInt(input) == 0 ? Value.ABSENT : Value.of(readLong(input));
    }

    private void writeBytes(Value.@Nullable Bytes content) {
        writeNumber(content == null ? -1 : content.bytes().length);
        if (content != null) {
            output.write(content.bytes(), 0, content.bytes().length);
        }
    }

    private static Value.@Nullable Bytes readOptionalBytes(ByteBuffer input) {
        int length = readInt(input);
        if (length < 0) {
            return null;
        }
        byte[] bytes = new byte[length];
        input.get(bytes);
        return new Value.Bytes(bytes);
    }

    private static Value.Bytes readBytes(ByteBuffer input) {
        return Objects.requireNonNull(readOptionalBytes(input));
    }

    private <T> void writeList(List<T> elements, Consumer<T> writeElement) {
        writeNumber(elements.size());
        elements.forEach(writeElement);
    }

    private static <T> List<T> readList(ByteBuffer input, Function<ByteBuffer, T> readElement) {
        int count = readInt(input);
        List<T> elements = new ArrayList<>(count);
        while (elements.size() < count) {
            elements.add(readElement.apply(input));
        }
        return elements;
    }

    private int getIndex(Object name) {
        return indexes.computeIfAbsent(name, _ -> {
            names.add(name);
            return names.size() - 1;
        });
    }

    private void writeName(Object name) {
        writeNumber(getIndex(name));
    }

    private String readString(ByteBuffer input) {
        return (String) names.get(readInt(input));
    }

    private Target readTarget(ByteBuffer input) {
        return (Target) names.get(readInt(input));
    }

    void writeNumber(long number) {
        long bits = number << 1 ^ number >> 63;
        for (; bits >>> 7 != 0; bits >>>= 7) {
            output.write((byte) (bits | 0x80));
        }
        output.write((byte) bits);
    }

    static int readInt(ByteBuffer input) {
        return (int) readLong(input);
    }

    static long readLong(ByteBuffer input) {
        long bits = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = input.get();
            bits |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return bits >>> 1 ^ -(bits & 1);
            }
        }
    }
}
