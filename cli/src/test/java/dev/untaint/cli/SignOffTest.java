package dev.untaint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.api.CommandRef;
import dev.untaint.api.EffectType;
import dev.untaint.api.Field;
import dev.untaint.api.HandlerOption;
import dev.untaint.api.Service;
import dev.untaint.client.AdminClient;
import dev.untaint.client.Selector;
import dev.untaint.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sign-offs of a worklist to which a resubmission adds effects. */
@Timeout(300)
class SignOffTest {
    private static final CommandRef<Long, Void> SET_RATE = CommandRef.of("shop", "set_rate", Long.class);
    private static final CommandRef<Long, Void> SETTLE = CommandRef.of("shop", "settle", Long.class);
    private static final Field<Long> RATE = Field.int64("rate");
    private static final EffectType<Long> PAYOUT = new EffectType<>("payout", Long.class);
    private static final String PATH = "/v1/repairs/1/worklist";

    /** A sale with a higher price waits. */
    private final AtomicLong maxPrice = new AtomicLong(Long.MAX_VALUE);

    @TempDir
    Path directory;

    @Test
    void coversExactlyTheReviewedEffectsAndKeepsEveryNote() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            AdminClient admin = cluster.getAdminClient();
            cluster.call("attacker", SET_RATE, "shop", 90L);
            for (long price = 1; price <= 6; price++) {
                cluster.call("buyer", SETTLE, "shop", price);
            }
            cluster.awaitQuiescence();
            cluster.repair(Selector.ofPrincipal("attacker"));
            maxPrice.set(0);
            admin.post(AdminClient.getResubmissionPath("1"), Map.of());
            resubmitUpTo(admin, 2);
            assertThat(run("worklist", "--status", "changed_effect").err()).contains("--reviewed 2");

            resubmitUpTo(admin, 3);
            assertThat(signOffChanged("first", "--reviewed", 2).requireFailure())
                    .contains("now has 3 such effects");
            assertThat(signOffChanged("first").requireFailure()).contains("--reviewed 3");
            assertThat(signOffChanged("first", "--reviewed", 3).requireSuccess())
                    .contains("Open effects: 6 of 9");

            resubmitUpTo(admin, 6);
            assertThat(listNotes(admin, "changed_effect")).containsExactly("first", "first", "first", "", "", "");
            for (String note : List.of("second", "second", "third", "third")) {
                signOffChanged(note, "--reviewed", 6).requireSuccess();
            }
            assertThat(listNotes(admin, "changed_effect"))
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
    void reopenedEffectNeedsAnotherReview() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            cluster.call("attacker", SET_RATE, "shop", 90L);
            // The payout for this price is the same at any rate, so the resubmission repeats it.
            cluster.call("buyer", SETTLE, "shop", 0L);
            cluster.awaitQuiescence();
            cluster.repair(Selector.ofPrincipal("attacker"));
            run("sign-off", "--all", "--note", "reversed").requireSuccess();

            CommandResult resubmission = run("resubmit");

            assertThat(resubmission.exitStatus()).as("%s", resubmission).isEqualTo(3);
            assertThat(resubmission.err()).contains("open again: 1");
            assertThat(run("sign-off", "--all", "--note", "stale", "--reviewed", 1, "--reviewed-open", 0)
                            .requireFailure())
                    .contains("of which 1 are open");
            assertThat(run("worklist").err()).contains("--reviewed 1 --reviewed-open 1");
            assertOpenColumn(true);
            run("sign-off", "--all", "--note", "paid", "--reviewed", 1, "--reviewed-open", 1)
                    .requireSuccess();
            assertOpenColumn(false);
            run("resubmit", "--status").requireSuccess();
        }
    }

    @Test
    void reopenedEffectNeedsAnotherReviewAlthoughTheCountsAreEqual() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            cluster.call("attacker", SET_RATE, "shop", 90L);
            cluster.call("attacker", SETTLE, "shop", 1L);
            cluster.call("buyer", SETTLE, "shop", 0L);
            cluster.awaitQuiescence();
            cluster.repair(Selector.ofPrincipal("attacker"));
            signOffPayout(cluster.getAdminClient(), 0);
            CommandResult review = run("worklist");
            signOffPayout(cluster.getAdminClient(), 90);
            assertThat(run("resubmit").err()).contains("open again: 1");

            assertThat(signOffReviewed(review).requireFailure()).contains("has changed since it was reviewed");
            assertThat(signOffReviewed(run("worklist")).requireSuccess()).contains("Open effects: 0 of 2");
        }
    }

    @Test
    void resubmitReportsARowThatReopensOnAnEarlierWorklist() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, createService())) {
            cluster.call("accomplice", SET_RATE, "shop", 80L);
            cluster.call("attacker", SET_RATE, "shop", 90L);
            cluster.call("buyer", SETTLE, "shop", 0L);
            cluster.awaitQuiescence();
            cluster.repair(Selector.ofPrincipal("attacker"));
            run("resubmit").requireSuccess();
            run("sign-off", "--all", "--note", "kept").requireSuccess();
            cluster.awaitQuiescence();
            cluster.repair(Selector.ofPrincipal("accomplice"));

            CommandResult resubmission = CommandResult.runCommand("repair", "resubmit", "--dir", directory, "2");

            assertThat(resubmission.exitStatus()).as("%s", resubmission).isEqualTo(3);
            assertThat(resubmission.err()).contains("open again on the worklist of repair 1: 1");
            run("sign-off", "--all", "--note", "paid").requireSuccess();
            CommandResult.runCommand("repair", "resubmit", "--dir", directory, "2", "--status")
                    .requireSuccess();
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
        assertThat(lines.getFirst()).endsWith(",repeated,open");
        assertThat(lines.getLast()).endsWith(",true," + expected);
        assertThat(run("worklist", "--all").out()).containsPattern("reversed +true +" + expected);
    }

    private Service createService() {
        return Service.named("shop")
                .voidCommand(SET_RATE, (context, rate) -> context.set(RATE, rate), HandlerOption.PUBLIC)
                .voidCommand(
                        SETTLE,
                        (context, price) -> {
                            while (price > maxPrice.get()) {
                                context.sleep(Duration.ofMillis(20));
                            }
                            context.emit(PAYOUT, price * context.getOrDefault(RATE, 1L));
                        },
                        HandlerOption.PUBLIC,
                        HandlerOption.RESUBMITTABLE)
                .effect(PAYOUT, (_, _) -> {})
                .build();
    }

    private void resubmitUpTo(AdminClient admin, long price) throws InterruptedException {
        maxPrice.set(price);
        admin.pollUntil(PATH + "/summary", summary -> summary.path("total").asLong() == 6 + price);
    }

    private CommandResult signOffChanged(String note, Object... arguments) {
        return run(
                "sign-off",
                Stream.concat(Stream.of("--status", "changed_effect", "--note", note), Stream.of(arguments))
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
