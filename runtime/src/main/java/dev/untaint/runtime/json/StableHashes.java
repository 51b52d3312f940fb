package dev.untaint.runtime.json;

import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeFactory;

/** Decides whether the values of a type have the same hash in every JVM. Confined to one decision. */
final class StableHashes {
    private final TypeFactory types;
    private final Set<JavaType> visitedTypes = new HashSet<>();

    StableHashes(TypeFactory types) {
        this.types = types;
    }

    /** A member of type {@code Object} holds only strings, numbers, lists and maps. */
    boolean isStable(JavaType type) {
        Class<?> raw = type.getRawClass();
        if (raw.isPrimitive() || raw == Object.class || !visitedTypes.add(type)) {
            return true;
        } else if (type.isEnumType() || raw.isArray()) {
            return false;
        } else if (type.isContainerType() || type.isReferenceType()) {
            return isStable(type.getContentType()) && (type.getKeyType() == null || isStable(type.getKeyType()));
        } else if (raw.isInterface() && raw.isSealed()) {
            return Arrays.stream(raw.getPermittedSubclasses())
                    .map(types::constructType)
                    .allMatch(this::isStable);
        }
        return definesHashCode(raw)
                && Stream.<Class<?>>iterate(raw, owner -> !owner.getName().startsWith("java."), Class::getSuperclass)
                        .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                        .allMatch(
                                field -> isStable(types.resolveMemberType(field.getGenericType(), type.getBindings())));
    }

    private static boolean definesHashCode(Class<?> type) {
        return !type.isInterface()
                && Arrays.stream(type.getMethods())
                        .anyMatch(method -> method.getName().equals("hashCode")
                                && method.getParameterCount() == 0
                                && method.getDeclaringClass() != Object.class);
    }
}
