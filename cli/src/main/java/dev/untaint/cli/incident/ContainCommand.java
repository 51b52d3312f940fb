package dev.untaint.cli.incident;

import dev.untaint.cli.selector.VerbatimValue;
import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import dev.untaint.client.AdminClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code untaint contain}: contains a principal, lifts its containment, or lists the containments. */
@Command(
        name = "contain",
        description = {
            "Refuses a principal's commands, and holds its child requests and the effects that it has tainted.",
            "Returns once that is in force. Without --principal it lists the containments."
        })
public final class ContainCommand implements Callable<Integer> {
    private static final String PATH = "/v1/containments";

    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions options;

    @Option(
            names = "--principal",
            preprocessor = VerbatimValue.class,
            paramLabel = "NAME",
            description = "The caller to contain.")
    @Nullable String principal;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Its earlier requests taint nothing. Default: all retained history.")
    @Nullable String from;

    @Option(names = "--lift", description = "Ends the containment, and releases what it holds.")
    boolean lift;

    @Option(names = "--allow-unknown", description = "Confirms a principal that has sent no command.")
    boolean allowUnknown;

    @Option(
            names = "--allow-narrowing",
            description = "Confirms a later --from for a contained principal, which releases what was tainted earlier.")
    boolean allowNarrowing;

    @Option(
            names = "--allow-forged-bookings",
            description =
                    "Confirms a lift although a reconciler has booked a payload that a later repair has corrected.")
    boolean allowForgedBookings;

    @Option(
            names = "--max-held",
            paramLabel = "N",
            description = "Refuses to lift or narrow if more than N effects and child requests may be held.")
    @Nullable Long maxHeld;

    @Option(names = "--timeout-seconds", paramLabel = "N", description = "How long to wait for shards. Default: 30.")
    int timeoutSeconds = 30;

    @Override
    public Integer call() throws InterruptedException {
        if (principal == null ? lift || from != null : lift && from != null) {
            throw new ParameterException(
                    command.commandLine(), "give --principal with at most one of --from and --lift");
        }
        if (maxHeld != null && !lift && !allowNarrowing) {
            throw new ParameterException(command.commandLine(), "--max-held needs --lift or --allow-narrowing");
        }
        try (AdminClient admin = options.createAdminClient()) {
            if (principal == null) {
                printStatus(admin.get(PATH));
                return ExitCode.OK;
            }
            return changeContainment(admin, principal);
        }
    }

    private int changeContainment(AdminClient admin, String name) throws InterruptedException {
        PrintWriter err = command.commandLine().getErr();
        if (lift
                && admin.get(PATH)
                        .path("containments")
                        .valueStream()
                        .noneMatch(entry -> entry.path("principal").asString().equals(name))) {
            err.println(TerminalText.escape("untaint: " + name + " is not contained"));
            return ExitCode.SOFTWARE;
        }
        Map<String, Object> body = new HashMap<>(Map.of("principal", name));
        if (from != null) {
            body.put("from", String.valueOf(admin.parseTimeRange(from, null).from()));
        }
        if (maxHeld != null) {
            body.put("max_held", maxHeld);
        }
        if (!lift) {
            body.put("allow_unknown", allowUnknown);
            body.put("allow_narrowing", allowNarrowing);
        } else if (allowForgedBookings) {
            body.put("allow_forged_bookings", true);
        }
        Instant start = Instant.now();
        admin.post(lift ? PATH + "/lift" : PATH, body);
        Instant deadline = Instant.now().plusSeconds(timeoutSeconds);
        JsonNode status = admin.pollUntil(
                PATH,
                polled -> polled.path("in_force").asBoolean() || Instant.now().isAfter(deadline));
        boolean inForce = status.path("in_force").asBoolean();
        if (inForce) {
            err.println(TerminalText.escape("%s %s on every shard after %,d ms."
                    .formatted(
                            name,
                            lift ? "is released" : "is contained",
                            Duration.between(start, Instant.now()).toMillis())));
        } else {
            err.println("untaint: the change is durable, but not yet in force on every shard");
        }
        printStatus(status);
        return inForce ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void printStatus(JsonNode status) {
        PrintWriter out = command.commandLine().getOut();
        if (options.json) {
            options.printJson(status);
            return;
        }
        Table table = new Table("PRINCIPAL", "SINCE", "TAINTED REQUESTS");
        for (JsonNode entry : status.path("containments")) {
            boolean traced = entry.path("problem").isNull();
            table.addRow(
                    entry.path("principal").asString(),
                    entry.path("created_at").asString(),
                    entry.path("tainted_requests").isNumber()
                            ? "%,d".formatted(entry.path("tainted_requests").asLong())
                            : traced ? "tracing" : "unknown");
        }
        if (table.getRowCount() == 0) {
            out.println("No principal is contained.");
        } else {
            table.print(out);
            String bound = status.path("uncounted").isEmpty() ? "" : "at least ";
            out.printf(
                    "Held effects: %s%,d%n", bound, status.path("held_effects").asLong());
            out.printf(
                    "Held child requests: %s%,d%n",
                    bound, status.path("held_children").asLong());
        }
        status.path("warnings").forEach(warning -> out.println(TerminalText.escape("Warning: " + warning.asString())));
        if (!status.path("in_force").asBoolean()) {
            out.println(TerminalText.escape("Waiting for: "
                    + status.path("waiting_for")
                            .valueStream()
                            .map(JsonNode::asString)
                            .collect(Collectors.joining(", "))));
        }
    }
}
