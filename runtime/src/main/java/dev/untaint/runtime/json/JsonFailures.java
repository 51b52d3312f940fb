package dev.untaint.runtime.json;

import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.InvalidDefinitionException;

/** Describes a failure of the JSON mapping for a message that a client can get. */
public final class JsonFailures {
    private JsonFailures() {}

    /** Returns {@code " at "} and the JSON pointer of the failure, or the empty string for the root. */
    public static String formatLocation(JacksonException failure) {
        String pointer = failure.getPath().stream()
                .map(member -> "/" + Objects.requireNonNullElse(member.getPropertyName(), member.getIndex()))
                .collect(Collectors.joining());
        return pointer.isEmpty() ? "" : " at " + pointer;
    }

    /** Omits the message, which can quote the value or a constructor's exception, unless it is about a type. */
    public static String describeWithoutValue(JacksonException failure) {
        if (failure instanceof InvalidDefinitionException) {
            return failure.getOriginalMessage();
        }
        return failure.getClass().getSimpleName() + formatLocation(failure);
    }
}
