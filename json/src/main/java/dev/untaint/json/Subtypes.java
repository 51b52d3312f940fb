package dev.untaint.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.jsontype.TypeIdResolver;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.jsontype.impl.SimpleNameIdResolver;
import tools.jackson.databind.jsontype.impl.TypeNameIdResolver;

/**
 * Resolves the type ids that {@link JsonTypeInfo} declares on a type, or on the field that holds it. Canonical JSON has
 * a polymorphic value as {@code [id, value]}. Thread-safe.
 */
final class Subtypes {
    private static final ClassValue<Boolean> IS_POLYMORPHIC = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return JsonCodec.MAPPER._serializationContext().findTypeSerializer(JsonCodec.MAPPER.constructType(type))
                    != null;
        }
    };

    private Subtypes() {}

    static boolean isPolymorphic(JavaType type, @Nullable AnnotatedField field) {
        StoredKind kind = StoredKind.classifyType(type);
        return (kind == StoredKind.OBJECT || kind == StoredKind.SCALAR)
                && !type.isPrimitive()
                && (IS_POLYMORPHIC.get(type.getRawClass())
                        || (field != null && field.hasAnnotation(JsonTypeInfo.class)));
    }

    static @Nullable TypeIdResolver findTypeIdResolver(JavaType type, @Nullable AnnotatedField field) {
        SerializationContext context = JsonCodec.MAPPER._serializationContext();
        TypeSerializer serializer =
                field == null ? context.findTypeSerializer(type) : context.findPropertyTypeSerializer(type, field);
        return serializer == null ? null : serializer.getTypeIdResolver();
    }

    /** Like {@link StoredType#getTypeId}, for a class instead of its instance. */
    static String getTypeId(JavaType type, @Nullable AnnotatedField field, Class<?> subclass) {
        TypeIdResolver resolver = findTypeIdResolver(type, field);
        String typeId = resolver instanceof TypeNameIdResolver || resolver instanceof SimpleNameIdResolver
                ? resolver.idFromValueAndType(JsonCodec.MAPPER._serializationContext(), null, subclass)
                : null;
        return typeId == null ? subclass.getSimpleName() : typeId;
    }

    static JavaType resolveTypeId(String typeId, JavaType type, @Nullable AnnotatedField field) {
        DeserializationContext context = JsonCodec.MAPPER._deserializationContext();
        JsonTypeInfo info = field != null && field.hasAnnotation(JsonTypeInfo.class)
                ? field.getAnnotation(JsonTypeInfo.class)
                : context.introspectClassAnnotations(type).getAnnotation(JsonTypeInfo.class);
        JavaType subtype;
        if (info.use() == JsonTypeInfo.Id.DEDUCTION || info.use() == JsonTypeInfo.Id.NONE) {
            subtype = listSubtypes(type, field).stream()
                    .filter(candidate -> candidate.getRawClass().getSimpleName().equals(typeId))
                    .findFirst()
                    .orElse(null);
        } else {
            TypeDeserializer deserializer = field == null
                    ? context.findTypeDeserializer(type)
                    : context.findPropertyTypeDeserializer(type, field);
            subtype = deserializer.getTypeIdResolver().typeFromId(context, typeId);
            Class<?> defaultClass = deserializer.getDefaultImpl();
            if (subtype == null && defaultClass != null && type.isTypeOrSuperTypeOf(defaultClass)) {
                subtype = specializeType(type, defaultClass);
            }
        }
        if (subtype == null) {
            throw InvalidTypeIdException.from(null, "unknown type id " + typeId, type, typeId);
        }
        return subtype;
    }

    /** Returns {@code type} and its declared subtypes. */
    static List<JavaType> listSubtypes(JavaType type, @Nullable AnnotatedField field) {
        var config = JsonCodec.MAPPER.serializationConfig();
        return config.getSubtypeResolver().collectAndResolveSubtypesByClass(config, field, type).stream()
                .filter(subtype -> type.isTypeOrSuperTypeOf(subtype.getType()))
                .map(subtype -> specializeType(type, subtype.getType()))
                .toList();
    }

    static JavaType specializeType(JavaType type, Class<?> subclass) {
        return JsonCodec.MAPPER.getTypeFactory().constructSpecializedType(type, subclass);
    }
}
