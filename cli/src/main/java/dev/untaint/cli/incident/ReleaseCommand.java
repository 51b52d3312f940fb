package dev.untaint.cli.incident;

import dev.untaint.client.AdminClient;
import dev.untaint.client.Query;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code untaint repair release}. */
@Command(name = "release", description = "Executes held effects of the worklist, and signs them off.")
final class ReleaseCommand implements Callable<Integer> {
    private static final int IDS_PER_CALL = 1_000;

    @Mixin
    ConnectionOptions options;

    @Option(names = "--effect-id", paramLabel = "ID", split = ",", description = "Single effects. Repeatable.")
    @Nullable List<String> effectIds;

    @Option(names = "--service", paramLabel = "NAME", description = "The open held effects of this service.")
    @Nullable String service;

    @Option(names = "--type", paramLabel = "NAME", description = "The open held effects of this type.")
    @Nullable String type;

    @Option(
            names = "--reviewed",
            paramLabel = "N",
            description = "The number of open effects that --service and --type choose. Required with them.")
    @Nullable Integer reviewedCount;

    @Option(names = "--note", required = true, paramLabel = "TEXT", description = "Why they are released.")
    String note = "";

    @Parameters(paramLabel = "ID")
    String id = "";

    @Override
    public Integer call() throws InterruptedException {
        if ((effectIds != null) == (service != null || type != null)) {
            throw new IllegalArgumentException("give either --effect-id, or --service and --type");
        }
        try (AdminClient admin = options.createAdminClient()) {
            // Waits for a worklist that is being computed, however long that takes.
            admin.getWorklistSummary(id);
            List<String> selectedIds = effectIds != null ? effectIds : listOpenIds(admin);
            if (effectIds == null && !Integer.valueOf(selectedIds.size()).equals(reviewedCount)) {
                return options.fail(("nothing is released: %1$d such effects are held."
                                + " Review them with `%2$s`, and confirm with --reviewed %1$d")
                        .formatted(
                                selectedIds.size(), options.formatCommand("repair worklist", "--status held " + id)));
            }
            ObjectNode result = JsonMapper.shared().createObjectNode();
            result.putArray("released");
            result.putArray("not_held");
            for (List<String> batch : selectedIds.stream()
                    .gather(Gatherers.windowFixed(IDS_PER_CALL))
                    .toList()) {
                admin.releaseEffects(id, batch, note)
                        .forEachEntry((name, ids) -> ids.forEach(result.withArrayProperty(name)::add));
            }
            return printResult(result);
        }
    }

    private List<String> listOpenIds(AdminClient admin) throws InterruptedException {
        Query query = new Query(AdminClient.getRepairPath(id) + "/worklist")
                .add("service", service)
                .add("type", type)
                .add("status", "held")
                .add("open", true);
        return admin.getList(query.toString()).stream()
                .map(row -> row.path("effect_id").asString())
                .toList();
    }

    private int printResult(JsonNode result) {
        if (options.json) {
            options.printJson(result);
        } else {
            options.getOut()
                    .printf("Released effects: %,d%n", result.path("released").size());
        }
        JsonNode notHeld = result.path("not_held");
        return notHeld.isEmpty()
                ? ExitCode.OK
                : options.fail("not released, because a later repair has cancelled or paired them: " + notHeld);
    }
}
