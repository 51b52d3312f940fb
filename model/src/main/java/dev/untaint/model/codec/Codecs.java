package dev.untaint.model.codec;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Derives a codec from a type's declaration, so a record is its own schema.
 *
 * <pre>
 * int, long        zigzag LEB128            record       its components, in order
 * boolean, enum    one byte (the ordinal)   sealed type  the {@link Tag} byte, then the record
 * String, byte[]   length, bytes            List         count, elements
 * long[]           count, differences       Nullable     a presence byte, then the value
 * </pre>
 *
 * <p>Any other class supplies its own codec, in a public constant named {@code CODEC}.
 *
 * <p>That layout is <b>positional</b>: reordering components changes it. {@link Evolvable} types have another. In
 * both, enum constants must keep their order, and types must not be recursive.
 */
public final class Codecs {
    private static final ClassValue<Codec<?>> CACHE = new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
            return createCodec(type);
        }
    };

    private static final ClassValue<RecordCodec> POSITIONAL_CACHE = new ClassValue<>() {
        @Override
        protected RecordCodec computeValue(Class<?> type) {
            return new RecordCodec(type);
        }
    };

    private Codecs() {}

    @SuppressWarnings("unchecked")
    public static <T> Codec<T> get(Class<T> type) {
        return (Codec<T>) CACHE.get(type);
    }

    /**
     * Generates the codecs of the records {@code types}, and of the records within them, before their first use. Each
     * takes milliseconds, which a repair's fence would otherwise spend once per message and hop.
     */
    public static void generateCodecs(Class<?>... types) {
        ArrayDeque<Type> pending = new ArrayDeque<>(List.of(types));
        for (Type type = pending.poll(); type != null; type = pending.poll()) {
            if (type instanceof ParameterizedType list) {
                pending.add(list.getActualTypeArguments()[0]);
            } else if (type instanceof Class<?> record
                    && record.isRecord()
                    && getVariantCodec(record) instanceof EvolvableCodec codec) {
                codec.getSchema();
            } else if (type instanceof Class<?> record && getUntyped(record) instanceof RecordCodec codec) {
                codec.getGenerated();
                for (RecordComponent component : record.getRecordComponents()) {
                    pending.add(component.getGenericType());
                }
            }
        }
    }

    public static <T> Codec<List<T>> createListCodec(Codec<T> element) {
        return new Functions<>(
                (writer, values) -> {
                    writer.writeUnsigned(values.size());
                    for (T value : values) {
                        element.write(writer, value);
                    }
                },
                reader -> {
                    int count = reader.readElementCount();
                    List<T> values = new ArrayList<>(Math.min(count, 1024));
                    for (int index = 0; index < count; index++) {
                        values.add(element.read(reader));
                    }
                    return values;
                });
    }

    @SuppressWarnings("unchecked")
    static Codec<Object> getComponentCodec(AnnotatedType type) {
        if (type instanceof AnnotatedParameterizedType list
                && ((ParameterizedType) list.getType()).getRawType() == List.class) {
            return (Codec<Object>)
                    (Codec<?>) createListCodec(getComponentCodec(list.getAnnotatedActualTypeArguments()[0]));
        }
        return getUntyped((Class<?>) type.getType());
    }

    @SuppressWarnings("unchecked")
    static Codec<Object> getUntyped(Class<?> type) {
        return (Codec<Object>) get(type);
    }

    static RecordCodec getPositional(Class<?> record) {
        return POSITIONAL_CACHE.get(record);
    }

    /** Returns the codec of what follows the {@link Tag} of {@code record}. */
    static Codec<Object> getVariantCodec(Class<?> record) {
        ArrayDeque<Class<?>> pending = new ArrayDeque<>(List.of(record));
        for (Class<?> type = pending.poll(); type != null; type = pending.poll()) {
            Evolvable evolvable = type.getAnnotation(Evolvable.class);
            if (evolvable != null && Arrays.stream(evolvable.except()).noneMatch(hot -> hot.isAssignableFrom(record))) {
                return new EvolvableCodec(record);
            }
            pending.addAll(List.of(type.getInterfaces()));
        }
        return getUntyped(record);
    }

    private static Codec<?> createCodec(Class<?> type) {
        if (type == long.class || type == Long.class) {
            return new Functions<Long>(ByteWriter::writeSigned, ByteReader::readSigned);
        } else if (type == int.class || type == Integer.class) {
            return new Functions<Integer>(ByteWriter::writeSignedInt, ByteReader::readSignedInt);
        } else if (type == boolean.class || type == Boolean.class) {
            return new Functions<Boolean>(ByteWriter::writeBoolean, ByteReader::readBoolean);
        } else if (type == String.class) {
            return new Functions<String>(ByteWriter::writeString, ByteReader::readString);
        } else if (type == byte[].class) {
            return new Functions<byte[]>(ByteWriter::writeBytes, ByteReader::readBytes);
        } else if (type == long[].class) {
            return new Functions<long[]>(Codecs::writeDifferences, Codecs::readDifferences);
        } else if (type.isEnum()) {
            return createEnumCodec(type.getEnumConstants());
        } else if (type.isRecord() && type.isAnnotationPresent(Evolvable.class)) {
            return new EvolvableCodec(type);
        } else if (type.isRecord()) {
            RecordCodec codec = getPositional(type);
            return type.isAnnotationPresent(SelfVersioned.class) ? new SelfVersionedCodec(codec) : codec;
        } else if (type.isSealed()) {
            return new SealedCodec(type);
        }
        try {
            return (Codec<?>) type.getField("CODEC").get(null);
        } catch (ReflectiveOperationException error) {
            throw new IllegalArgumentException("no codec for " + type, error);
        }
    }

    private static Codec<Object> createEnumCodec(Object[] constants) {
        return new Functions<>((writer, value) -> writer.writeByte(((Enum<?>) value).ordinal()), reader -> {
            int ordinal = reader.readByte();
            if (ordinal >= constants.length) {
                throw new MalformedDataException("ordinal " + ordinal + " is not one of " + List.of(constants));
            }
            return constants[ordinal];
        });
    }

    private static void writeDifferences(ByteWriter writer, long[] values) {
        writer.writeUnsigned(values.length);
        long previous = 0;
        for (long value : values) {
            writer.writeSigned(value - previous);
            previous = value;
        }
    }

    private static long[] readDifferences(ByteReader reader) {
        long[] values = new long[reader.readElementCount()];
        long previous = 0;
        for (int index = 0; index < values.length; index++) {
            previous += reader.readSigned();
            values[index] = previous;
        }
        return values;
    }

    private record Functions<T>(BiConsumer<ByteWriter, T> encoder, Function<ByteReader, T> decoder)
            implements Codec<T> {
        @Override
        public void write(ByteWriter writer, T value) {
            encoder.accept(writer, value);
        }

        @Override
        public T read(ByteReader reader) {
            return decoder.apply(reader);
        }
    }
}
