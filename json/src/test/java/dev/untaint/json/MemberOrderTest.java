package dev.untaint.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import java.util.Objects;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A rolled-back version writes an object whose members a later version has renamed with aliases. */
class MemberOrderTest {
    /** The default of {@code title} depends on {@code note}. */
    record EarlierAccount(
            @Nullable String account,
            @Nullable String iban,
            String note,
            @Nullable String title) {
        EarlierAccount {
            Objects.requireNonNull(note);
            account = account == null ? "active" : account;
            title = title == null ? note : title;
        }
    }

    record LaterAccount(
            @JsonAlias("account") String status,
            @JsonAlias("iban") String payoutIban,
            String note,
            @JsonAlias("title") String label) {}

    private static final LaterAccount ACCOUNT = new LaterAccount("suspended", "DE1", "first", "main");

    @Test
    void defaultDoesNotReplaceTheLaterVersionsValue() {
        byte[] json = updateValue(
                encodeAccount(ACCOUNT),
                EarlierAccount.class,
                old -> new EarlierAccount(old.account, old.iban, "second", old.title));

        assertThat(decodeAccount(json)).isEqualTo(new LaterAccount("suspended", "DE1", "second", "main"));
    }

    @Test
    void laterVersionReadsTheLastWriteOfEachMember() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            byte[] json = encodeAccount(ACCOUNT);
            String[] expected = {ACCOUNT.status, ACCOUNT.payoutIban, ACCOUNT.note, ACCOUNT.label};
            for (int step = 0; step < 8; step++) {
                int index = random.nextInt(expected.length);
                String text = "value" + step;
                expected[index] = text;
                var account = new LaterAccount(expected[0], expected[1], expected[2], expected[3]);
                json = random.nextInt(4) == 0
                        ? updateValue(json, LaterAccount.class, _ -> account)
                        : updateValue(
                                json,
                                EarlierAccount.class,
                                old -> new EarlierAccount(
                                        index == 0 ? text : old.account,
                                        index == 1 ? text : old.iban,
                                        index == 2 ? text : old.note,
                                        index == 3 ? text : old.title));

                assertThat(decodeAccount(json)).as("seed %d", seed).isEqualTo(account);
            }
        }
    }

    private static byte[] encodeAccount(LaterAccount account) {
        return new CanonicalJson()
                .encodeVerified(account, LaterAccount.class, null)
                .json();
    }

    private static @Nullable Object decodeAccount(byte[] json) {
        return new CanonicalJson().decode(json, LaterAccount.class).getValue();
    }

    private static <T> byte[] updateValue(byte[] json, Class<T> type, UnaryOperator<T> update) {
        var codec = new CanonicalJson();
        CanonicalJson.Decoded decoded = codec.decode(json, type);
        T value = update.apply(type.cast(Objects.requireNonNull(decoded.getValue())));
        return codec.encodeVerified(value, type, decoded).json();
    }
}
