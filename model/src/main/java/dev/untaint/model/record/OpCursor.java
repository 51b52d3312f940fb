package dev.untaint.model.record;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A flyweight over the operations of a {@link RecordView}, and their encoding. Not thread-safe. The changes of a
 * compensation record appear as puts.
 *
 * <pre>
 * header byte: | after type, or implicit (2) | before type, or result (2) | same field as before (1) | kind (3) |
 * then the field, unless it is the previous operation's, and the other components in declaration order.
 * The type byte of an apply's argument also has STORED_ORDER and HAS_SCHEMA. The schema follows that byte.
 * A derived read is a get with DERIVED in its header, and its updates as a byte string.
 * Child ids and effect ids are differences from the request id.
 * </pre>
 */
public final class OpCursor {
    /** The ordinals are part of the format. */
    public enum Kind {
        GET,
        GET_ALL,
        AT_LEAST,
        PUT,
        ADD,
        APPLY,
        SEND,
        EMIT;

        public boolean hasField() {
            return this != GET_ALL && this != SEND && this != EMIT;
        }

        public boolean isRead() {
            return this == GET || this == GET_ALL || this == AT_LEAST;
        }
    }

    static final int SAME_FIELD = 8;

    private static final Kind[] KINDS = Kind.values();
    private static final int KIND_MASK = 7;

    /** A row expands the value of a creation to as many zeros, and a timeline has no larger one. */
    private static final int MAX_CREATION_BYTES = 512;

    private static final int BEFORE_SHIFT = 4;
    private static final int AFTER_SHIFT = 6;
    private static final int TYPE_MASK = 3;
    private static final int STORED_ORDER = 4;
    private static final int HAS_SCHEMA = 8;
    private static final int DERIVED = 1 << AFTER_SHIFT;
    private static final Codec<List<Op.DiscardedUpdate>> UPDATES_CODEC =
            Codecs.createListCodec(Codecs.get(Op.DiscardedUpdate.class));

    private final ByteReader reader;
    private final ByteSlice field = new ByteSlice();
    private final ByteSlice name = new ByteSlice();
    private final ByteSlice key = new ByteSlice();
    private final ByteSlice handler = new ByteSlice();
    private final ByteSlice payload = new ByteSlice();
    private final ValueView before = new ValueView();
    private final ValueView argument = new ValueView();
    private final ValueView after = new ValueView();
    private long requestId;
    private int remainingCount;
    private boolean fieldSeen;
    private int header;
    private int operandsOffset;
    private long number;
    private long createdId;
    private boolean usesStoredOrder;
    private final ByteSlice schema = new ByteSlice();
    private boolean hasSchema;

    OpCursor(ByteReader reader) {
        this.reader = reader;
    }

    /** Returns the bytes that {@code reads} take in a step's record. */
    public static int measureReads(List<Op> reads) {
        ByteWriter writer = new ByteWriter();
        writeOps(writer, Ids.NONE, reads);
        return writer.size();
    }

    static void writeOps(ByteWriter writer, long requestId, List<? extends Op> ops) {
        writer.writeUnsigned(ops.size());
        String previousField = null;
        for (Op op : ops) {
            if (op instanceof Op.FieldOp fieldOp) {
                boolean sameField = fieldOp.field().equals(previousField);
                writer.writeByte(createHeader(op) | (sameField ? SAME_FIELD : 0));
                if (!sameField) {
                    previousField = fieldOp.field();
                    writer.writeString(previousField);
                }
            } else {
                writer.writeByte(createHeader(op));
            }
            writeOperands(writer, requestId, op);
        }
    }

    private static int createHeader(Op op) {
        return switch (op) {
            case Op.Get _ -> Kind.GET.ordinal();
            case Op.DerivedRead _ -> Kind.GET.ordinal() | DERIVED;
            case Op.GetAll _ -> Kind.GET_ALL.ordinal();
            case Op.AtLeast atLeast ->
                Kind.AT_LEAST.ordinal()
                        | (atLeast.result() ? 1 << BEFORE_SHIFT : 0)
                        | (atLeast.implicit() ? 1 << AFTER_SHIFT : 0);
            case Op.Put put -> createWriteHeader(Kind.PUT, put.before(), put.after());
            case Op.Add add -> createWriteHeader(Kind.ADD, add.before(), Value.ABSENT);
            case Op.Apply apply -> createWriteHeader(Kind.APPLY, apply.before(), apply.after());
            case Op.Send _ -> Kind.SEND.ordinal();
            case Op.Emit _ -> Kind.EMIT.ordinal();
        };
    }

    private static int createWriteHeader(Kind kind, Value before, Value after) {
        return kind.ordinal() | ValueView.getType(before) << BEFORE_SHIFT | ValueView.getType(after) << AFTER_SHIFT;
    }

    private static void writeOperands(ByteWriter writer, long requestId, Op op) {
        switch (op) {
            case Op.Get get -> writer.writeUnsigned(get.version());
            case Op.DerivedRead read -> {
                writer.writeUnsigned(read.version());
                writer.writeBytes(UPDATES_CODEC.encode(read.updates()));
            }
            case Op.GetAll _ -> {}
            case Op.AtLeast atLeast -> writer.writeSigned(atLeast.threshold());
            case Op.Put put -> {
                ValueView.writeContent(writer, put.before());
                ValueView.writeContent(writer, put.after());
            }
            case Op.Add add -> {
                ValueView.writeContent(writer, add.before());
                writer.writeSigned(add.delta());
            }
            case Op.Apply apply -> {
                ValueView.writeContent(writer, apply.before());
                writer.writeString(apply.operation());
                writer.writeByte(ValueView.getType(apply.argument())
                        | (apply.usesStoredOrder() ? STORED_ORDER : 0)
                        | (apply.schema().isEmpty() ? 0 : HAS_SCHEMA));
                if (!apply.schema().isEmpty()) {
                    ByteBuffer entries =
                            ByteBuffer.allocate(Long.BYTES * apply.schema().size());
                    apply.schema().forEach(entries::putLong);
                    writer.writeBytes(entries.array());
                }
                ValueView.writeContent(writer, apply.argument());
                ValueView.writeContent(writer, apply.after());
            }
            case Op.Send send -> {
                writer.writeSigned(send.childId() - requestId);
                writer.writeString(send.service());
                writer.writeString(send.key());
                writer.writeString(send.handler());
                writer.writeBytes(send.input());
                writer.writeUnsigned(send.delayMillis());
            }
            case Op.Emit emit -> {
                writer.writeSigned(emit.effectId() - requestId);
                writer.writeString(emit.type());
                writer.writeBytes(emit.payload());
                writer.writeUnsigned(emit.delayMillis());
            }
        }
    }

    void reset(long ownerRequestId, int opCount) {
        requestId = ownerRequestId;
        remainingCount = opCount;
        fieldSeen = false;
    }

    /** Lets the first operation repeat {@code previousField}. */
    void setPreviousField(ByteSlice previousField) {
        field.wrap(previousField);
        fieldSeen = true;
    }

    /** Moves to the next operation, or returns false after the last. */
    public boolean next() {
        if (remainingCount == 0) {
            return false;
        }
        remainingCount--;
        header = reader.readByte();
        if (getKind().hasField()) {
            readField();
        }
        operandsOffset = reader.getPosition();
        readOperands();
        return true;
    }

    public Kind getKind() {
        return getKind(header);
    }

    static Kind getKind(int headerByte) {
        return KINDS[headerByte & KIND_MASK];
    }

    /** Returns whether the op is an {@link Op.DerivedRead}, whose kind is {@link Kind#GET}. */
    public boolean isDerivedRead() {
        return getKind() == Kind.GET && (header & DERIVED) != 0;
    }

    int getHeader() {
        return header;
    }

    /** Returns where the components after the field start, in the record's array. */
    int getOperandsOffset() {
        return operandsOffset;
    }

    int getOperandsLength() {
        return reader.getPosition() - operandsOffset;
    }

    /** Returns the operation of an apply, the service of a send, or the type of an emit. */
    public ByteSlice getName() {
        return name;
    }

    /** Returns the input of a send, or the payload of an emit. */
    public ByteSlice getPayload() {
        return payload;
    }

    /** Returns the field, if the kind has one. */
    public ByteSlice getField() {
        return field;
    }

    /** Returns whether the last operation before this one that had a field had the same field. */
    public boolean repeatsField() {
        return (header & SAME_FIELD) != 0;
    }

    /** Returns the child id of a send, or the effect id of an emit. */
    public long getCreatedId() {
        return createdId;
    }

    /** Returns the delta of an add, or the threshold of an at_least. */
    public long getNumber() {
        return number;
    }

    /** Returns the result of an at_least. */
    public boolean getResult() {
        return getBeforeType() != 0;
    }

    /** Returns whether the op is a creation: a put that gives an absent field an integer or a short byte string. */
    public boolean isCreation() {
        return getKind() == Kind.PUT
                && getBeforeType() == ValueView.ABSENT
                && header >>> AFTER_SHIFT != ValueView.ABSENT
                && after.getContentLength() <= MAX_CREATION_BYTES;
    }

    /** Returns the length of the value after a put or an apply if that is a byte string, else 0. */
    public int getAfterLength() {
        return after.getContentLength();
    }

    /** Returns the header of a creation with a byte string. */
    static int getCreationHeader() {
        return Kind.PUT.ordinal() | ValueView.BYTES << AFTER_SHIFT;
    }

    /** Returns the value before a write. */
    public Value decodeBefore() {
        return before.decode();
    }

    public Op decode() {
        return switch (getKind()) {
            case GET ->
                isDerivedRead()
                        ? new Op.DerivedRead(field.toString(), number, UPDATES_CODEC.decode(payload.toByteArray()))
                        : new Op.Get(field.toString(), number);
            case GET_ALL -> new Op.GetAll();
            case AT_LEAST -> new Op.AtLeast(field.toString(), number, getResult(), header >>> AFTER_SHIFT != 0);
            case PUT -> new Op.Put(field.toString(), before.decode(), after.decode());
            case ADD -> new Op.Add(field.toString(), before.decode(), number);
            case APPLY ->
                new Op.Apply(
                        field.toString(),
                        before.decode(),
                        name.toString(),
                        argument.decode(),
                        after.decode(),
                        usesStoredOrder,
                        decodeSchema());
            case SEND ->
                new Op.Send(
                        createdId, name.toString(), key.toString(), handler.toString(), payload.toByteArray(), number);
            case EMIT -> new Op.Emit(createdId, name.toString(), payload.toByteArray(), number);
        };
    }

    private int getBeforeType() {
        return header >>> BEFORE_SHIFT & TYPE_MASK;
    }

    private void readField() {
        if (!repeatsField()) {
            field.read(reader);
            fieldSeen = true;
        } else if (!fieldSeen) {
            throw new MalformedDataException("the first field of a record refers to a previous field");
        }
    }

    private void readOperands() {
        switch (getKind()) {
            case GET -> {
                number = reader.readUnsigned();
                if (isDerivedRead()) {
                    payload.read(reader);
                }
            }
            case GET_ALL -> {}
            case AT_LEAST -> number = reader.readSigned();
            case PUT -> {
                before.read(reader, getBeforeType());
                after.read(reader, header >>> AFTER_SHIFT);
            }
            case ADD -> {
                before.read(reader, getBeforeType());
                number = reader.readSigned();
                if (before.decode().add(number) == null) {
                    throw new MalformedDataException("delta " + number + " does not apply to the value before it");
                }
            }
            case APPLY -> {
                before.read(reader, getBeforeType());
                name.read(reader);
                int argumentType = reader.readByte();
                usesStoredOrder = (argumentType & STORED_ORDER) != 0;
                hasSchema = (argumentType & HAS_SCHEMA) != 0;
                if (hasSchema) {
                    schema.read(reader);
                }
                argument.read(reader, argumentType & ~(STORED_ORDER | HAS_SCHEMA));
                after.read(reader, header >>> AFTER_SHIFT);
            }
            case SEND, EMIT -> {
                createdId = requestId + reader.readSigned();
                name.read(reader);
                if (getKind() == Kind.SEND) {
                    key.read(reader);
                    handler.read(reader);
                }
                payload.read(reader);
                number = reader.readUnsigned();
            }
        }
    }

    private List<Long> decodeSchema() {
        if (!hasSchema) {
            return List.of();
        }
        LongBuffer entries = ByteBuffer.wrap(schema.toByteArray()).asLongBuffer();
        return IntStream.range(0, entries.limit()).mapToObj(entries::get).toList();
    }
}
