package dev.untaint.runtime.json;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.node.ObjectNode;

/**
 * Distinguishes a field that reads back as its initializer, because the JSON lacks it, from one that a getter, setter
 * or creator derives. Immutable.
 */
final class InitializerCheck {
    private static final ClassValue<InitializerCheck> CHECKS = new ClassValue<>() {
        @Override
        protected InitializerCheck computeValue(Class<?> type) {
            return new InitializerCheck(type);
        }
    };

    private final Map<String, String> jsonNamesByInternalName = new HashMap<>();

    /** The JSON names of the properties that have no field of their name. */
    private final Set<String> computedNames = new HashSet<>();

    /** A setter or creator has no field of its name, so it may assign any field. */
    private final boolean hasUnmatchedMutator;

    private InitializerCheck(Class<?> type) {
        BeanDescription bean = ReadBackComparison.describeBean(type);
        Set<String> fieldNames = ReadBackComparison.listFieldNames(type);
        boolean hasMutator = bean.findJsonValueAccessor() != null || bean.findAnyGetter() != null;
        for (BeanPropertyDefinition property : bean.findProperties()) {
            jsonNamesByInternalName.put(property.getInternalName(), property.getName());
            if (!fieldNames.contains(property.getInternalName())) {
                computedNames.add(property.getName());
                hasMutator |= property.couldDeserialize();
            }
        }
        hasUnmatchedMutator = hasMutator;
    }

    /** Requires that {@code field} differs between {@code owner} and {@code copiedOwner}. */
    static boolean returnsToInitializer(Field field, Object owner, Object copiedOwner) throws IllegalAccessException {
        try {
            return CHECKS.get(owner.getClass()).checkField(field, owner, copiedOwner);
        } catch (RuntimeException _) {
            return false; // The class is no JSON object, or cannot be decoded without its members.
        }
    }

    private boolean checkField(Field field, Object owner, Object copiedOwner) throws IllegalAccessException {
        String name = jsonNamesByInternalName.get(field.getName());
        if (name == null && hasUnmatchedMutator) {
            return false;
        }
        ObjectNode json = encodeObject(owner);
        ObjectNode copiedJson = encodeObject(copiedOwner); // This also fills the caches of the copy's getters.
        boolean isMissing = name == null
                ? computedNames.stream().allMatch(other -> json.path(other).equals(copiedJson.path(other)))
                : !json.has(name) && copiedJson.has(name);
        json.remove(jsonNamesByInternalName.values()); // A type id remains.
        if (!isMissing || !decodesToSameField(json, field, copiedOwner)) {
            return false;
        }
        // A class that replaces an explicit null in the same way has declared a default.
        return name == null || field.get(owner) != null || !decodesToSameField(json.putNull(name), field, copiedOwner);
    }

    private static ObjectNode encodeObject(Object value) {
        return (ObjectNode) UnknownMembers.readTree(StoredJson.encode(value, value.getClass()));
    }

    private static boolean decodesToSameField(ObjectNode json, Field field, Object copiedOwner)
            throws IllegalAccessException {
        Object decoded = JsonCodec.decode(JsonCodec.encode(json), copiedOwner.getClass());
        // Equal JSON would not show equal state, and encoding each back reference would take quadratic time.
        return Objects.deepEquals(field.get(decoded), field.get(copiedOwner));
    }
}
