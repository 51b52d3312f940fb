package dev.untaint.model.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Maps the types that {@link Codecs} supports to those of Protocol Buffers.
 *
 * <pre>
 * int, long, boolean, enum    sint64           record         a message
 * String, byte[]              bytes            sealed type    a message with one field, numbered {@link Tag} + 1
 * long[], any other class     its own codec    List           a message whose field 1 is repeated
 * </pre>
 */
final class ProtobufTypes {
    private static final ClassValue<ProtobufType> CACHE = new ClassValue<>() {
        @Override
        protected ProtobufType computeValue(Class<?> type) {
            return createType(type);
        }
    };

    private record Varint(ToLongFunction<Object> encoder, LongFunction<Object> decoder) implements ProtobufType {
        @Override
        public int getWireType() {
            return WireFormat.WIRETYPE_VARINT;
        }

        @Override
        public void writeField(ByteWriter output, int number, Object value) {
            ProtobufType.writeTag(output, number, WireFormat.WIRETYPE_VARINT);
            output.writeSigned(encoder.applyAsLong(value));
        }

        @Override
        public Object readValue(CodedInputStream input, ByteReader source) throws IOException {
            return decoder.apply(input.readSInt64());
        }

        @Override
        public Object getDefaultValue() {
            return decoder.apply(0);
        }
    }

    private record Bytes(
            BiConsumer<ByteWriter, Object> encoder,
            BiFunction<byte[], ByteReader, Object> decoder,
            @Nullable Object emptyValue)
            implements ProtobufType {
        @Override
        public int getWireType() {
            return WireFormat.WIRETYPE_LENGTH_DELIMITED;
        }

        @Override
        public void writeField(ByteWriter output, int number, Object value) {
            ProtobufType.writeTag(output, number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            encoder.accept(output, value);
        }

        @Override
        public Object readValue(CodedInputStream input, ByteReader source) throws IOException {
            return decoder.apply(input.readByteArray(), source);
        }

        @Override
        public @Nullable Object getDefaultValue() {
            return emptyValue;
        }
    }

    private record Repeated(ProtobufType element) implements ProtobufType.Group {
        @Override
        public void writeFields(ByteWriter output, Object list) {
            for (Object value : (List<?>) list) {
                element.writeField(output, 1, value);
            }
        }

        @Override
        public Object readFields(CodedInputStream input, ByteReader source) throws IOException {
            List<Object> values = new ArrayList<>();
            while (!Group.isEnd(input.readTag())) {
                source.countElements(1);
                values.add(element.readField(input, source));
            }
            return values;
        }

        @Override
        public Object getDefaultValue() {
            return List.of();
        }
    }

    private static final class OneOf implements ProtobufType.Group {
        private record Variant(int number, ProtobufType type) {}

        private final Class<?> type;
        private final IdentityHashMap<Class<?>, Variant> variantsByClass = new IdentityHashMap<>();
        private final Map<Integer, ProtobufType> variantsByTag = new HashMap<>();

        OneOf(Class<?> type) {
            this.type = type;
            SealedCodec.collectVariants(type).forEach((tag, variant) -> {
                variantsByClass.put(variant, new Variant(tag + 1, get(variant)));
                variantsByTag.put(tag, get(variant));
            });
        }

        @Override
        public void writeFields(ByteWriter output, Object value) {
            Variant variant = Objects.requireNonNull(variantsByClass.get(value.getClass()));
            variant.type.writeField(output, variant.number, value);
        }

        @Override
        public Object readFields(CodedInputStream input, ByteReader source) throws IOException {
            int tag = WireFormat.getTagFieldNumber(input.readTag()) - 1;
            ProtobufType variant = variantsByTag.get(tag);
            if (variant == null) {
                throw new MalformedDataException("unknown tag " + tag + " of " + type.getSimpleName());
            }
            Object value = variant.readField(input, source);
            if (!Group.isEnd(input.readTag())) {
                throw new MalformedDataException("a " + type.getSimpleName() + " has more than one value");
            }
            return value;
        }
    }

    private ProtobufTypes() {}

    static ProtobufType get(Type type) {
        return type instanceof ParameterizedType list && list.getRawType() == List.class
                ? new Repeated(get(list.getActualTypeArguments()[0]))
                : CACHE.get((Class<?>) type);
    }

    private static ProtobufType createType(Class<?> type) {
        if (type == long.class || type == Long.class) {
            return new Varint(value -> (long) value, number -> number);
        } else if (type == int.class || type == Integer.class) {
            return new Varint(value -> (int) value, number -> (int) number);
        } else if (type == boolean.class || type == Boolean.class) {
            return createEnumeration(List.of(false, true));
        } else if (type.isEnum()) {
            return createEnumeration(List.of(type.getEnumConstants()));
        } else if (type == String.class) {
            return new Bytes(
                    (output, value) -> output.writeString((String) value),
                    (bytes, _) -> new String(bytes, StandardCharsets.UTF_8),
                    "");
        } else if (type == byte[].class) {
            return new Bytes((output, value) -> output.writeBytes((byte[]) value), (bytes, _) -> bytes, new byte[0]);
        } else if (type.isRecord()) {
            return new ProtobufRecord(type);
        } else if (type.isSealed()) {
            return new OneOf(type);
        }
        Codec<Object> codec = Codecs.getUntyped(type);
        return new Bytes(
                (output, value) -> {
                    int start = output.size();
                    codec.write(output, value);
                    output.insertLength(start);
                },
                (bytes, source) -> source.decodeNested(codec, bytes),
                type == long[].class ? new long[0] : null);
    }

    private static ProtobufType createEnumeration(List<?> constants) {
        return new Varint(constants::indexOf, ordinal -> {
            if (ordinal < 0 || ordinal >= constants.size()) {
                throw new MalformedDataException("ordinal " + ordinal + " is not one of " + constants);
            }
            return constants.get((int) ordinal);
        });
    }
}
