package dev.untaint.cli.incident;

import dev.untaint.cli.selector.SelectorOptions;
import dev.untaint.client.AdminClient;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code untaint repair sign-off}. */
@Command(name = "sign-off", description = "Records that effects on the worklist are dealt with.")
final class SignOffCommand implements Callable<Integer> {
    private record Request(
            String note,
            @Nullable List<String> effectIds,
            @Nullable String service,
            @Nullable String type,
            @Nullable String status,
            boolean all,
            @Nullable Long reviewedTotal,
            @Nullable Long reviewedOpen,
            @Nullable Long reviewedDigest,
            @Nullable Boolean executed) {}

    /** What the receiver says of the chosen effects whose outcome is unknown. */
    static final class OutcomeOptions {
        @Option(names = "--executed", description = "The receiver has executed those whose outcome is unknown.")
        boolean executed;

        @Option(
                names = "--not-executed",
                description = "It has not. They are cancelled, their bookings are reversed, and their emits are held.")
        boolean notExecuted;
    }

    @ArgGroup
    @Nullable OutcomeOptions outcome;

    @Mixin
    ConnectionOptions options;

    @Mixin
    EffectFilter filter;

    @Option(
            names = "--effect-id",
            paramLabel = "ID",
            split = SelectorOptions.ID_SEPARATOR,
            splitSynopsisLabel = ",",
            description = "Single effects or held child requests. Repeatable.")
    @Nullable List<String> effectIds;

    @Option(names = "--all", description = "The whole worklist.")
    boolean all;

    @Option(
            names = "--reviewed",
            paramLabel = "N",
            description = "The total of the chosen rows that `repair worklist` showed.")
    @Nullable Long reviewedTotal;

    @Option(names = "--reviewed-open", paramLabel = "N", description = "How many of them were open.")
    @Nullable Long reviewedOpen;

    @Option(
            names = "--reviewed-digest",
            paramLabel = "N",
            description = "The digest that `repair worklist` showed; for --effect-id, the sum of the rows' digests."
                    + " Without it, only rows that never changed are signed off.")
    @Nullable Long reviewedDigest;

    @Option(names = "--note", required = true, paramLabel = "TEXT", description = "What was done about them.")
    String note = "";

    @Parameters(paramLabel = "ID")
    String id = "";

    @Override
    public Integer call() throws InterruptedException {
        try (AdminClient admin = options.createAdminClient()) {
            // Waits for a worklist that is being computed, however long that takes.
            JsonNode current = admin.getWorklistSummary(id);
            boolean byCategory = all || filter.service != null || filter.type != null || filter.status != null;
            if (byCategory
                    && reviewedTotal == null
                    && reviewedDigest == null
                    && filter.selectCategories(current).stream()
                            .anyMatch(category -> category.path("can_grow").asBoolean())) {
                return options.fail(
                        ("nothing is signed off: rows can join these categories after the repair, and now total %1$d."
                                        + " Review them with `%2$s`, and confirm with %3$s")
                                .formatted(
                                        filter.countEffects(current, "total"),
                                        options.formatCommand("repair worklist", id),
                                        filter.formatReviewOptions(current)));
            }
            JsonNode summary = admin.post(
                    AdminClient.getRepairPath(id) + "/worklist/sign-offs",
                    new Request(
                            note,
                            effectIds,
                            filter.service,
                            filter.type,
                            filter.status,
                            all,
                            reviewedTotal,
                            reviewedOpen,
                            reviewedDigest,
                            outcome == null ? null : outcome.executed && !outcome.notExecuted));
            if (options.json) {
                options.printJson(summary);
            } else {
                options.getOut()
                        .printf(
                                "Effects that got the note: %,d%n",
                                summary.path("signed").asLong());
                WorklistCommand.printSummary(options.getOut(), summary);
            }
        }
        return ExitCode.OK;
    }
}
