package dev.untaint.runtime.handler;

import dev.untaint.api.Operation;
import dev.untaint.api.ValueType;
import dev.untaint.json.StoredSchema;
import dev.untaint.model.record.Op;
import dev.untaint.model.step.LaterVersionException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What each record of an operation says about its types: the {@link StoredSchema} entries of its value, and one type
 * entry for each member of its value and its argument. A type entry has the hash of a path in its high half, and that
 * of the declared type in its low half. Earlier releases recorded no type entries. Immutable.
 */
final class OperationSchema {
    private record MemberType(String path, String type) {
        long computeEntry() {
            return StoredSchema.computeEntry(path, type);
        }

        String formatPath() {
            return String.join(".", path.split("/+", 0));
        }

        /** Two paths with one hash are compared together. */
        MemberType merge(MemberType other) {
            return new MemberType(path, type + "|" + other.type);
        }
    }

    private final Map<Integer, MemberType> typesByPathHash = new HashMap<>();
    private final List<Long> entries;

    /** Throws if a JSON type of {@code operation} cannot be stored. */
    OperationSchema(Operation<?, ?> operation) {
        addTypes(Op.Apply.VALUE_PATH, operation.valueType());
        addTypes("argument/", operation.argumentType());
        List<Long> all = new ArrayList<>(listNameEntries(operation.valueType()));
        if (isJson(operation.valueType()) || isJson(operation.argumentType())) {
            typesByPathHash.values().stream()
                    .map(MemberType::computeEntry)
                    .sorted()
                    .forEach(all::add);
        }
        entries = List.copyOf(all);
    }

    /** Returns no entries if neither the value nor the argument is JSON. */
    List<Long> getEntries() {
        return entries;
    }

    /** Throws {@link LaterVersionException} if a member that both versions have is declared with another type. */
    void checkTypes(List<Long> recordedEntries) {
        for (long entry : recordedEntries) {
            MemberType member = typesByPathHash.get((int) (entry >> Integer.SIZE));
            if (member != null && member.computeEntry() != entry) {
                throw new LaterVersionException("the operation's " + member.formatPath() + " has the type "
                        + member.type + ", and had another when it was recorded; deploy a version with that type");
            }
        }
    }

    private static boolean isJson(ValueType<?> type) {
        return type.encoding() == ValueType.Encoding.JSON;
    }

    private static List<Long> listNameEntries(ValueType<?> type) {
        return isJson(type) ? StoredSchema.listEntries(type.javaType()) : List.of();
    }

    private void addTypes(String rootPath, ValueType<?> type) {
        Map<String, ? extends Set<String>> typesByPath = isJson(type)
                ? StoredSchema.getTypesByPath(type.javaType())
                : Map.of("", Set.of(type.encoding().name()));
        typesByPath.forEach((path, types) -> {
            // The slashes keep its hash apart from that of a member's name.
            var member = new MemberType(rootPath + path, String.join("|", types));
            typesByPathHash.merge(member.path.hashCode(), member, MemberType::merge);
        });
    }
}
