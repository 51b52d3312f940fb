package dev.untaint.runtime.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.jsontype.TypeSerializer;

/** Finds the classes that a stored type can contain. Confined to one call of {@link #listNamesByClass}. */
final class DeclaredMembers {
    /** A recursive generic type can have infinitely many instantiations. */
    private static final int MAX_DEPTH = 32;

    private final SerializationContext context = JsonCodec.MAPPER._serializationContext();
    private final Set<JavaType> visitedTypes = new HashSet<>();
    private final Map<Class<?>, List<String>> namesByClass = new LinkedHashMap<>();

    private DeclaredMembers() {}

    /** Returns the names of the JSON members of each class, including that of its type id. */
    static Map<Class<?>, List<String>> listNamesByClass(Class<?> type) {
        var members = new DeclaredMembers();
        members.visitType(members.context.constructType(type), 0);
        return members.namesByClass;
    }

    private void visitType(@Nullable JavaType type, int depth) {
        if (type == null || depth == MAX_DEPTH || !visitedTypes.add(type)) {
            return;
        }
        visitType(type.getContentType(), depth + 1);
        List<String> names = new ArrayList<>();
        TypeSerializer typeSerializer = context.findTypeSerializer(type);
        if (typeSerializer != null) {
            if (typeSerializer.getTypeInclusion() == JsonTypeInfo.As.PROPERTY) {
                names.add(typeSerializer.getPropertyName());
            }
            context.getConfig()
                    .getSubtypeResolver()
                    .collectAndResolveSubtypesByClass(context.getConfig(), context.introspectClassAnnotations(type))
                    .forEach(subtype -> visitType(context.constructType(subtype.getType()), depth + 1));
        }
        context.findValueSerializer(type).properties().forEachRemaining(property -> {
            names.add(property.getName());
            visitType(property.getType(), depth + 1);
        });
        if (!names.isEmpty()) {
            namesByClass.put(type.getRawClass(), names);
        }
    }
}
