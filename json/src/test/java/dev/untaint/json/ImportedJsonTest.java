package dev.untaint.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

/** An import has no marker, whether it names an object's fields or its accessors. */
class ImportedJsonTest {
    static final class Account {
        private long cents;
    }

    static final class Price {
        private final long cents;

        Price(long cents) {
            this.cents = cents;
        }

        public long getCents() {
            return cents;
        }
    }

    static final class Bean {
        private long amountCents;

        public void setCents(long cents) {
            amountCents = cents;
        }
    }

    record Customer(List<Account> accounts, int rank) {}

    private final CanonicalJson json = new CanonicalJson();

    @Test
    void readsFieldsThatNoAccessorSets() {
        assertThat(decodeValue("{\"cents\":1200}", Account.class).cents).isEqualTo(1200);
        assertThat(decodeValue("{\"cents\":1200}", Price.class).getCents()).isEqualTo(1200);
        assertThat(decodeValue("{\"accounts\":[{\"cents\":1200}]}", Customer.class)
                        .accounts
                        .getFirst()
                        .cents)
                .isEqualTo(1200);
    }

    @Test
    void stillReadsThroughSetters() {
        assertThat(decodeValue("{\"cents\":1200}", Bean.class).amountCents).isEqualTo(1200);
    }

    @Test
    void writeKeepsAnUnknownMember() {
        CanonicalJson.Decoded decoded = json.decode("{\"note\": 1, \"cents\": 1200}".getBytes(UTF_8), Account.class);
        var account = (Account) Objects.requireNonNull(decoded.getValue());
        account.cents += 5;

        assertThat(json.encodeVerified(account, Account.class, decoded).json())
                .asString(UTF_8)
                .isEqualTo("{\"cents\":1205,\"note\":1} ");
    }

    @Test
    void refusesWhatNeitherMappingReadsWhole() {
        assertThatThrownBy(() -> decodeValue("{\"euros\":12}", Price.class)).isInstanceOf(JacksonException.class);
        assertThatThrownBy(() -> decodeValue("{\"cents\":1} 2", Price.class)).isInstanceOf(JacksonException.class);
    }

    private <T> T decodeValue(String text, Class<T> type) {
        return type.cast(
                Objects.requireNonNull(json.decode(text.getBytes(UTF_8), type).getValue()));
    }
}
