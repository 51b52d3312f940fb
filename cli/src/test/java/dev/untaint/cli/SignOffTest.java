package dev.untaint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.CallResponse;
import dev.untaint.client.RepairRequest;
import dev.untaint.client.Selector;
import dev.untaint.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Sign-offs of a worklist with two categories. */
@Timeout(300)
class SignOffTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final CommandRef<Long, Void> SETTLE = CommandRef.of("shop", "settle", Long.class);
    private static final Field<Long> RATE = Field.int64("rate");
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final String PATH = "/v1/repairs/1/worklist";

    private final CountDownLatch executed = new CountDownLatch(1);

    @TempDir
    Path directory;

    @Test
    void coversExactlyTheReviewedEffectsAndKeepsEveryNote() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", SET_RATE, "shop", 90L);
            for (long price = 1; price <= 6; price++) {
                cluster.call("buyer", SETTLE, "shop", price);
                cluster.call("attacker", SETTLE, "shop", 100 + price);
            }
            cluster.awaitQuiescence();
            cluster.repair(RepairRequest.replay(Selector.ofPrincipal("attacker")));

            assertThat(run("worklist", "--status", "changed").err()).contains("--reviewed 6");
            assertThat(signOffChanged("first", "--reviewed", 2).requireFailure())
                    .contains("now has 6 such effects");
            for (JsonNode effect : admin.getList(PATH + "?status=changed").subList(0, 3)) {
                run("sign-off", "--effect-id", effect.path("effect_id").asString(), "--note", "first")
                        .requireSuccess();
            }
            assertThat(listNotes(admin, "changed")).containsExactly("first", "first", "first", "", "", "");

            for (String note : List.of("second", "second", "third", "third")) {
                signOffChanged(note, "--reviewed", 6).requireSuccess();
            }
            assertThat(listNotes(admin, "changed"))
                    .containsExactly(
                            "first third",
                            "first third",
                            "first third",
                            "second third",
                            "second third",
                            "second third");

            String effectId = admin.getList(PATH + "?status=irreversible")
                    .getFirst()
                    .path("effect_id")
                    .asString();
            for (String note : List.of("recalled", "refunded", "refunded")) {
                run("sign-off", "--effect-id", effectId, "--note", note).requireSuccess();
            }
            run("sign-off", "--status", "irreversible", "--note", "lost").requireSuccess();
            assertThat(listNotes(admin, "irreversible"))
                    .containsExactly("recalled refunded", "lost", "lost", "lost", "lost", "lost");
            assertThat(run("worklist", "--all").requireSuccess()).containsPattern(effectId + ".* refunded");
        }
    }

    @Test
    void requiresTheReviewedCountOfACategoryThatGrewAfterTheRepair() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.call("attacker", SET_RATE, "slow", 90L);
            Future<?> aborted = executor.submit(() -> settleSlowly(cluster));
            executed.await();
            cluster.repair(Selector.ofPrincipal("attacker"));
            aborted.get();
            settleSlowly(cluster).requireSuccess();
            cluster.getAdminClient()
                    .pollUntil(
                            PATH + "/summary",
                            summary -> summary.findValuesAsString("status").contains("changed_effect"));

            assertThat(run("sign-off", "--status", "changed_effect", "--note", "first")
                            .requireFailure())
                    .contains("--reviewed 1");
            run("sign-off", "--status", "changed_effect", "--note", "first", "--reviewed", 1)
                    .requireSuccess();
            assertThat(listNotes(cluster.getAdminClient(), "changed_effect")).containsExactly("first");
        }
    }

    @Test
    void reopenedEffectNeedsAnotherReviewAlthoughTheCountsAreEqual() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            cluster.call("attacker", SET_RATE, "shop", 90L);
            cluster.call("attacker", SETTLE, "shop", 1L);
            // The payout for this price is the same at any rate, so the resubmission pairs it.
            cluster.call("buyer", SETTLE, "shop", 0L);
            cluster.awaitQuiescence();
            cluster.repair(Selector.ofPrincipal("attacker"));
            signOffPayout(cluster.getAdminClient(), 0);
            CommandResult review = run("worklist");
            signOffPayout(cluster.getAdminClient(), 90);
            run("worklist").requireSuccess();

            CommandResult resubmission = run("resubmit");

            assertThat(signOffReviewed(review).requireFailure()).contains("has changed since it was reviewed");
            assertOpenColumn(true);
            assertThat(signOffReviewed(run("worklist")).requireSuccess()).contains("Open effects: 0 of 2");
            assertOpenColumn(false);
            assertThat(resubmission.exitStatus())
                    .as("the exit status after a row has reopened: %s", resubmission)
                    .isEqualTo(3);
        }
    }

    private void signOffPayout(AdminClient admin, long amount) throws InterruptedException {
        String effectId = admin.getList(PATH).stream()
                .filter(row -> row.path("payload").asLong() == amount)
                .findFirst()
                .orElseThrow()
                .path("effect_id")
                .asString();
        run("sign-off", "--effect-id", effectId, "--note", "reversed").requireSuccess();
    }

    /** Passes the options that {@code repair worklist} has printed. */
    private CommandResult signOffReviewed(CommandResult review) {
        String reviewOptions =
                review.err().substring(review.err().indexOf("--reviewed")).strip();
        return run("sign-off", (Object[]) ("--all --note handled " + reviewOptions).split(" ", -1));
    }

    private void assertOpenColumn(boolean expected) throws IOException {
        Path file = directory.resolve("worklist.csv");
        run("worklist", "--all", "--output", file);
        List<String> lines = Files.readString(file).replace("\"", "").lines().toList();
        assertThat(lines.getFirst()).contains(",undone_by_repair,repeated,open,later_status,");
        assertThat(lines)
                .filteredOn(line -> line.matches(".*,true,(true|false),unchanged,.*"))
                .isNotEmpty()
                .allMatch(line -> line.contains("," + expected + ",unchanged,"));
    }

    /** This settlement does not end while the rate is forged. */
    private static CallResponse settleSlowly(TestCluster cluster) throws InterruptedException {
        return cluster.getServiceClient()
                .callIdempotently("buyer", "shop", "slow", "settle", "5", "sale-1", Duration.ofMinutes(1));
    }

    private Service createService() {
        return Service.named("shop")
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), HandlerOption.PUBLIC)
                .voidCommand(
                        SETTLE,
                        (context, price) -> {
                            context.emit(PAYOUT, price * context.getOrDefault(RATE, 1L));
                            while (context.key().equals("slow") && context.getOrDefault(RATE, 1L) != 1) {
                                context.sleep(Duration.ofMillis(100));
                            }
                        },
                        HandlerOption.PUBLIC,
                        HandlerOption.RESUBMITTABLE)
                .effect(PAYOUT, (_, _) -> executed.countDown())
                .build();
    }

    private CommandResult signOffChanged(String note, Object... arguments) {
        return run(
                "sign-off",
                Stream.concat(Stream.of("--status", "changed", "--note", note), Stream.of(arguments))
                        .toArray());
    }

    private CommandResult run(String command, Object... arguments) {
        return CommandResult.runCommand(
                Stream.concat(Stream.of("repair", command, "--dir", directory, "1"), Stream.of(arguments))
                        .toArray());
    }

    private static List<String> listNotes(AdminClient admin, String status) throws InterruptedException {
        return admin.getList(PATH + "?status=" + status).stream()
                .map(row -> String.join(" ", row.findValuesAsString("note")))
                .toList();
    }
}
