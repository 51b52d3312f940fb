package dev.untaint.core.record;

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
}
