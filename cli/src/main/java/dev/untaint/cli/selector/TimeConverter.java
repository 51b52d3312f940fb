package dev.untaint.cli.selector;

import dev.untaint.cli.terminal.TerminalText;
import java.time.Clock;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time as people type it, and refuses one that could mean two instants, since it decides what is undone. */
public class TimeConverter implements ITypeConverter<Instant> {
    private static final Pattern RELATIVE =
            Pattern.compile("(?i)(\\d{1,6}) ?(s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?|w|weeks?) ago");
    private static final Pattern EPOCH = Pattern.compile("1\\d{9}(\\d{3})?");

    /** An offset, UTC or a region. Abbreviations such as CST name several zones. */
    private static final String ZONE = "Z|UTC|GMT|(?:UTC|GMT)?[+-]\\d\\d?(?::?\\d\\d)?|[A-Z]{3,}/[A-Z][\\w/+-]*";

    private static final String CLOCK_TIME = "(?<hour>\\d\\d?)"
            + "(?::(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?|(?= ?[AP]\\.?M\\b))"
            + " ?(?:(?<half>[AP])\\.?M\\b\\.?)?";

    /** Without a time, the zone must follow a space, or the end of 2027-01-07 would be the offset -07. */
    private static final Pattern ABSOLUTE = Pattern.compile(
            "(?i)(?<date>.+?)(?:(?:(?<=\\d)T|(?<=\\d{4}):|,? (?:at )?)" + CLOCK_TIME + " ?| )(?<zone>" + ZONE + ")");

    /** Parses the end of a range, where a date alone could mean the start or the end of that day. */
    static final class End extends TimeConverter {
        @Override
        LocalTime getDefaultTime(String text) {
            throw createError(text, "is ambiguous as the end of a range: add a time of day, such as 23:59:59");
        }
    }

    private final Clock clock;

    TimeConverter() {
        this(Clock.systemUTC());
    }

    TimeConverter(Clock clock) {
        this.clock = clock;
    }

    @Override
    public Instant convert(String text) {
        String normalized = text.replaceAll("[\\h\\s]+", " ").strip();
        Matcher relative = RELATIVE.matcher(normalized);
        if (relative.matches()) {
            return clock.instant()
                    .minus(parseUnit(relative.group(2)).getDuration().multipliedBy(Long.parseLong(relative.group(1))));
        }
        if (normalized.equalsIgnoreCase("now")) {
            return clock.instant();
        }
        Matcher epoch = EPOCH.matcher(normalized);
        if (epoch.matches()) {
            return Instant.ofEpochMilli(Long.parseLong(normalized) * (epoch.group(1) == null ? 1_000 : 1));
        }
        Matcher absolute = ABSOLUTE.matcher(normalized);
        if (!absolute.matches()) {
            throw createError(
                    text,
                    "is ambiguous or not a time: write the date, the time and a zone such as"
                            + " UTC, +01:00 or Europe/Paris, as in '2027-01-07 10:00 UTC'");
        }
        try {
            return parseAbsolute(text, absolute);
        } catch (DateTimeException e) {
            throw createError(text, "cannot be used: " + e.getMessage());
        }
    }

    LocalTime getDefaultTime(String text) {
        return LocalTime.MIDNIGHT;
    }

    private Instant parseAbsolute(String text, Matcher parts) {
        String zoneName = parts.group("zone");
        ZoneId zone = ZoneId.of(zoneName.contains("/") ? zoneName : zoneName.toUpperCase(Locale.ROOT));
        LocalDate date = DateText.parse(parts.group("date"), LocalDate.now(clock.withZone(zone)));
        LocalDateTime local = date.atTime(parts.group("hour") == null ? getDefaultTime(text) : parseTimeOfDay(parts));
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw createError(text, "is ambiguous at a daylight saving change: give an offset such as +01:00");
        }
        return local.toInstant(offsets.getFirst());
    }

    private static LocalTime parseTimeOfDay(Matcher parts) {
        int hour = Integer.parseInt(parts.group("hour"));
        String half = parts.group("half");
        if (half != null) {
            hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12 + (half.equalsIgnoreCase("P") ? 12 : 0);
        }
        return LocalTime.of(
                hour,
                Integer.parseInt(getDigits(parts, "minute")),
                Integer.parseInt(getDigits(parts, "second")),
                Integer.parseInt((getDigits(parts, "fraction") + "00000000").substring(0, 9)));
    }

    private static String getDigits(Matcher parts, String group) {
        return Objects.requireNonNullElse(parts.group(group), "0");
    }

    private static ChronoUnit parseUnit(String unit) {
        return switch (Character.toLowerCase(unit.charAt(0))) {
            case 's' -> ChronoUnit.SECONDS;
            case 'm' -> ChronoUnit.MINUTES;
            case 'h' -> ChronoUnit.HOURS;
            case 'd' -> ChronoUnit.DAYS;
            default -> ChronoUnit.WEEKS;
        };
    }

    private static TypeConversionException createError(String text, String problem) {
        return new TypeConversionException("'" + TerminalText.escape(text) + "' " + problem);
    }
}
