package dev.untaint.model.codec;

import java.util.OptionalInt;

/**
 * The versions of the protocols between nodes that a build supports. Two nodes connect if their ranges overlap, and
 * then use the newest common version. So an upgrade can roll if the new build keeps the old one's {@code max} in its
 * range.
 */
public record ProtocolVersions(int min, int max) {
    public static final ProtocolVersions SUPPORTED = new ProtocolVersions(13, 13);

    public static ProtocolVersions decode(int encoded) {
        return new ProtocolVersions(encoded & 0xFFFF, (encoded & 0xFFFF) + (encoded >>> Short.SIZE));
    }

    /** A single version encodes as itself, as in the releases without ranges. */
    public int encode() {
        return (max - min) << Short.SIZE | min;
    }

    /** Returns the newest version that both support. */
    public OptionalInt negotiate(ProtocolVersions other) {
        int version = Math.min(max, other.max);
        return version >= Math.max(min, other.min) ? OptionalInt.of(version) : OptionalInt.empty();
    }

    @Override
    public String toString() {
        return min == max ? Integer.toString(min) : min + " to " + max;
    }
}
