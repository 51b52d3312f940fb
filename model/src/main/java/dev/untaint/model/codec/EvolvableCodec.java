package dev.untaint.model.codec;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/** Encodes an {@link Evolvable} record as its length and a Protocol Buffers message. Schema version 3 is positional. */
final class EvolvableCodec implements Codec<Object> {
    private static final int LAST_POSITIONAL_VERSION = 3;

    private final Class<?> type;

    EvolvableCodec(Class<?> type) {
        this.type = type;
    }

    /** The first call generates the code for the record and all records in it. */
    ProtobufRecord getSchema() {
        return (ProtobufRecord) ProtobufTypes.get(type);
    }

    @Override
    public void write(ByteWriter writer, Object record) {
        int start = writer.size();
        getSchema().writeFields(writer, record);
        writer.insertLength(start);
    }

    @Override
    public Object read(ByteReader reader) {
        if (reader.getSchemaVersion() <= LAST_POSITIONAL_VERSION) {
            return Codecs.getPositional(type).read(reader);
        }
        ProtobufRecord schema = getSchema();
        int length = reader.skipBytes();
        CodedInputStream input = CodedInputStream.newInstance(reader.getArray(), reader.getPosition() - length, length);
        try {
            Object record = schema.readFields(input, reader);
            input.checkLastTagWas(0);
            return record;
        } catch (IOException error) {
            throw new MalformedDataException("invalid encoding of " + type.getName(), error);
        }
    }
}
