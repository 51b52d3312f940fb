package dev.untaint.cli;

import static dev.untaint.api.HandlerOption.PUBLIC;
import static dev.untaint.api.HandlerOption.RESUBMITTABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.ApiException;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import dev.untaint.launcher.ClusterDirectory;
import dev.untaint.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One incident through every mode of a repair. Mallory forges the rate and takes order number 1. */
@Timeout(300)
class ReplayCommandTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final QueryRef<Void, Long> GET_RATE = QueryRef.of("shop", "get_rate", Long.class);
    private static final CommandRef<Long, Long> ORDER = CommandRef.of("shop", "order", Long.class, Long.class);
    private static final CommandRef<Long, Void> SETTLE = CommandRef.of("ledger", "settle", Long.class);
    private static final CommandRef<Long, Void> CHECK = CommandRef.of("ledger", "check", Long.class);
    private static final CommandRef<Long, Void> GRANT = CommandRef.of("ledger", "grant", Long.class);
    private static final QueryRef<Void, Long> GET_BALANCE = QueryRef.of("ledger", "get_balance", Long.class);
    private static final Field<Long> RATE = Field.int64("rate");
    private static final Field<Long> NUMBER = Field.int64("order_number");
    private static final Field<Long> BALANCE = Field.int64("balance");

    @TempDir
    Path directory;

    @Test
    void showsThePlansAndThenReplaysRevertsRemovesAndResubmits() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createShop(), createLedger())) {
            cluster.call("ada", SET_RATE, "ada", 80L);
            cluster.call("ada", GET_BALANCE, "ada", null);
            cluster.call("mallory", SET_RATE, "ada", 99L);
            for (String principal : List.of("mallory", "bob", "carol")) {
                cluster.call(principal, ORDER, "ada", 1L);
            }
            cluster.call("bob", SETTLE, "ada", 100L);
            cluster.call("bob", CHECK, "ada", 0L);
            cluster.call("clerk", GRANT, "ada", 1_000L);
            assertThat(cluster.call("visitor", GET_BALANCE, "ada", null)).isEqualTo(1_089);

            verifyRemovalPlan();
            verifyReplayPlan(cluster.getAdminClient());
            verifyPinnedPlan();
            verifyRefusals(cluster);

            assertThat(runRepair("apply", 2, "--max-reruns", 3).requireFailure())
                    .contains("reruns 4 requests, and at most 3 were approved");
            assertThat(runRepair("preview", 2).err()).contains("--reviewed 3 --reviewed-reruns 4 2");
            runRepair("apply", 2).requireSuccess();
            assertThat(cluster.call("ada", GET_BALANCE, "ada", null)).isEqualTo(80);
            verifyReplayLists(cluster.getAdminClient());
            assertThat(run("find", "key", "ledger", "ada").requireSuccess())
                    .containsPattern("add \"balance\" \\+99 .*\n *since repair 2 instead:\n *add \"balance\" \\+80\n")
                    .containsPattern("grant .* undone by repair 2");

            assertThat(runRepair("revert", 2, "--plan-only").requireSuccess()).containsPattern("revert of repair 2");
            assertThat(cluster.call("ada", GET_BALANCE, "ada", null)).isEqualTo(80);
            assertThat(runRepair(
                                    "explain",
                                    4,
                                    "--request",
                                    readRows(cluster.getAdminClient(), "replayed?handler=settle", "request_id")
                                            .getFirst())
                            .requireSuccess())
                    .containsSubsequence("reads 99 instead of 80", "mallory", "is restored");
            runRepair("apply", 4).requireSuccess();
            assertThat(cluster.call("ada", GET_BALANCE, "ada", null)).isEqualTo(1_089);
            assertThat(run("find", "key", "ledger", "ada").requireSuccess()).doesNotContain("undone", "instead");
            assertThat(runRepair("export", 4, "requests").requireSuccess()).isEmpty();

            assertThat(runRepair("plan", "--principal", "mallory").requireSuccess())
                    .contains("Honest requests: 5 lost");
            runRepair("apply", 5).requireSuccess();
            assertThat(cluster.call("ada", GET_BALANCE, "ada", null)).isZero();
            assertThat(runRepair("explain", 5, "--field", "ledger", "ada", "balance")
                            .requireSuccess())
                    .contains("reads 80 instead of 99", "is marked");
            CommandResult resubmission = runRepair("resubmit", 5);
            assertThat(resubmission.exitStatus()).isEqualTo(3);
            assertThat(resubmission.err()).contains("Honest requests that could not run again: 1");
            assertThat(cluster.call("ada", GET_BALANCE, "ada", null)).isEqualTo(80);
            assertThat(cluster.call("dave", ORDER, "ada", 1L)).isEqualTo(3);
            assertThat(run("audit").requireSuccess())
                    .containsPattern("repair.revert +repair 4")
                    .containsPattern("repair.resubmit +repair 6");

            runRepair("plan", "--principal", "mallory", "--handler", "set_rate").requireSuccess();
            runRepair("apply", 7).requireSuccess();
            runRepair("revert", 5);
            assertThat(cluster.call("ada", GET_BALANCE, "ada", null)).isEqualTo(80);
            assertThat(cluster.call("dave", ORDER, "ada", 1L)).isEqualTo(5);
        }
    }

    private void verifyRemovalPlan() {
        assertThat(runRepair("plan", "--principal", "mallory").requireSuccess())
                .containsSubsequence(
                        "Honest requests: 5 lost", "A replay would keep up to 4 of them", "Changed fields by");
    }

    private void verifyReplayPlan(AdminClient admin) throws InterruptedException, IOException {
        assertThat(runRepair("plan", "--principal", "mallory", "--replay").requireSuccess())
                .contains("Honest requests: 4 kept, 3 of them corrected; 1 lost", "4 (2 with another response)");
        verifyReplayLists(admin);
    }

    private void verifyReplayLists(AdminClient admin) throws InterruptedException, IOException {
        assertThat(readRows(admin, "changes", "field", "before", "after"))
                .containsExactlyInAnyOrder("rate 99 80", "order_number 3 2", "balance 1089 80");
        assertThat(readRows(admin, "requests", "principal", "marked"))
                .containsExactlyInAnyOrder("mallory true", "mallory true", "clerk false");
        assertThat(readRows(admin, "replayed", "handler", "response_changed"))
                .containsExactlyInAnyOrder("order true", "order true", "settle false", "check false");
        assertThat(readRows(admin, "responses", "principal", "output_before", "output_after"))
                .containsExactlyInAnyOrder("bob 2 1", "carol 3 2");
        assertThat(readRows(admin, "exposed", "principal")).containsExactly("visitor");
        Path file = directory.resolve("stopped.csv");
        runRepair("export", 2, "stopped", "--output", file).requireSuccess();
        assertThat(Files.readAllLines(file))
                .hasSize(2)
                .last()
                .asString()
                .contains("clerk")
                .endsWith("\"grant\",\"not_resubmittable\",\"1\"");
        assertThat(runRepair("explain", 2, "--field", "ledger", "ada", "balance")
                        .requireSuccess())
                .containsSubsequence(
                        "ledger/settle", "is replayed", "reads 80 instead of 99 from \"rate\"", "mallory", "is marked");
        assertThat(runRepair(
                                "explain",
                                2,
                                "--request",
                                readRows(admin, "stopped", "request_id").getFirst())
                        .requireSuccess())
                .containsSubsequence("is stopped in pass 1: not_resubmittable", "reads 80 instead of 99", "is marked");
    }

    private void verifyPinnedPlan() {
        assertThat(runRepair(
                                "plan",
                                "--principal",
                                "mallory",
                                "--replay",
                                "--pin",
                                "shop/order_number",
                                "--pin",
                                "shop/ordernumber")
                        .requireSuccess())
                .containsOnlyOnce("no removed request writes the pinned field")
                .contains("the pinned field \"shop/ordernumber\"")
                .contains(
                        "Honest requests: 2 kept, 1 of them corrected; 1 lost",
                        "Responses that would have differed: none")
                .containsPattern("true +shop +ada +order_number +absent +1");
        runRepair("cancel", 3).requireSuccess();
    }

    private void verifyRefusals(TestCluster cluster) throws InterruptedException, IOException {
        assertThat(runRepair("plan", "--principal", "mallory", "--pin", "rate").requireFailure())
                .contains("SERVICE/FIELD");
        assertThat(runRepair("plan", "--principal", "mallory", "--pin", "shop/rate, ledger/balance")
                        .requireFailure())
                .contains("names several fields");
        assertThat(runRepair("plan", "--principal", "mallory", "--pin", "shops/rate")
                        .requireFailure())
                .contains("service shops does not exist");
        assertThat(runRepair("revert", 2).requireFailure()).contains("has not committed");
        assertThat(runRepair("resubmit", 987_654).requireFailure()).contains("does not exist");
        assertThatThrownBy(() -> cluster.getAdminClient()
                        .post("/v1/repairs", Map.of("selector", Selector.ofPrincipal("mallory"), "mode", "revert")))
                .hasMessageContaining("mode must be remove or replay");
        String token = run("token", "create", "vera", "--role", "viewer")
                .requireSuccess()
                .strip();
        try (AdminClient viewer = new AdminClient(cluster.getClusterFile(), token)) {
            assertThat(readRows(viewer, "stopped", "reason")).containsExactly("not_resubmittable");
            viewer.get("/v1/key-history?service=ledger&key=ada&limit=1");
            assertThat(viewer.getList("/v1/audit?actor=vera").toString())
                    .contains("key-history?service=ledger&key=ada");
            assertThatExceptionOfType(ApiException.class)
                    .isThrownBy(() -> viewer.createRepair(RepairRequest.revert("2"), true))
                    .returns(403, ApiException::getStatus);
        }
        Path tokenFile = Files.writeString(directory.resolve("viewer.token"), token);
        assertThat(run("cluster", "add-shard", "shop", "--token-file", tokenFile)
                        .requireFailure())
                .contains("vera is a viewer");
        assertThat(ClusterDirectory.open(directory).readClusterFile().nodes())
                .hasSameSizeAs(cluster.getClusterFile().nodes());
        assertThat(run("cluster", "drain", "shop-0", "--remove").requireFailure())
                .contains("omit --remove");
    }

    /** Returns some members of each row of a list of repair 2. */
    private static List<String> readRows(AdminClient admin, String list, String... members)
            throws InterruptedException {
        return admin.getList("/v1/repairs/2/" + list).stream()
                .map(row -> Stream.of(members)
                        .map(member -> row.path(member).asString())
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private static Service createShop() {
        return Service.named("shop")
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), PUBLIC, RESUBMITTABLE)
                .query(GET_RATE, context -> context.getOrDefault(RATE, 0L))
                .command(
                        ORDER,
                        (context, _) -> {
                            long number = context.getOrDefault(NUMBER, 0L) + 1;
                            context.set(NUMBER, number);
                            return number;
                        },
                        PUBLIC,
                        RESUBMITTABLE)
                .build();
    }

    private static Service createLedger() {
        return Service.named("ledger")
                .voidCommand(SETTLE, ReplayCommandTest::creditAtRate, PUBLIC, RESUBMITTABLE)
                .voidCommand(CHECK, (context, _) -> context.call(GET_RATE, context.key()), PUBLIC, RESUBMITTABLE)
                .voidCommand(GRANT, ReplayCommandTest::creditAtRate, PUBLIC)
                .query(GET_BALANCE, context -> context.getOrDefault(BALANCE, 0L), PUBLIC)
                .build();
    }

    private static void creditAtRate(CommandContext context, long cents) {
        context.add(BALANCE, cents * context.call(GET_RATE, context.key()) / 100);
    }

    private CommandResult runRepair(Object... arguments) {
        return run(Stream.concat(Stream.of("repair"), Stream.of(arguments)).toArray());
    }

    private CommandResult run(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--dir", directory))
                .toArray());
    }
}
