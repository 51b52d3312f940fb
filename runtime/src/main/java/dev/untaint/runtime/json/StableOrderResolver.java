package dev.untaint.runtime.json;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.module.SimpleAbstractTypeResolver;

/**
 * Reads a set or a map in the order of its JSON, unless its hash order is the same in every JVM and version. The hash
 * of an enum, or of a class without {@code hashCode}, differs between JVMs, so a resumed handler would diverge.
 */
final class StableOrderResolver extends SimpleAbstractTypeResolver {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
        Class<?> declared = type.getRawClass();
        if (type.isTypeOrSubTypeOf(Set.class)
                && declared.isAssignableFrom(HashSet.class)
                && !hasStableHash(type.getContentType())) {
            return config.getTypeFactory().constructSpecializedType(type, LinkedHashSet.class);
        }
        return declared == HashMap.class && !hasStableHash(type.getKeyType())
                ? config.getTypeFactory().constructSpecializedType(type, LinkedHashMap.class)
                : null;
    }

    private static boolean hasStableHash(JavaType type) {
        return type.hasRawClass(String.class)
                || type.hasRawClass(UUID.class)
                || type.hasRawClass(Long.class)
                || type.hasRawClass(Integer.class);
    }
}
