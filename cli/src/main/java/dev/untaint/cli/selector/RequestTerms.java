package dev.untaint.cli.selector;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that both a search and a selector have. */
public final class RequestTerms {
    @Option(names = "--principal", paramLabel = "NAME", description = "The caller.")
    public @Nullable String principal;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Such as 2027-01-07T10:00:00Z, '7 Jan 2027 10:00 Europe/Paris' or '5h ago'.")
    public @Nullable Instant from;

    @Option(names = "--to", paramLabel = "TIME", converter = TimeConverter.End.class, description = "Default: now.")
    public @Nullable Instant to;

    @Option(names = "--service", paramLabel = "NAME", description = "The service of the root call.")
    public @Nullable String service;

    @Option(names = "--handler", paramLabel = "NAME", description = "The handler of the root call.")
    public @Nullable String handler;
}
