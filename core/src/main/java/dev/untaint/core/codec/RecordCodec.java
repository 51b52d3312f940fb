package dev.untaint.core.codec;

import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a record's components in declaration order. */
final class RecordCodec implements Codec<Object> {
    private record Component(Method accessor, Codec<Object> codec, boolean nullable) {}

    private final Component[] components;
    private final Constructor<?> constructor;

    RecordCodec(Class<?> type) {
        RecordComponent[] declared = type.getRecordComponents();
        components = Arrays.stream(declared).map(RecordCodec::createComponent).toArray(Component[]::new);
        try {
            constructor = type.getDeclaredConstructor(
                    Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException error) {
            throw new IllegalArgumentException(type + " has no canonical constructor", error);
        }
        constructor.setAccessible(true);
    }

    private static Component createComponent(RecordComponent component) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        AnnotatedType type = component.getAnnotatedType();
        return new Component(accessor, Codecs.getComponentCodec(type), type.isAnnotationPresent(Nullable.class));
    }

    @Override
    public void write(ByteWriter writer, Object record) {
        try {
            for (Component component : components) {
                Object value = component.accessor.invoke(record);
                if (component.nullable) {
                    writer.writeByte(value == null ? 0 : 1);
                }
                if (value != null || !component.nullable) {
                    component.codec.write(writer, Objects.requireNonNull(value, component.accessor.getName()));
                }
            }
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("cannot read a component of " + record.getClass(), error);
        }
    }

    @Override
    public Object read(ByteReader reader) {
        Object[] values = new Object[components.length];
        for (int index = 0; index < values.length; index++) {
            Component component = components[index];
            if (!component.nullable || reader.readByte() != 0) {
                values[index] = component.codec.read(reader);
            }
        }
        try {
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException error) {
            throw new MalformedDataException("invalid components for " + constructor.getName(), error);
        }
    }
}
