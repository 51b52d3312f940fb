package dev.untaint.json;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.jsontype.TypeIdResolver;

/**
 * A declared type at the root of a value or in one member, with the cached results of its introspection. Types can be
 * recursive, so those in it are resolved on first use. Thread-safe: racing threads compute equal immutable results.
 */
final class StoredType {
    private static final ClassValue<StoredType> ROOTS = new ClassValue<>() {
        @Override
        protected StoredType computeValue(Class<?> type) {
            return new StoredType(JsonCodec.MAPPER.constructType(type), null, "", true);
        }
    };

    /** Any type id matches a {@code defaultImpl}. */
    private static final int MAX_CACHED_SUBTYPES = 1_024;

    final JavaType javaType;
    final Class<?> rawClass;
    final StoredKind kind;
    final boolean isPolymorphic;

    /** The member that holds the value, directly or in containers. It is null, and its name empty, for the root. */
    final @Nullable AnnotatedField field;

    final String memberName;

    private final @Nullable TypeIdResolver typeIdResolver;
    private final Map<String, StoredType> subtypesById = new ConcurrentHashMap<>(0);
    private @Nullable StoredType contentType;
    private @Nullable StoredClass storedClass;

    StoredType(JavaType javaType, @Nullable AnnotatedField field, String memberName, boolean allowsSubtypes) {
        this.javaType = javaType;
        this.field = field;
        this.memberName = memberName;
        rawClass = javaType.getRawClass();
        kind = StoredKind.classifyType(javaType);
        isPolymorphic = allowsSubtypes && Subtypes.isPolymorphic(javaType, field);
        typeIdResolver = isPolymorphic ? Subtypes.findTypeIdResolver(javaType, field) : null;
    }

    static StoredType describeRoot(Class<?> type) {
        return ROOTS.get(type);
    }

    /** Returns the type of a container's elements, or of a map's values. */
    StoredType getContentType() {
        StoredType result = contentType;
        if (result == null) {
            result = new StoredType(StoredKind.getContentType(javaType), field, memberName, true);
            contentType = result;
        }
        return result;
    }

    /** Requires {@link StoredKind#OBJECT}. */
    StoredClass getStoredClass() {
        StoredClass result = storedClass;
        if (result == null) {
            result = StoredClass.describeType(javaType);
            storedClass = result;
        }
        return result;
    }

    /** Requires {@link #isPolymorphic}. Deduction declares no ids, so they are the classes' simple names. */
    String getTypeId(Object value) {
        String typeId = typeIdResolver == null
                ? null
                : typeIdResolver.idFromValue(JsonCodec.MAPPER._serializationContext(), value);
        return typeId == null ? value.getClass().getSimpleName() : typeId;
    }

    /** Requires {@link #isPolymorphic}. */
    StoredType resolveSubtype(String typeId) {
        StoredType subtype = subtypesById.get(typeId);
        if (subtype == null) {
            JavaType resolved = Subtypes.resolveTypeId(typeId, javaType, field);
            subtype = StoredKind.classifyType(resolved) == StoredKind.OBJECT
                    ? new StoredType(resolved, field, memberName, false)
                    : new StoredType(resolved, null, "", false);
            if (subtypesById.size() < MAX_CACHED_SUBTYPES) {
                subtypesById.put(typeId, subtype);
            }
        }
        return subtype;
    }
}
