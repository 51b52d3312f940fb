package dev.untaint.json;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/** The closed set of declared types that canonical JSON maps. */
enum StoredKind {
    /** Jackson maps it: an enum, a JDK value class, an array of primitives, {@code Object} or a JSON tree. */
    SCALAR,
    REFERENCE,
    ARRAY,
    COLLECTION,
    MAP,
    OBJECT;

    private static final ClassValue<StoredKind> KINDS = new ClassValue<>() {
        @Override
        protected StoredKind computeValue(Class<?> type) {
            if (type.isArray()) {
                return type.componentType().isPrimitive() ? SCALAR : ARRAY;
            } else if (type == Optional.class || type == AtomicReference.class) {
                return REFERENCE;
            } else if (Collection.class.isAssignableFrom(type) || type == Iterable.class) {
                return COLLECTION;
            } else if (Map.class.isAssignableFrom(type)) {
                return MAP;
            }
            return isJdkClass(type) || Enum.class.isAssignableFrom(type) || JsonNode.class.isAssignableFrom(type)
                    ? SCALAR
                    : OBJECT;
        }
    };

    static StoredKind classifyType(JavaType type) {
        return classifyClass(type.getRawClass());
    }

    static StoredKind classifyClass(Class<?> type) {
        return KINDS.get(type);
    }

    static boolean isJdkClass(Class<?> type) {
        return String.valueOf(type.getModule().getName()).startsWith("java.");
    }

    /** Returns the type of a container's elements, or of a map's values. */
    static JavaType getContentType(JavaType type) {
        return type.getContentType() == null ? type.containedTypeOrUnknown(0) : type.getContentType();
    }
}
