package dev.untaint.json;

import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.exc.InvalidDefinitionException;

/** Describes a failure of the JSON mapping for a message that a client can get. */
public final class JsonFailures {
    private JsonFailures() {}

    /** Returns {@code " at "} and the JSON pointer of the failure, or the empty string for the root. */
    public static String formatLocation(JacksonException failure) {
        return formatLocation(failure, _ -> true);
    }

    private static String formatLocation(JacksonException failure, Predicate<JacksonException.Reference> isShown) {
        String pointer = failure.getPath().stream()
                .map(member -> isShown.test(member)
                        ? "/" + Objects.requireNonNullElse(member.getPropertyName(), member.getIndex())
                        : "/*")
                .collect(Collectors.joining());
        return pointer.isEmpty() ? "" : " at " + pointer;
    }

    /**
     * Omits the message, which can quote the value or a constructor's exception, unless it is about a type. The pointer
     * has {@code *} for each name that is part of the value, such as a map key.
     */
    public static String describeWithoutValue(JacksonException failure) {
        if (failure instanceof InvalidDefinitionException) {
            return failure.getOriginalMessage();
        }
        return failure.getClass().getSimpleName() + formatLocation(failure, JsonFailures::isIndexOrProperty);
    }

    private static boolean isIndexOrProperty(JacksonException.Reference member) {
        String name = member.getPropertyName();
        Object owner = member.from();
        if (name == null || owner == null) {
            return name == null;
        }
        JavaType type =
                JsonCodec.MAPPER.constructType(owner instanceof Class<?> ownerClass ? ownerClass : owner.getClass());
        return !type.isContainerType()
                && JsonCodec.MAPPER._deserializationContext().introspectBeanDescription(type).findProperties().stream()
                        .anyMatch(property -> property.getName().equals(name));
    }
}
