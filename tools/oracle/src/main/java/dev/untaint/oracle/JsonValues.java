package dev.untaint.oracle;

import java.util.Base64;
import tools.jackson.databind.JsonNode;

/** Decodes the field values of the admin API: null, an integer, a UTF-8 string or {@code {"base64": ...}}. */
public final class JsonValues {
    private JsonValues() {}

    /** A missing node counts as null, which means absent. */
    public static Value parse(JsonNode node) {
        if (node.isNull() || node.isMissingNode()) {
            return Value.ABSENT;
        }
        if (node.isIntegralNumber()) {
            return Value.of(node.longValue());
        }
        if (node.isString()) {
            return Value.of(node.stringValue());
        }
        return Value.of(Base64.getDecoder().decode(node.required("base64").stringValue()));
    }
}
