package dev.untaint.model.id;

import java.util.HexFormat;

/**
 * Request ids and effect ids. An id is a positive long that sorts by creation time.
 *
 * <pre>
 *  62                         23 22        10    9     8        0
 * | milliseconds since 2026     | shard id   | query | sequence |
 * </pre>
 *
 * <p>An effect's id has the query bit only from a restore until shortly after its release.
 */
public final class Ids {
    public static final long NONE = 0;
    public static final int SEQUENCE_COUNT = 1 << 9;
    public static final long START_MILLIS = 1_767_225_600_000L;

    private static final int TIME_SHIFT = 23;
    private static final int SHARD_SHIFT = 10;
    private static final int DERIVED_PREFIX_SHIFT = 59;
    private static final long DERIVED_PREFIX = 15;
    private static final HexFormat HEX = HexFormat.of();

    private Ids() {}

    public static long create(long timeMillis, int shardId, boolean query, int sequence) {
        return (timeMillis - START_MILLIS) << TIME_SHIFT
                | (long) shardId << SHARD_SHIFT
                | (query ? SEQUENCE_COUNT : 0)
                | sequence;
    }

    /** Returns the id of a child request or an effect that only a replay has. No live id before 2058 is such an id. */
    public static long createDerived(long hash) {
        return (DERIVED_PREFIX << DERIVED_PREFIX_SHIFT | hash >>> (Long.SIZE - DERIVED_PREFIX_SHIFT)) & ~SEQUENCE_COUNT;
    }

    /** Returns the id of an emit's content. It differs from that of every request and effect. */
    public static long createEmitId(long hash) {
        return createDerived(hash) | SEQUENCE_COUNT;
    }

    public static boolean isEmitId(long id) {
        return isDerived(id) && isQuery(id);
    }

    /** Returns whether {@code id} is a result of {@link #createDerived}, whose time and shard id mean nothing. */
    public static boolean isDerived(long id) {
        return id >>> DERIVED_PREFIX_SHIFT == DERIVED_PREFIX;
    }

    public static long getTimeMillis(long id) {
        return (id >>> TIME_SHIFT) + START_MILLIS;
    }

    public static int getShardId(long id) {
        return (int) (id >>> SHARD_SHIFT) & (NodeIds.MAX_SHARDS - 1);
    }

    public static boolean isQuery(long id) {
        return (id & SEQUENCE_COUNT) != 0;
    }

    public static String formatRequestId(long id) {
        return "r" + HEX.toHexDigits(id);
    }

    public static String formatEffectId(long id) {
        return "e" + HEX.toHexDigits(id);
    }

    /** Returns {@link #NONE} if {@code text} is not a request id. */
    public static long parseRequestId(String text) {
        return parseId('r', text);
    }

    /** Returns {@link #NONE} if {@code text} is not an effect id. */
    public static long parseEffectId(String text) {
        return parseId('e', text);
    }

    private static long parseId(char prefix, String text) {
        boolean valid = text.length() == 17
                && text.charAt(0) == prefix
                && text.chars().skip(1).allMatch(HexFormat::isHexDigit);
        return valid ? Math.max(NONE, HexFormat.fromHexDigitsToLong(text, 1, 17)) : NONE;
    }
}
