package dev.untaint.json;

import static dev.untaint.json.StoredJsonTest.encodeSentValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.faults.ExpectedFailure;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.datatype.DatatypeFactory;
import javax.xml.datatype.XMLGregorianCalendar;
import javax.xml.namespace.QName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The JDK's classes without {@code equals}, and {@code Optional}. */
class JdkValueTest {
    record Filter(Pattern blocked) {}

    record Filters(Set<Pattern> blocked) {}

    record Draw(Random random) {}

    record Notes(List<Optional<String>> texts) {}

    record Note(Optional<String> text) {}

    record Deadline(XMLGregorianCalendar time) {}

    record Element(QName name) {}

    record Frame(ByteBuffer content) {}

    static final class Guarded {
        public String owner = "ada";
        final Object monitor = new Object();
        final ReentrantLock lock = new ReentrantLock();
        final Pattern format = Pattern.compile("[a-z]+", Pattern.CASE_INSENSITIVE);
    }

    static Stream<Object> createLossyValues() {
        var writer = new StringWriter();
        writer.write("text");
        return Stream.of(
                Pattern.compile("spam", Pattern.CASE_INSENSITIVE),
                new Filter(Pattern.compile("spam", Pattern.CASE_INSENSITIVE)),
                // Its flags() equals that of the copy.
                new Filter(Pattern.compile("spam(?-i)", Pattern.CASE_INSENSITIVE)),
                new Filters(Set.of(Pattern.compile("ham"), Pattern.compile("1+1", Pattern.LITERAL))),
                new Draw(new Random(7)),
                new SplittableRandom(7),
                writer,
                new RuntimeException("refused", new IllegalStateException("closed")));
    }

    @ParameterizedTest
    @MethodSource("createLossyValues")
    void refusesToStoreOrPassAValueThatWouldChange(Object value) {
        Class<?> type = value.getClass();

        assertThatThrownBy(() -> new CanonicalJson().encodeVerified(value, type, null))
                .hasMessageContaining("would not read back");
        assertThatThrownBy(() -> StoredJson.encodeCallInput(value, type)).hasMessageContaining("would not read back");
        assertThatThrownBy(() -> encodeSentValue(value, type)).hasMessageContaining("would not read back");
    }

    @Test
    @ExpectedFailure(message = "the offset of the copy")
    void keepsTheTimeZoneOfAnXmlCalendar() {
        var time = DatatypeFactory.newDefaultInstance().newXMLGregorianCalendar("2026-01-01T00:30:00.000+02:00");

        assertThat(storeAndRead(new Deadline(time), Deadline.class).time.getTimezone())
                .as("the offset of the copy")
                .isEqualTo(120);
    }

    @Test
    @ExpectedFailure(message = "the prefix of the copy")
    void keepsThePrefixOfAQualifiedName() {
        var element = new Element(new QName("urn:shop", "order", "shop"));

        assertThat(storeAndRead(element, Element.class).name.getPrefix())
                .as("the prefix of the copy")
                .isEqualTo("shop");
    }

    @Test
    @ExpectedFailure(message = "the integer in the copy")
    void keepsTheByteOrderOfABuffer() {
        var frame =
                new Frame(ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(0, 1));

        assertThat(storeAndRead(frame, Frame.class).content.getInt(0))
                .as("the integer in the copy")
                .isEqualTo(1);
    }

    @Test
    void keepsAPatternWithInlineFlags() {
        var filter = new Filter(Pattern.compile("(?i)spam"));

        assertThat("SPAM").matches(storeAndRead(filter, Filter.class).blocked);
        assertThat(StoredJson.encodeCallInput(filter, Filter.class)).asString().contains("(?i)spam");
    }

    @Test
    void keepsAnEmptyOptional() {
        var notes = new Notes(List.of(Optional.empty(), Optional.of("text")));

        assertThat(storeAndRead(notes, Notes.class)).isEqualTo(notes);
        assertThat(storeAndRead(new Note(Optional.empty()), Note.class).text).isEmpty();
        assertThat(StoredJson.encodeCallInput(notes, Notes.class)).asString().contains("[null,");
    }

    @Test
    void passesFieldsThatTheirInitializersRecreate() {
        assertThat(encodeSentValue(new Guarded(), Guarded.class)).asString().isEqualTo("{\"owner\":\"ada\"}");
    }

    private static <T> T storeAndRead(T value, Class<T> type) {
        byte[] json = new CanonicalJson().encodeVerified(value, type, null).json();
        return type.cast(
                Objects.requireNonNull(new CanonicalJson().decode(json, type).getValue()));
    }
}
