package dev.untaint.benchmarks.micro;

import java.util.Objects;

/** Ends a benchmark that got a wrong answer. */
final class Checks {
    private static final int MAX_QUOTED_CHARS = 200;

    private Checks() {}

    static <T> void requireEqual(String subject, T expected, T actual) {
        if (!Objects.equals(expected, actual)) {
            throw new IllegalStateException(subject + ": expected " + quote(expected) + ", got " + quote(actual));
        }
    }

    private static String quote(Object value) {
        String text = value.toString();
        return text.substring(0, Math.min(text.length(), MAX_QUOTED_CHARS));
    }
}
