package dev.untaint.cli.incident;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The options that choose categories of the worklist. */
final class EffectFilter {
    @Option(names = "--service", paramLabel = "NAME", description = "The service that emitted the effects.")
    @Nullable String service;

    @Option(names = "--type", paramLabel = "NAME", description = "The type of the effects.")
    @Nullable String type;

    @Option(names = "--status", paramLabel = "STATUS", description = "Such as irreversible or unknown.")
    @Nullable String status;

    /** Returns the chosen categories of a worklist's summary. */
    List<JsonNode> selectCategories(JsonNode summary) {
        return summary.path("categories")
                .valueStream()
                .filter(category -> matches(service, category.path("service"))
                        && matches(type, category.path("type"))
                        && matches(status, category.path("status")))
                .toList();
    }

    /** Returns the options with which a sign-off fails if a chosen effect has since been added or changed. */
    String formatReviewOptions(JsonNode summary) {
        return "--reviewed " + countEffects(summary, "total") + " --reviewed-open " + countEffects(summary, "open")
                + " --reviewed-digest " + countEffects(summary, "digest");
    }

    /** {@code member} is {@code total}, {@code open} or {@code digest}. */
    long countEffects(JsonNode summary, String member) {
        return selectCategories(summary).stream()
                .mapToLong(category -> category.path(member).asLong())
                .sum();
    }

    private static boolean matches(@Nullable String expected, JsonNode member) {
        return expected == null || expected.equals(member.asString());
    }
}
