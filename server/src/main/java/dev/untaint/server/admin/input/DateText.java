package dev.untaint.server.admin.input;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses a date in every order that people write it, and accepts it if all readings agree. */
final class DateText {
    /** The separators are spaces by then. A weekday must agree with the date. */
    private static final List<DateTimeFormatter> FORMATS = Stream.of(
                    "uuuu M d", "uuuu MMM d", "d M uuuu", "M d uuuu", "d [MMMM][MMM] uuuu", "[MMMM][MMM] d uuuu")
            .map(pattern -> new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern("[EEEE ][EEE ]" + pattern)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT))
            .toList();

    private DateText() {}

    static LocalDate parse(String text, LocalDate today) {
        if (text.equalsIgnoreCase("today")) {
            return today;
        }
        if (text.equalsIgnoreCase("yesterday")) {
            return today.minusDays(1);
        }
        String words = text.replaceAll("(?i)(?<=\\d)(st|nd|rd|th)\\b", "")
                .replaceAll("[-/., ]+", " ")
                .strip();
        List<LocalDate> readings = FORMATS.stream()
                .flatMap(format -> tryParse(words, format).stream())
                .distinct()
                .toList();
        if (readings.size() > 1) {
            throw new DateTimeException("the date is ambiguous: write " + readings.get(0) + " or " + readings.get(1));
        }
        if (readings.isEmpty()) {
            throw new DateTimeException("expected a valid date with a four-digit year, such as 2027-01-07");
        }
        return readings.getFirst();
    }

    private static Optional<LocalDate> tryParse(String words, DateTimeFormatter format) {
        try {
            return Optional.of(LocalDate.parse(words, format));
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }
}
