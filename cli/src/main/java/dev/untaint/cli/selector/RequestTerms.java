package dev.untaint.cli.selector;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that both a search and a selector have. */
public final class RequestTerms {
    @Option(names = "--principal", preprocessor = VerbatimValue.class, paramLabel = "NAME", description = "The caller.")
    public @Nullable String principal;

    @Mixin
    public TimeOptions times;

    @Option(names = "--service", paramLabel = "NAME", description = "The service of the root call.")
    public @Nullable String service;

    @Option(names = "--handler", paramLabel = "NAME", description = "The handler of the root call.")
    public @Nullable String handler;
}
