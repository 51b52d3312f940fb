package dev.untaint.json;

import static dev.untaint.json.StoredJsonTest.encodeSentValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.untaint.faults.ExpectedFailure;
import java.beans.PropertyChangeSupport;
import java.security.SecureRandom;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Values whose copy is not equal, but has the same state. */
class LosslessValueTest {
    record Email(Map<String, Object> variables) {}

    record Notes(List<Optional<String>> texts) {}

    record Note(Optional<String> text) {}

    record Attributes(Map<String, JsonNode> byName) {}

    record Failure(IllegalStateException error) {}

    static final class Invoice {
        public final DateTimeFormatter format = DateTimeFormatter.ofPattern("yyyy");
        final List<DateTimeFormatter> parsers = List.of(DateTimeFormatter.ofPattern("yy"));
        final Comparator<String> order = Comparator.comparing(String::trim);
        final PropertyChangeSupport listeners = new PropertyChangeSupport(this);
        final Random random = new SecureRandom();
        Pattern filter = Pattern.compile("spam");
        public Random draw = null;
    }

    static final class Lottery {
        public int ticketCount = 100;
        Random random = new Random(1);
    }

    @Test
    void passesAndStoresAnEmptyOptionalInAnUntypedMember() {
        assertJson(new Email(Map.of("note", Optional.empty())), "{\"variables\":{\"note\":null}}");
    }

    @Test
    @SuppressWarnings("NullOptional")
    void passesAndStoresANullOptional() {
        assertJson(new Notes(Collections.singletonList(null)), "{\"texts\":[null]}");
        assertThat(encodeSentValue(new Note(null), Note.class)).asString().isEqualTo("{\"text\":null}");
    }

    @Test
    void passesAndStoresANullJsonNode() {
        assertJson(new Attributes(Collections.singletonMap("size", null)), "{\"byName\":{\"size\":null}}");
    }

    @Test
    void passesAndStoresAnExceptionWithoutACause() {
        var failure = new Failure(new IllegalStateException("closed"));

        assertThat(encodeSentValue(failure, Failure.class)).asString().contains("closed");
        assertThat(new CanonicalJson()
                        .encodeVerified(failure, Failure.class, null)
                        .json())
                .asString()
                .contains("closed");
    }

    @Test
    void passesHelperFields() {
        assertThat(encodeSentValue(new Invoice(), Invoice.class)).asString().contains("\"draw\":null");
        assertThat(StoredJson.encodeCallInput(new Invoice(), Invoice.class))
                .asString()
                .contains("\"draw\":null");
    }

    @Test
    void refusesLostStateBesideHelperFields() {
        var filtered = new Invoice();
        filtered.filter = Pattern.compile("ham");
        var seeded = new Invoice();
        seeded.draw = new Random(7);

        assertThatThrownBy(() -> encodeSentValue(filtered, Invoice.class)).hasMessageContaining("Invoice.filter");
        assertThatThrownBy(() -> encodeSentValue(seeded, Invoice.class)).hasMessageContaining("Invoice.draw");
    }

    @Test
    @ExpectedFailure(message = "the refusal of the replaced helper field")
    void refusesAHelperFieldThatDiffersFromItsInitializer() {
        var lottery = new Lottery();
        lottery.random = new Random(7);

        assertThat(catchThrowable(() -> encodeSentValue(lottery, Lottery.class)))
                .as("the refusal of the replaced helper field")
                .hasMessageContaining("Lottery.random");
    }

    private static void assertJson(Object value, String expectedJson) {
        Class<?> type = value.getClass();
        assertThat(encodeSentValue(value, type)).asString().isEqualTo(expectedJson);
        assertThat(StoredJson.encodeCallInput(value, type)).asString().isEqualTo(expectedJson);
        assertThat(new CanonicalJson().encodeVerified(value, type, null).json())
                .asString()
                .contains(expectedJson);
    }
}
