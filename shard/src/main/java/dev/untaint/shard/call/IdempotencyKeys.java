package dev.untaint.shard.call;

import java.util.List;

/**
 * An {@code Idempotency-Key} is bare, or in double quotes like a string of a structured header field. A store has the
 * digest of the spelling with which a command first arrived, so a lookup needs both.
 */
final class IdempotencyKeys {
    private IdempotencyKeys() {}

    /**
     * Returns {@code key}, followed by its other spelling if it has one. A key with any other quote or a backslash has
     * none, so that no spelling belongs to two keys.
     */
    static List<String> listSpellings(String key) {
        boolean isQuoted = key.length() >= 2 && key.startsWith("\"") && key.endsWith("\"");
        String content = isQuoted ? key.substring(1, key.length() - 1) : key;
        if (content.contains("\"") || content.contains("\\")) {
            return List.of(key);
        }
        return List.of(key, isQuoted ? content : '"' + content + '"');
    }
}
