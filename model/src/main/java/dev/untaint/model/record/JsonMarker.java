package dev.untaint.model.record;

/**
 * Distinguishes canonical JSON from the JSON of earlier releases, which never ends with white space. A marked value is
 * still valid JSON.
 */
public final class JsonMarker {
    public static final char SUFFIX = ' ';

    private JsonMarker() {}

    public static boolean isMarked(byte[] json) {
        return json.length > 0 && json[json.length - 1] == SUFFIX;
    }

    /** Returns whether {@code value} may be an object or an array, in the JSON of any release. */
    static boolean isContainer(Value value) {
        return isUnmarkedContainer(value)
                || (value instanceof Value.Bytes(byte[] json) && isMarked(json) && (json[0] == '{' || json[0] == '['));
    }

    /** Returns whether {@code value} may be an object or an array in the JSON of an earlier release. */
    static boolean isUnmarkedContainer(Value value) {
        return value instanceof Value.Bytes(byte[] json)
                && json.length > 1
                && ((json[0] == '{' && json[json.length - 1] == '}')
                        || (json[0] == '[' && json[json.length - 1] == ']'));
    }
}
