package dev.untaint.model.codec;

import dev.untaint.model.codec.RecordCodecGenerator.Component;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a record's components in declaration order, with code that is generated at the first use. */
final class RecordCodec implements Codec<Object> {
    private final Class<?> type;
    private final List<Component> components;

    /** Threads that race to set it generate equivalent classes. */
    private volatile @Nullable Codec<Object> generated;

    RecordCodec(Class<?> type) {
        this.type = type;
        components = Arrays.stream(type.getRecordComponents())
                .map(RecordCodec::createComponent)
                .toList();
    }

    private static Component createComponent(RecordComponent component) {
        AnnotatedType type = component.getAnnotatedType();
        Since since = component.getAnnotation(Since.class);
        return new Component(
                component.getName(),
                component.getType(),
                type.isAnnotationPresent(Nullable.class),
                since == null ? 0 : since.value(),
                Codecs.getComponentCodec(type));
    }

    @Override
    public void write(ByteWriter writer, Object record) {
        getGenerated().write(writer, record);
    }

    @Override
    public Object read(ByteReader reader) {
        Codec<Object> codec = getGenerated();
        try {
            return codec.read(reader);
        } catch (MalformedDataException error) {
            throw error;
        } catch (RuntimeException error) {
            throw new MalformedDataException("invalid components for " + type.getName(), error);
        }
    }

    Codec<Object> getGenerated() {
        Codec<Object> codec = generated;
        if (codec == null) {
            codec = RecordCodecGenerator.generateCodec(type, components);
            generated = codec;
        }
        return codec;
    }
}
