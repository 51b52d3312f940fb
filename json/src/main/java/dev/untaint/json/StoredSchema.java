package dev.untaint.json;

import dev.untaint.json.StoredClass.Member;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * The member names of a stored type and of the types in it. An entry has the hash of a member's name in its low half,
 * and that of the member that holds its object in its high half, so renaming a class changes nothing. Immutable.
 */
public final class StoredSchema {
    private record Position(JavaType type, @Nullable Member parent) {}

    private static final ClassValue<StoredSchema> SCHEMAS = new ClassValue<>() {
        @Override
        protected StoredSchema computeValue(Class<?> type) {
            return new StoredSchema(type);
        }
    };

    private final NavigableSet<Long> entries = new TreeSet<>();

    /** The entries of the members that annotations declare as removed. */
    private final Set<Long> ignoredEntries = new HashSet<>();

    private final List<Long> entryList;

    private StoredSchema(Class<?> type) {
        JavaType root = JsonCodec.MAPPER.constructType(type);
        if (StoredKind.classifyType(root) != StoredKind.SCALAR) {
            entries.add(computeEntry("", ""));
            addEntries(root, null, new HashSet<>());
        }
        entryList = List.copyOf(entries);
    }

    /** Returns the sorted entries of {@code type}. Only a scalar type has none. */
    public static List<Long> listEntries(Class<?> type) {
        return SCHEMAS.get(type).entryList;
    }

    /**
     * Returns whether a version with {@code recordedEntries} has each member that a write has set, and none that this
     * version lacks in the changed objects.
     *
     * @param changedEntries see {@link CanonicalWriter.Changes#changedEntries}
     */
    static boolean encodesEqually(Class<?> type, List<Long> recordedEntries, Set<Long> changedEntries) {
        StoredSchema schema = SCHEMAS.get(type);
        return changedEntries.stream().filter(schema.entries::contains).allMatch(recordedEntries::contains)
                && recordedEntries.stream()
                        .filter(entry -> changedEntries.contains((entry >>> Integer.SIZE) << Integer.SIZE))
                        .allMatch(entry -> schema.entries.contains(entry) || schema.ignoredEntries.contains(entry));
    }

    /** The empty {@code name} stands for the object itself, and the empty {@code parentName} for the root. */
    static long computeEntry(String parentName, String name) {
        return ((long) parentName.hashCode() << Integer.SIZE) | Integer.toUnsignedLong(name.hashCode());
    }

    private void addEntries(JavaType type, @Nullable Member parent, Set<Position> visited) {
        StoredKind kind = StoredKind.classifyType(type);
        if (kind != StoredKind.OBJECT && kind != StoredKind.SCALAR) {
            addEntries(StoredKind.getContentType(type), parent, visited);
            return;
        }
        String parentName = parent == null ? "" : parent.name();
        for (JavaType subtype : Subtypes.listSubtypes(type, parent == null ? null : parent.field())) {
            if (StoredKind.classifyType(subtype) == StoredKind.OBJECT
                    && !subtype.isAbstract()
                    && visited.add(new Position(subtype, parent))) {
                StoredClass storedClass = StoredClass.describeType(subtype);
                storedClass.ignoredNames.forEach(name -> ignoredEntries.add(computeEntry(parentName, name)));
                for (Member member : storedClass.members) {
                    entries.add(computeEntry(parentName, member.name()));
                    addEntries(member.type().javaType, member, visited);
                }
            }
        }
    }
}
