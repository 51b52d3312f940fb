package dev.untaint.json;

import dev.untaint.json.StoredClass.Member;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * The members of a stored type and of the types in it. An entry has the hash of a member's name in its low half, and
 * that of the member that holds its object in its high half, so renaming a class changes nothing. Immutable.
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

    private final SortedMap<String, SortedSet<String>> typesByPath = new TreeMap<>();
    private final List<Long> entryList;
    private boolean hasPlainClass;

    /** By the path of {@link #typesByPath}, and then by the names of all members that lead there. */
    private final Map<String, Map<String, StoredType>> typesByRoute = new HashMap<>();

    private StoredSchema(Class<?> type) {
        JavaType root = JsonCodec.MAPPER.constructType(type);
        addType("", StoredType.describeRoot(type));
        if (StoredKind.classifyType(root) != StoredKind.SCALAR) {
            entries.add(computeEntry("", ""));
            addEntries(root, null, "", new HashSet<>());
        }
        typesByRoute.forEach((path, routes) -> {
            if (typesByPath.getOrDefault(path, Collections.emptySortedSet()).size() > 1) {
                routes.forEach(this::addType);
            }
        });
        entryList = List.copyOf(entries);
    }

    /** Returns whether {@code type} has a class other than a record, whose accessors may not reach all its fields. */
    static boolean hasPlainClass(Class<?> type) {
        try {
            return SCHEMAS.get(type).hasPlainClass;
        } catch (UnstorableValueException _) {
            return false; // Only the accessors can read it.
        }
    }

    /** Returns the sorted entries of {@code type}. Only a scalar type has none. */
    public static List<Long> listEntries(Class<?> type) {
        return SCHEMAS.get(type).entryList;
    }

    /**
     * Returns the declared types of the root and of each member. A path has the member that holds an object, the
     * object's subtype and its member's name. Classes under members of one name share their paths, and if their
     * types differ, each also has one with all members that lead to it. A subtype has a path with its class's name, and
     * one with its id. The hashes of these texts are part of the stored format.
     */
    public static SortedMap<String, SortedSet<String>> getTypesByPath(Class<?> type) {
        return Collections.unmodifiableSortedMap(SCHEMAS.get(type).typesByPath);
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
    public static long computeEntry(String parentName, String name) {
        return ((long) parentName.hashCode() << Integer.SIZE) | Integer.toUnsignedLong(name.hashCode());
    }

    private void addEntries(JavaType type, @Nullable Member parent, String route, Set<Position> visited) {
        StoredKind kind = StoredKind.classifyType(type);
        if (kind != StoredKind.OBJECT && kind != StoredKind.SCALAR) {
            addEntries(StoredKind.getContentType(type), parent, route, visited);
            return;
        }
        String parentName = parent == null ? "" : parent.name();
        for (JavaType subtype : Subtypes.listSubtypes(type, parent == null ? null : parent.field())) {
            if (StoredKind.classifyType(subtype) == StoredKind.OBJECT
                    && !subtype.isAbstract()
                    && visited.add(new Position(subtype, parent))) {
                StoredClass storedClass = StoredClass.describeType(subtype);
                storedClass.ignoredNames.forEach(name -> ignoredEntries.add(computeEntry(parentName, name)));
                String subtypeName = subtype.hasRawClass(type.getRawClass())
                        ? ""
                        : subtype.getRawClass().getSimpleName();
                String typeId = subtypeName.isEmpty()
                        ? ""
                        : Subtypes.getTypeId(type, parent == null ? null : parent.field(), subtype.getRawClass());
                hasPlainClass |= !storedClass.isRecord;
                for (Member member : storedClass.members) {
                    entries.add(computeEntry(parentName, member.name()));
                    String path = parentName + "/" + typeId + "/" + member.name();
                    String memberRoute = route + "//" + typeId + "/" + member.name();
                    addType(parentName + "/" + subtypeName + "/" + member.name(), member.type());
                    addType(path, member.type());
                    typesByRoute.computeIfAbsent(path, _ -> new HashMap<>()).put("/" + memberRoute, member.type());
                    addEntries(member.type().javaType, member, memberRoute, visited);
                }
            }
        }
    }

    private void addType(String path, StoredType type) {
        typesByPath.computeIfAbsent(path, _ -> new TreeSet<>()).add(formatType(type));
    }

    private static String formatType(StoredType type) {
        String name = (type.isPolymorphic ? "polymorphic " : "") + formatClass(type.rawClass);
        return switch (type.kind) {
            case SCALAR, OBJECT -> name;
            case REFERENCE, ARRAY, COLLECTION -> name + "<" + formatType(type.getContentType()) + ">";
            case MAP ->
                name + "<" + formatClass(type.javaType.getKeyType().getRawClass()) + ","
                        + formatType(type.getContentType()) + ">";
        };
    }

    /** The names of a service's records, classes and enums are not stored, so it may change them. */
    private static String formatClass(Class<?> type) {
        return switch (StoredKind.classifyClass(type)) {
            case OBJECT -> "object";
            case ARRAY -> "array";
            case SCALAR, REFERENCE, COLLECTION, MAP -> type.isEnum() ? "enum" : type.getSimpleName();
        };
    }
}
