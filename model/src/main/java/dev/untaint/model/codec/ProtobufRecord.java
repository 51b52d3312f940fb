package dev.untaint.model.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record as a message. A field's number is a hash of its component's name, and a default value is left out. */
final class ProtobufRecord implements ProtobufType.Group {
    /** From above the range that Protocol Buffers reserves, to the last number whose tag takes 3 bytes. */
    private static final int FIRST_NUMBER = 20_000;

    private static final int NUMBER_COUNT = (1 << 18) - FIRST_NUMBER;

    private record Field(
            String name,
            int number,
            ProtobufType type,
            boolean nullable,
            @Nullable Object defaultValue) {
        boolean isDefault(Object value) {
            return defaultValue != null
                    && (type instanceof Group ? ((List<?>) value).isEmpty() : value.equals(defaultValue));
        }
    }

    private final Class<?> type;
    private final Field[] fields;
    private final Int2IntOpenHashMap indexesByNumber = new Int2IntOpenHashMap();
    private final RecordAccessor accessor;

    ProtobufRecord(Class<?> type) {
        this.type = type;
        fields = Arrays.stream(type.getRecordComponents())
                .map(ProtobufRecord::createField)
                .toArray(Field[]::new);
        indexesByNumber.defaultReturnValue(-1);
        for (int index = 0; index < fields.length; index++) {
            int otherIndex = indexesByNumber.put(fields[index].number, index);
            if (otherIndex >= 0) {
                throw new IllegalArgumentException("the names " + fields[otherIndex].name + " and " + fields[index].name
                        + " in " + type + " have the same field number; rename the newer component");
            }
        }
        accessor = RecordAccessorGenerator.generateAccessor(type);
    }

    static String getEncodedName(RecordComponent component) {
        EncodedName name = component.getAnnotation(EncodedName.class);
        return name == null ? component.getName() : name.value();
    }

    private static Field createField(RecordComponent component) {
        String name = getEncodedName(component);
        ProtobufType type = ProtobufTypes.get(component.getGenericType());
        boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        int number = FIRST_NUMBER + Math.floorMod(name.hashCode(), NUMBER_COUNT);
        return new Field(name, number, type, nullable, nullable ? null : type.getDefaultValue());
    }

    @Override
    public void writeFields(ByteWriter output, Object record) {
        @Nullable Object[] values = accessor.getComponents(record);
        for (int index = 0; index < fields.length; index++) {
            Field field = fields[index];
            Object value = field.nullable ? values[index] : Objects.requireNonNull(values[index], field.name);
            if (value != null && !field.isDefault(value)) {
                field.type.writeField(output, field.number, value);
            }
        }
    }

    @Override
    public Object readFields(CodedInputStream input, ByteReader source) throws IOException {
        @Nullable Object[] values = new @Nullable Object[fields.length];
        for (int tag = input.readTag(); !Group.isEnd(tag); tag = input.readTag()) {
            int index = indexesByNumber.get(WireFormat.getTagFieldNumber(tag));
            if (index < 0) {
                var _ = input.skipField(tag);
            } else {
                values[index] = fields[index].type.readField(input, source);
            }
        }
        for (int index = 0; index < fields.length; index++) {
            values[index] = values[index] == null ? fields[index].defaultValue : values[index];
            if (values[index] == null && !fields[index].nullable) {
                throw new MalformedDataException(type.getName() + " lacks its component " + fields[index].name);
            }
        }
        try {
            return accessor.createRecord(values);
        } catch (RuntimeException error) {
            throw new MalformedDataException("invalid components for " + type.getName(), error);
        }
    }
}
