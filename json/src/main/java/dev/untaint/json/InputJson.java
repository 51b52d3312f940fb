package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.untaint.api.InvalidRequestException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.OptionalDouble;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.jdk.EnumDeserializer;
import tools.jackson.databind.deser.jdk.JDKKeyDeserializer;
import tools.jackson.databind.deser.std.FromStringDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalDoubleDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.databind.type.MapType;

/**
 * Reads a client's input, and refuses what the mapping would change. Stored data and calls between services use the
 * lenient {@link JsonCodec#decode}, because an older version of a type may have written them. Thread-safe.
 */
public final class InputJson {
    /** An estimate of the heap that a token takes after the mapping. */
    private static final int TOKEN_BYTES = 32;

    private static final ClassValue<ObjectReader> READERS = JsonCodec.createReaders(JsonCodec.createMapperBuilder(
                    StreamReadConstraints.builder()
                            .maxTokenCount(Runtime.getRuntime().maxMemory() / 4 / TOKEN_BYTES))
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .defaultLeniency(false)
            .annotationIntrospector(new YearPatternIntrospector())
            .withCoercionConfig(
                    UUID.class, config -> config.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
            .withCoercionConfig(
                    LogicalType.Textual,
                    config -> config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .addModule(new SimpleModule()
                    .setDeserializerModifier(new Modifier())
                    .addDeserializer(OptionalDouble.class, createOptionalDoubleDeserializer()))
            .build());

    private InputJson() {}

    /**
     * Throws {@link tools.jackson.core.JacksonException} or {@link InvalidRequestException} for invalid input.
     *
     * @param onAllocation gets an estimate of the result's heap beyond its text
     */
    public static <T> @Nullable T decode(byte[] json, Class<T> type, LongConsumer onAllocation) {
        return JsonCodec.decode(json, type, () -> {
            ObjectReader reader = READERS.get(type);
            CharBuffer text = decodeUtf8(json);
            try (JsonParser parser = new ExactParser(reader.createParser(text.array(), 0, text.limit()))) {
                T value = reader.readValue(parser);
                onAllocation.accept(parser.currentTokenCount() * TOKEN_BYTES);
                return value;
            }
        });
    }

    /** See {@link JsonCodec#prepare}. */
    public static void prepare(Class<?> type) {
        READERS.get(type);
    }

    /** Jackson passes this deserializer to no modifier. */
    @SuppressWarnings("unchecked")
    private static ValueDeserializer<OptionalDouble> createOptionalDoubleDeserializer() {
        ValueDeserializer<?> deserializer = new ExactScalarDeserializer(new OptionalDoubleDeserializer(), "", false);
        return (ValueDeserializer<OptionalDouble>) deserializer;
    }

    private static CharBuffer decodeUtf8(byte[] json) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(json));
        } catch (CharacterCodingException e) {
            throw new InvalidRequestException("invalid JSON input: it is not valid UTF-8");
        }
    }

    private static final class Modifier extends ValueDeserializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public ValueDeserializer<?> modifyDeserializer(
                DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> deserializer) {
            if (deserializer instanceof BeanDeserializerBase) {
                return new CompleteObjectDeserializer(deserializer, bean.get());
            }
            Class<?> type = bean.getBeanClass();
            boolean isScalar = type.isPrimitive()
                    || type == Boolean.class
                    || ExactScalarDeserializer.SECONDS_TYPES.contains(type)
                    || Number.class.isAssignableFrom(type)
                    || deserializer instanceof FromStringDeserializer;
            return isScalar ? new ExactScalarDeserializer(deserializer, "", false) : deserializer;
        }

        @Override
        public ValueDeserializer<?> modifyArrayDeserializer(
                DeserializationConfig config,
                ArrayType type,
                BeanDescription.Supplier bean,
                ValueDeserializer<?> deserializer) {
            return type.hasRawClass(double[].class) || type.hasRawClass(float[].class)
                    ? new ExactScalarDeserializer(deserializer, "", false)
                    : deserializer;
        }

        @Override
        public KeyDeserializer modifyKeyDeserializer(
                DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
            return type.isTypeOrSubTypeOf(Number.class) && deserializer instanceof JDKKeyDeserializer
                    ? new ExactKeyDeserializer(deserializer)
                    : deserializer;
        }

        @Override
        public ValueDeserializer<?> modifyEnumDeserializer(
                DeserializationConfig config,
                JavaType type,
                BeanDescription.Supplier bean,
                ValueDeserializer<?> deserializer) {
            boolean declaresNumbers = bean.get().findJsonValueAccessor() != null
                    || bean.getClassInfo().hasAnnotation(JsonFormat.class)
                    || !(deserializer instanceof EnumDeserializer);
            return declaresNumbers ? deserializer : new ExactScalarDeserializer(deserializer, "", false);
        }

        @Override
        public ValueDeserializer<?> modifyMapDeserializer(
                DeserializationConfig config,
                MapType type,
                BeanDescription.Supplier bean,
                ValueDeserializer<?> deserializer) {
            return type.getKeyType().isTypeOrSuperTypeOf(String.class)
                    ? deserializer
                    : new ExactMapDeserializer(deserializer);
        }
    }
}
