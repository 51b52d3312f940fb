package dev.untaint.server.admin.input;

import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a column or a JSON member holds. If a file has both kinds, the first counts. */
enum IdKind {
    REQUEST("requestid", "requestids", "untaintrequestid"),
    TRACE("traceid", "traceids");

    private static final Pattern NON_LETTERS = Pattern.compile("[^a-z]");

    private final Pattern names;

    IdKind(String... names) {
        this.names = Pattern.compile(String.join("|", names));
    }

    /** Returns the kind that {@code name} denotes in any spelling, such as {@code Request ID}. */
    static @Nullable IdKind findByName(String name) {
        String letters = NON_LETTERS.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
        return Stream.of(values())
                .filter(kind -> kind.names.matcher(letters).matches())
                .findAny()
                .orElse(null);
    }
}
