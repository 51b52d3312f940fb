package dev.untaint.cli.terminal;

import java.io.PrintWriter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Makes attacker-controlled text, such as keys, values and principals, safe to print. */
public final class TerminalText {
    /** Control characters except tab, format characters such as bidirectional overrides, and line separators. */
    private static final Pattern UNSAFE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\t]]");

    private TerminalText() {}

    /** Prints one escaped line, indented by {@code depth} levels. */
    public static void printLine(PrintWriter out, int depth, String text) {
        out.println("  ".repeat(depth) + escape(text));
    }

    /** Returns the count with {@code noun}, which gets an "s" unless the count is 1. */
    public static String formatQuantity(long count, String noun) {
        return "%,d %s%s".formatted(count, noun, count == 1 ? "" : "s");
    }

    /** Replaces each unsafe character with its JSON escape sequence, so one line of JSON stays valid. */
    public static String escape(String text) {
        return UNSAFE.matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        match.group().chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining())));
    }
}
