package dev.untaint.runtime.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.untaint.faults.ExpectedFailure;
import java.time.ZonedDateTime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedCollection;
import org.junit.jupiter.api.Test;

class StoredJsonTest {
    record Title(String html) {
        Title {
            html = html.replace("&", "&amp;");
        }
    }

    record Page(int limit) {
        @Override
        public int limit() {
            return Math.clamp(limit, 1, 100);
        }
    }

    record Card(String number) {
        @Override
        public String number() {
            return "****" + number.substring(number.length() - 4);
        }
    }

    record Deadlines(Queue<Long> times) {}

    record Recent(SequencedCollection<String> ids) {}

    @Test
    @ExpectedFailure(message = "(?s).*Expecting code to raise a throwable.*")
    void refusesAPlainRecordThatItsConstructorChangesAgain() {
        assertThatThrownBy(() -> StoredJson.encodeVerified(new Title("H&M"), Title.class))
                .hasMessageContaining("would not read back");
        assertThatThrownBy(() -> StoredJson.encodeCallInput(new Title("H&M"), Title.class))
                .hasMessageContaining("would not read back");
    }

    /** A resumed child encodes the values of its committed steps again, and diverges if one is refused. */
    @Test
    void encodesAPlainRecordThatAnEarlierReleaseAccepted() {
        var title = new Title("H&M");

        assertThat(StoredJson.encodeVerified(title, Title.class)).asString().isEqualTo("{\"html\":\"H&amp;M\"}");
        assertThat(StoredJson.encodeCallInput(title, Title.class)).isEqualTo(StoredJson.encode(title, Title.class));
    }

    @Test
    void storesAPlainRecordWhoseAccessorsReturnTheSameValues() {
        assertThat(readBack(new Title("HM"), Title.class).html()).isEqualTo("HM");
        assertThat(readBack(new Page(500), Page.class).limit()).isEqualTo(100);
    }

    @Test
    @ExpectedFailure(message = "(?s).*Expecting code to raise a throwable.*")
    void refusesAPlainRecordWhoseAccessorHidesState() {
        assertThatThrownBy(() -> StoredJson.encodeVerified(new Card("4111111111111234"), Card.class))
                .hasMessageContaining("would not read back");
    }

    @Test
    @ExpectedFailure(message = "the order of poll")
    void priorityQueueInAQueueMemberKeepsItsOrder() {
        Queue<Long> times = readBack(new Deadlines(new PriorityQueue<>(List.of(1L, 5L, 3L))), Deadlines.class)
                .times();

        assertThat(List.of(times.remove(), times.remove(), times.remove()))
                .as("the order of poll")
                .containsExactly(1L, 3L, 5L);
    }

    @Test
    @ExpectedFailure(message = "the insertion order")
    void setInASequencedCollectionMemberKeepsItsOrder() {
        assertThat(readBack(new Recent(new LinkedHashSet<>(List.of("zoe", "ada"))), Recent.class)
                        .ids())
                .as("the insertion order")
                .containsExactly("zoe", "ada");
    }

    record Appointment(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ssXXX") ZonedDateTime at) {}

    @Test
    @ExpectedFailure(message = "would not read back as Appointment")
    void storesAZonedDateTimeWithAPattern() {
        var appointment = new Appointment(ZonedDateTime.parse("2027-01-09T10:00+01:00[Europe/Oslo]"));

        assertThatCode(() -> readBack(appointment, Appointment.class)).doesNotThrowAnyException();
    }

    private static <T> T readBack(T value, Class<T> type) {
        return JsonCodec.decode(StoredJson.encodeVerified(value, type), type);
    }
}
