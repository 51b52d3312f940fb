package dev.untaint.cli.incident;

import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code untaint repair resubmit}. The resubmission runs on the server, so this command may be interrupted. */
@Command(
        name = "resubmit",
        description = {
            "Runs the undone honest requests of resubmittable handlers again, once and in their original order.",
            "Repeating it runs the skipped requests that can run by then.",
            "Exits with status 3 if an honest request was skipped or failed, or an effect was listed or reopened.",
            "It does so too if an effect was repeated, and its worklist is incomplete, or after an accepted loss."
        })
final class ResubmitCommand implements Callable<Integer> {
    private static final int MAX_ROWS_PER_RESULT = 20;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    /** The statuses, reasons and kinds that leave no honest request's work undone. */
    private static final Set<String> SETTLED_NAMES = Set.of("completed", "marked", "parent_undone", "unchanged_effect");

    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions options;

    @Parameters(paramLabel = "ID")
    String id;

    @Option(names = "--rate", paramLabel = "N", description = "Requests per second and shard; 0 pauses. Default: 500.")
    @Nullable Integer rate;

    @Option(names = "--no-wait", description = "Returns once the resubmission has started.")
    boolean noWait;

    @Option(names = "--status", description = "Starts nothing, and prints the results so far.")
    boolean statusOnly;

    @Option(
            names = "--failed-ids",
            paramLabel = "FILE",
            description =
                    "Writes the ids of the new requests that failed and are not undone, for repair plan --ids-file.")
    @Nullable Path failedIdsFile;

    @Option(
            names = "--retry-failed",
            description = "For a repair of such a file: runs the failed requests that it marked, too.")
    boolean retryFailed;

    private final List<String> failedIds = new ArrayList<>();
    private final Set<String> laterRepairIds = new LinkedHashSet<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private final Table followUps = new Table("ORIGINAL", "NEW REQUEST", "SERVICE", "KEY", "RESULT");
    private final Set<String> incompleteWorklistIds = new HashSet<>();
    private long followUpCount;
    private Instant progressTime = Instant.MIN;

    @Override
    public Integer call() throws InterruptedException {
        if (failedIdsFile != null && !statusOnly && (noWait || (rate != null && rate == 0))) {
            throw new ParameterException(
                    command.commandLine(), "--failed-ids needs the results, so it excludes --no-wait and --rate 0");
        }
        String path = AdminClient.getResubmissionPath(id);
        try (AdminClient admin = options.createAdminClient()) {
            JsonNode status = statusOnly ? admin.get(path) : admin.post(path, createBody());
            boolean waits =
                    !statusOnly && !noWait && status.path("requests_per_second").asInt() > 0;
            if (waits) {
                status = admin.awaitResubmission(id, this::printProgress);
            }
            PrintWriter out = command.commandLine().getOut();
            Consumer<JsonNode> printLine = options.json ? options::printJson : _ -> {};
            printLine.accept(status);
            JsonNode warnings = status.path("warnings");
            warnings.forEach(warning -> options.printNote("warning: " + warning.asString()));
            if ((waits || statusOnly) && !status.path("state").asString().equals("not_started")) {
                admin.forEachLine(path + "/requests", printLine.andThen(this::countRow));
                admin.forEachLine(path + "/withheld", printLine.andThen(this::countRow));
                if (!warnings.isEmpty()) {
                    replaceCounts((ObjectNode) status);
                }
            }
            writeFailedIds();
            if (!options.json) {
                printSummary(out, status);
            }
            boolean hasReopened = status.path("state").asString().equals("done")
                    && counts.containsKey("withheld: unchanged_effect")
                    && reportReopenedEffects(admin);
            return followUpCount > 0
                            || hasReopened
                            || !warnings.isEmpty()
                            || !incompleteWorklistIds.isEmpty()
                            || countUnlistedRequests(status) > 0
                    ? ConnectionOptions.EXIT_FOLLOW_UP
                    : ExitCode.OK;
        }
    }

    /** Returns whether an effect is open again. One that is {@code undone_effect} here is on another worklist too. */
    private boolean reportReopenedEffects(AdminClient admin) throws InterruptedException {
        boolean hasReopened = reportOpenRows(
                admin, id, row -> row.hasNonNull("sign_off"), "Effects that were signed off and are open again");
        Set<String> sharedIds = findEffectIds(
                admin,
                new WorklistSearch(
                        id,
                        "status",
                        "undone_effect",
                        row -> row.path("repeated").asBoolean()));
        if (!sharedIds.isEmpty()) {
            for (JsonNode repair : admin.getList("/v1/repairs")) {
                String otherId = repair.path("id").asString();
                if (!otherId.equals(id) && repair.path("state").asString().equals("done")) {
                    hasReopened |= reportOpenRows(
                            admin,
                            otherId,
                            row -> sharedIds.contains(row.path("effect_id").asString()),
                            "Repeated effects that are open again on the worklist of repair " + otherId);
                }
            }
        }
        return hasReopened;
    }

    private boolean reportOpenRows(AdminClient admin, String repairId, Predicate<JsonNode> filter, String description)
            throws InterruptedException {
        int count = findEffectIds(admin, new WorklistSearch(repairId, "open", "true", filter))
                .size();
        if (count > 0) {
            options.printNote("%s: %,d. To list them: %s"
                    .formatted(description, count, options.formatCommand("repair worklist", repairId)));
        }
        return count > 0;
    }

    private Set<String> findEffectIds(AdminClient admin, WorklistSearch search) throws InterruptedException {
        WorklistSearch.Result result = search.findEffects(admin);
        if (!result.incompleteReasons().isEmpty() && incompleteWorklistIds.add(search.repairId())) {
            options.printNote("warning: an effect may be open again on an incomplete worklist: "
                    + String.join("; ", result.incompleteReasons()));
            options.printNote("To check it: " + options.formatCommand("repair worklist", search.repairId()));
        }
        return result.effectIds();
    }

    /** The counts of {@code status} were saved at {@code done}, and may include results that are lost since. */
    private void replaceCounts(ObjectNode status) {
        for (String name : List.of("completed", "failed", "skipped")) {
            status.put(
                    name,
                    counts.entrySet().stream()
                            .filter(entry -> entry.getKey().startsWith(name))
                            .mapToLong(Map.Entry::getValue)
                            .sum());
        }
    }

    private static long countUnlistedRequests(JsonNode status) {
        long listedCount = status.path("completed").asLong()
                + status.path("failed").asLong()
                + status.path("skipped").asLong();
        return status.path("state").asString().equals("done")
                ? status.path("undone_requests").asLong() - listedCount
                : 0;
    }

    private Map<String, Object> createBody() {
        return rate == null
                ? Map.of("retry_failed", retryFailed)
                : Map.of("retry_failed", retryFailed, "requests_per_second", rate);
    }

    private void writeFailedIds() {
        try {
            if (failedIdsFile != null) {
                Files.write(failedIdsFile, failedIds);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + failedIdsFile + ": " + e, e);
        }
    }

    /** Always returns false, so that polling goes on. */
    private boolean printProgress(JsonNode status) {
        if (Instant.now().isAfter(progressTime)) {
            progressTime = Instant.now().plus(PROGRESS_INTERVAL);
            command.commandLine().getErr().println(describeStatus(status));
        }
        return false;
    }

    private String describeStatus(JsonNode status) {
        String waitingFor = status.path("waiting_for")
                .valueStream()
                .limit(5)
                .map(JsonNode::asString)
                .collect(Collectors.joining(", "));
        return TerminalText.escape(
                "Resubmission of repair %s: %s, %,d completed, %,d failed and %,d skipped of %,d undone%s"
                        .formatted(
                                id,
                                status.path("state").asString(),
                                status.path("completed").asLong(),
                                status.path("failed").asLong(),
                                status.path("skipped").asLong(),
                                status.path("undone_requests").asLong(),
                                waitingFor.isEmpty() ? "" : "; waiting for " + waitingFor));
    }

    private void countRow(JsonNode row) {
        List<String> names = row.has("kind")
                ? List.of("withheld", row.path("kind").asString())
                : List.of(row.path("status").asString(), row.path("reason").asString(""));
        String result = names.stream().filter(name -> !name.isEmpty()).collect(Collectors.joining(": "));
        if (names.contains("failed") && row.hasNonNull("undone_by_repair")) {
            laterRepairIds.add(row.path("undone_by_repair").asString());
        } else if (names.contains("failed")) {
            failedIds.add(row.path("request_id").asString());
        }
        long count = counts.merge(result, 1L, Long::sum);
        boolean needsFollowUp = names.stream().noneMatch(SETTLED_NAMES::contains);
        followUpCount += needsFollowUp ? 1 : 0;
        if (needsFollowUp && count <= MAX_ROWS_PER_RESULT) {
            followUps.addRow(
                    row.path("original_request_id").asString(),
                    row.path("request_id").asString(""),
                    row.path("service").asString(""),
                    row.path("key").asString(""),
                    result);
        }
    }

    private void printSummary(PrintWriter out, JsonNode status) {
        out.println(describeStatus(status));
        if (!counts.isEmpty()) {
            Table table = new Table("RESULT", "COUNT");
            counts.forEach((result, count) -> table.addRow(result, "%,d".formatted(count)));
            out.println();
            table.print(out);
        }
        if (followUpCount > 0) {
            out.printf(
                    "%nTo follow up (%,d of %,d; --status --json lists every request):%n",
                    followUps.getRowCount(), followUpCount);
            followUps.print(out);
        }
        if (countUnlistedRequests(status) > 0) {
            out.printf(
                    "%n%,d undone requests have no result. Repeat this command without --status.%n",
                    countUnlistedRequests(status));
        }
        if (counts.containsKey("skipped: principal_contained") || counts.containsKey("skipped: dependency_pending")) {
            out.printf("%nRepeat this command once containments are lifted and delayed child requests have run.%n");
        }
        if (counts.containsKey("skipped: retry_pending")) {
            out.printf("%nA later repair names failed requests of this one. Resubmit it with --retry-failed, and then"
                    + " repeat this command.%n");
        }
        if (counts.containsKey("skipped: result_unknown")) {
            out.printf("%nA request with result_unknown may have run before an accepted loss. Check its steps in the"
                    + " other log groups, and its effects.%n");
        }
        if (!laterRepairIds.isEmpty()) {
            out.printf(
                    "%nLater repairs have undone failed requests. See their resubmissions: %s.%n",
                    TerminalText.escape(String.join(", ", laterRepairIds)));
        }
        if (!failedIds.isEmpty()) {
            out.printf("%nA failed request may have committed some steps. To undo them, see --failed-ids.%n");
        }
    }
}
