package dev.untaint.cli.incident;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Identifies all attempts of one import. It has the time of the first, since shards keep their keys for 24 hours. */
record ImportId(long startSeconds, long nonce) {
    /** The remaining hour covers a batch's retries, and the difference between two clocks. */
    private static final Duration MAX_AGE = Duration.ofHours(23);

    private static final Pattern FORMAT = Pattern.compile("([0-9]{1,12})-([0-9a-f]{16})");

    static ImportId create(Instant now) {
        return new ImportId(now.getEpochSecond(), ThreadLocalRandom.current().nextLong());
    }

    static ImportId parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("--import-id must be one that an import has printed, but is " + text);
        }
        return new ImportId(Long.parseLong(matcher.group(1)), Long.parseUnsignedLong(matcher.group(2), 16));
    }

    void requireResumable(Instant now) {
        if (now.isAfter(Instant.ofEpochSecond(startSeconds).plus(MAX_AGE))) {
            throw new IllegalArgumentException("import " + this + " has started more than " + MAX_AGE.toHours()
                    + " hours ago, so the shards may no longer know which keys it has set."
                    + " Without --import-id, the command sets them again, over what clients have written since");
        }
    }

    @Override
    public String toString() {
        return "%s-%016x".formatted(startSeconds, nonce);
    }
}
