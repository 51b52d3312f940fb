package dev.untaint.json;

import dev.untaint.json.CanonicalReader.Source;
import dev.untaint.json.StoredClass.Member;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.JavaType;

/** Writes one value as canonical JSON. The recursion ends at the parser's nesting limit. Not thread-safe. */
final class CanonicalWriter {
    /** What a write has done with the decoded objects. */
    static final class Changes {
        /** The sources of the written objects that have unknown members. */
        final Set<Source> writtenSources = Collections.newSetFromMap(new IdentityHashMap<>());

        /** The classes of the written objects that no reader has returned. */
        final Set<Class<?>> constructedClasses = new HashSet<>();

        /** The {@link StoredSchema} entries of the constructed or changed objects, and of their written members. */
        final Set<Long> changedEntries = new HashSet<>();
    }

    private record MapEntry(Object key, String json) {}

    private static final int INITIAL_CAPACITY = 64;

    /** Filled only by a writer that verifies. */
    final List<WrittenContainer> containers = new ArrayList<>(0);

    private final StringBuilder output = new StringBuilder(INITIAL_CAPACITY);
    private final Map<Object, Source> sources;
    private final @Nullable Changes changes;
    private final boolean verifiesScalars;
    private int depth;

    /** The characters of the unsorted containers' entries, which are outside {@link #output}. */
    private long detachedLength;

    private boolean differsFromFields;

    /** {@code sources} is by identity. The writer fills {@code changes}, if present. */
    CanonicalWriter(Map<Object, Source> sources, @Nullable Changes changes, boolean verifiesScalars) {
        this.sources = sources;
        this.changes = changes;
        this.verifiesScalars = verifiesScalars;
    }

    String writeRoot(@Nullable Object value, StoredType type) {
        appendValue(value, type);
        return output.toString();
    }

    /** Returns the JSON of {@code value} without its own source. */
    String writeOwnMembers(Object value, StoredClass storedClass) {
        appendMembers(value, storedClass, null);
        return output.toString();
    }

    /** Returns whether a writer without sources could have written other JSON. */
    boolean differsFromFields() {
        return differsFromFields;
    }

    private void appendValue(@Nullable Object value, StoredType type) {
        if (++depth > StreamReadConstraints.DEFAULT_MAX_DEPTH && value != null) {
            throw new UnstorableValueException(
                    "it has a cycle, or its nesting depth exceeds " + StreamReadConstraints.DEFAULT_MAX_DEPTH);
        }
        if (value == null) {
            output.append("null");
        } else if (type.isPolymorphic) {
            Source source = sources.get(value);
            String storedTypeId = source == null ? null : source.typeId();
            differsFromFields |= storedTypeId != null;
            String typeId = storedTypeId == null ? type.getTypeId(value) : storedTypeId;
            StoredScalars.appendString(output.append('['), typeId);
            output.append(',');
            appendContent(value, type.resolveSubtype(typeId), type.javaType);
            output.append(']');
        } else {
            appendContent(value, type, type.javaType);
        }
        depth--;
        if (output.length() + detachedLength > BoundedOutput.MAX_BYTES) {
            throw new UnstorableValueException("its size exceeds the limit max_json_bytes: " + BoundedOutput.MAX_BYTES);
        }
    }

    private void appendContent(Object value, StoredType type, JavaType declaredType) {
        boolean isContainer = type.kind == StoredKind.COLLECTION || type.kind == StoredKind.MAP;
        if (verifiesScalars && isContainer && ContainerState.hasOwnState(value)) {
            containers.add(new WrittenContainer(value, type, declaredType));
        }
        switch (type.kind) {
            case SCALAR -> StoredScalars.appendScalar(output, value, type, verifiesScalars);
            case REFERENCE ->
                appendValue(
                        value instanceof Optional<?> optional
                                ? optional.orElse(null)
                                : ((AtomicReference<?>) value).get(),
                        type.getContentType());
            case ARRAY -> appendElements(Arrays.asList((Object[]) value), type, declaredType);
            case COLLECTION -> appendElements((Iterable<?>) value, type, declaredType);
            case MAP -> appendMap((Map<?, ?>) value, type);
            case OBJECT -> appendObject(value, type);
        }
    }

    private void appendElements(Iterable<?> elements, StoredType type, JavaType declaredType) {
        if ((elements instanceof PriorityQueue<?> queue && (queue.comparator() != null || type.javaType.isAbstract()))
                || elements instanceof PriorityBlockingQueue) {
            throw new UnstorableValueException(
                    "a priority queue needs the natural order and the declared type PriorityQueue");
        }
        int start = output.append('[').length();
        if (elements instanceof Set && !declaredType.isTypeOrSubTypeOf(SequencedCollection.class)) {
            List<SortingSerializer.Entry> entries = new ArrayList<>();
            for (Object element : elements) {
                appendValue(element, type.getContentType());
                String json = detachText(start);
                boolean isNumber = json.charAt(0) == '-' || Character.isDigit(json.charAt(0));
                entries.add(new SortingSerializer.Entry(isNumber ? new BigDecimal(json) : null, json));
            }
            entries.sort(SortingSerializer.ORDER);
            attachEntries(entries, SortingSerializer.Entry::json);
        } else {
            for (Object element : elements) {
                appendSeparator(start);
                appendValue(element, type.getContentType());
            }
        }
        output.append(']');
    }

    @SuppressWarnings("unchecked")
    private void appendMap(Map<?, ?> map, StoredType type) {
        JavaType keyType = type.javaType.getKeyType();
        int start = output.append('{').length();
        List<MapEntry> entries = new ArrayList<>(map.size());
        map.forEach((key, value) -> {
            StoredScalars.appendString(output, StoredScalars.formatKey(key, keyType, verifiesScalars));
            output.append(':');
            appendValue(value, type.getContentType());
            entries.add(new MapEntry(key, detachText(start)));
        });
        if (!type.javaType.isTypeOrSubTypeOf(SequencedMap.class)) {
            // The natural order of a service's own class or enum can change with a deployment.
            boolean hasNaturalOrder = keyType.isTypeOrSubTypeOf(Comparable.class)
                    && !keyType.isEnumType()
                    && StoredKind.classifyType(keyType) == StoredKind.SCALAR;
            Comparator<MapEntry> byKey =
                    (entry, other) -> hasNaturalOrder ? ((Comparable<Object>) entry.key).compareTo(other.key) : 0;
            entries.sort(byKey.thenComparing(MapEntry::json));
        }
        attachEntries(entries, MapEntry::json);
        output.append('}');
    }

    private void appendObject(Object value, StoredType type) {
        if (value.getClass() != type.rawClass) {
            throw new UnstorableValueException("%s is a subtype of %s, which has no @JsonTypeInfo"
                    .formatted(value.getClass().getSimpleName(), type.rawClass.getSimpleName()));
        }
        StoredClass storedClass = type.getStoredClass();
        String scalar = storedClass.hasSerializer ? StoredScalars.findScalarForm(value) : null;
        if (scalar != null) {
            output.append(scalar);
            return;
        }
        Source source = sources.isEmpty() ? null : sources.get(value);
        Map<String, String> unknownMembers = source == null ? Map.of() : source.unknownMembers();
        NavigableMap<String, String> members = changes == null && unknownMembers.isEmpty() ? null : new TreeMap<>();
        int start = output.length();
        appendMembers(value, storedClass, members);
        if (source != null && changes != null && !unknownMembers.isEmpty()) {
            changes.writtenSources.add(source);
        }
        if (source != null && source.matchesFields(output, start)) {
            if (source.knownJson() != null) {
                differsFromFields = true;
                output.setLength(start);
                output.append(source.storedJson());
            }
        } else if (members != null) {
            recordChange(type, source == null, members.keySet());
            differsFromFields |= !unknownMembers.isEmpty();
            unknownMembers.forEach((name, json) -> members.put(name, StoredClass.formatPrefix(name) + json));
            output.setLength(start);
            Collection<String> ordered = source == null || unknownMembers.isEmpty()
                    ? members.values()
                    : MemberOrder.orderMembers(members, value, storedClass, source);
            output.append('{').append(String.join(",", ordered)).append('}');
        }
    }

    private void recordChange(StoredType type, boolean isConstructed, Set<String> writtenNames) {
        if (changes == null) {
            return;
        }
        if (isConstructed) {
            changes.constructedClasses.add(type.rawClass);
        }
        changes.changedEntries.add(StoredSchema.computeEntry(type.memberName, ""));
        for (String name : writtenNames) {
            changes.changedEntries.add(StoredSchema.computeEntry(type.memberName, name));
        }
    }

    /** {@code members} gets the JSON of each written member, with its prefix. */
    private void appendMembers(Object value, StoredClass storedClass, @Nullable Map<String, String> members) {
        int start = output.append('{').length();
        for (Member member : storedClass.members) {
            Object memberValue = member.field().getValue(value);
            if (!Objects.equals(memberValue, member.zeroValue())) {
                appendSeparator(start);
                int memberStart = output.length();
                output.append(member.prefix());
                appendValue(memberValue, member.type());
                if (members != null) {
                    members.put(member.name(), output.substring(memberStart));
                }
            }
        }
        output.append('}');
    }

    private void appendSeparator(int firstEntryStart) {
        if (output.length() > firstEntryStart) {
            output.append(',');
        }
    }

    /** Removes the output from {@code start} on, and returns it. */
    private String detachText(int start) {
        String text = output.substring(start);
        output.setLength(start);
        detachedLength += text.length();
        return text;
    }

    private <T> void attachEntries(List<T> entries, Function<T, String> getJson) {
        int start = output.length();
        for (T entry : entries) {
            String json = getJson.apply(entry);
            appendSeparator(start);
            output.append(json);
            detachedLength -= json.length();
        }
    }
}
