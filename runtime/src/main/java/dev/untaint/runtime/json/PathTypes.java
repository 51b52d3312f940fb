package dev.untaint.runtime.json;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.introspect.AnnotatedMember;

/** Finds the types that all subtypes declare for one JSON path. Confined to one call of {@link #isListInASubtype}. */
final class PathTypes {
    private final SerializationContext context = JsonCodec.MAPPER._serializationContext();
    private final JavaType rootType;

    private PathTypes(Class<?> type) {
        rootType = context.constructType(type);
    }

    /**
     * Returns whether subtypes declare different types for the path of the array whose opening bracket is at
     * {@code offset} in {@code json}, and one of those is stored unsorted.
     */
    static boolean isListInASubtype(byte[] json, int offset, Class<?> type) {
        String prefix = JsonCodec.decodeText(Arrays.copyOf(json, offset + 1));
        try (JsonParser parser = JsonCodec.MAPPER.createParser(prefix.toCharArray())) {
            do {
                parser.nextToken();
            } while (!parser.isExpectedStartArrayToken()
                    || parser.currentLocation().getCharOffset() < prefix.length());
            List<JavaType> types = new PathTypes(type)
                    .findTypes(parser.streamReadContext().getParent()).stream()
                            .filter(PathTypes::isArray)
                            .toList();
            return types.size() > 1 && !types.stream().allMatch(PathTypes::isSorted);
        }
    }

    /** Returns the types that the current value of {@code path} can have. */
    private Set<JavaType> findTypes(TokenStreamContext path) {
        Set<JavaType> types = new HashSet<>();
        if (path.inRoot()) {
            addWithSubtypes(rootType, null, types);
            return types;
        }
        for (JavaType parent : findTypes(path.getParent())) {
            if (path.inArray() ? isArray(parent) : parent.isMapLikeType()) {
                addWithSubtypes(parent.getContentType(), null, types);
            } else if (path.inObject()) {
                context.findValueSerializer(parent).properties().forEachRemaining(property -> {
                    if (property.getName().equals(path.currentName())) {
                        addWithSubtypes(property.getType(), property.getMember(), types);
                    }
                });
            }
        }
        return types;
    }

    private void addWithSubtypes(JavaType type, @Nullable AnnotatedMember member, Set<JavaType> types) {
        if (type.isReferenceType()) {
            addWithSubtypes(type.getContentType(), member, types);
            return;
        }
        List<JavaType> subtypes = context
                .getConfig()
                .getSubtypeResolver()
                .collectAndResolveSubtypesByClass(context.getConfig(), member, type)
                .stream()
                .filter(subtype -> !type.hasRawClass(subtype.getType()))
                .map(subtype -> context.constructType(subtype.getType()))
                .toList();
        types.addAll(subtypes);
        // The subtypes of an abstract type have all of its members, but not its type arguments.
        if (subtypes.isEmpty() || type.isConcrete() || type.isContainerType() || type.hasGenericTypes()) {
            types.add(type);
        }
    }

    private static boolean isArray(JavaType type) {
        return type.isArrayType() || type.isCollectionLikeType();
    }

    private static boolean isSorted(JavaType type) {
        return type.isTypeOrSubTypeOf(Set.class) && !SortingSerializer.hasInsertionOrder(type.getRawClass());
    }
}
