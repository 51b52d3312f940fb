package dev.untaint.model.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The encoding of one Java type as a field of a Protocol Buffers message. Implementations are immutable. */
interface ProtobufType {
    /** A nested message in the delimited encoding, which needs no length and therefore only one pass. */
    interface Group extends ProtobufType {
        void writeFields(ByteWriter output, Object value);

        /** Reads up to and including the tag for which {@link #isEnd} is true. */
        Object readFields(CodedInputStream input, ByteReader source) throws IOException;

        static boolean isEnd(int tag) {
            return tag == 0 || WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP;
        }

        @Override
        default int getWireType() {
            return WireFormat.WIRETYPE_START_GROUP;
        }

        @Override
        default void writeField(ByteWriter output, int number, Object value) {
            writeTag(output, number, WireFormat.WIRETYPE_START_GROUP);
            writeFields(output, value);
            writeTag(output, number, WireFormat.WIRETYPE_END_GROUP);
        }

        @Override
        default Object readValue(CodedInputStream input, ByteReader source) throws IOException {
            int endTag = input.getLastTag() - WireFormat.WIRETYPE_START_GROUP + WireFormat.WIRETYPE_END_GROUP;
            Object value = readFields(input, source);
            input.checkLastTagWas(endTag);
            return value;
        }
    }

    static void writeTag(ByteWriter output, int number, int wireType) {
        output.writeUnsigned(number << 3 | wireType);
    }

    int getWireType();

    void writeField(ByteWriter output, int number, Object value);

    /** {@code source} contains the message, and bounds the number of its list elements. */
    Object readValue(CodedInputStream input, ByteReader source) throws IOException;

    /** Returns the immutable value of a missing field, or null if the type has none. */
    default @Nullable Object getDefaultValue() {
        return null;
    }

    /** Reads the value of the field whose tag was read last. */
    default Object readField(CodedInputStream input, ByteReader source) throws IOException {
        int tag = input.getLastTag();
        if (WireFormat.getTagWireType(tag) != getWireType()) {
            throw new MalformedDataException("field " + WireFormat.getTagFieldNumber(tag) + " has the wire type "
                    + WireFormat.getTagWireType(tag) + ", expected " + getWireType());
        }
        return readValue(input, source);
    }
}
