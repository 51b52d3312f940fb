package dev.untaint.cli;

import java.time.Clock;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time as people type it, and refuses one that could mean two instants, since it decides what is undone. */
final class TimeConverter implements ITypeConverter<Instant> {
    private static final Pattern RELATIVE =
            Pattern.compile("(\\d{1,9}) ?(s|secs?|seconds?|m|mins?|minutes?|h|hours?|d|days?) ago");
    private static final Pattern ABSOLUTE =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)(?:[Tt ](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?))? ?(\\S*)");

    /** An offset, UTC or a region. Abbreviations such as CST name several zones. */
    private static final Pattern UNAMBIGUOUS_ZONE = Pattern.compile("(?i)Z|UTC|GMT|(UTC|GMT)?[+-][\\d:]+|\\w+/\\S+");

    private final Clock clock;

    TimeConverter() {
        this(Clock.systemUTC());
    }

    TimeConverter(Clock clock) {
        this.clock = clock;
    }

    @Override
    public Instant convert(String text) {
        Matcher relative = RELATIVE.matcher(text.strip());
        if (relative.matches()) {
            return clock.instant().minus(Long.parseLong(relative.group(1)), parseUnit(relative.group(2)));
        }
        Matcher absolute = ABSOLUTE.matcher(text.strip());
        if (!absolute.matches()) {
            throw createError(text, "is not year-month-day, time and zone, as in '2027-01-07 10:00 UTC'");
        }
        String zone = absolute.group(3);
        if (!UNAMBIGUOUS_ZONE.matcher(zone).matches()) {
            throw createError(text, "is ambiguous: end it with a zone such as UTC, +01:00 or Europe/Paris");
        }
        try {
            String time = absolute.group(2) == null ? "00:00" : absolute.group(2);
            LocalDateTime local = LocalDateTime.parse(absolute.group(1) + "T" + time);
            List<ZoneOffset> offsets = ZoneId.of(zone.contains("/") ? zone : zone.toUpperCase(Locale.ROOT))
                    .getRules()
                    .getValidOffsets(local);
            if (offsets.size() != 1) {
                throw createError(text, "is ambiguous at a daylight saving change: give an offset such as +01:00");
            }
            return local.toInstant(offsets.getFirst());
        } catch (DateTimeException e) {
            throw createError(text, "is not a valid time: " + e.getMessage());
        }
    }

    private static ChronoUnit parseUnit(String unit) {
        return switch (unit.charAt(0)) {
            case 's' -> ChronoUnit.SECONDS;
            case 'm' -> ChronoUnit.MINUTES;
            case 'h' -> ChronoUnit.HOURS;
            default -> ChronoUnit.DAYS;
        };
    }

    private static TypeConversionException createError(String text, String problem) {
        return new TypeConversionException("'" + text + "' " + problem);
    }
}
