package dev.untaint.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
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
    void refusesAPlainRecordThatItsConstructorChangesAgain() {
        assertThatThrownBy(() -> encodeSentValue(new Title("H&M"), Title.class))
                .hasMessageContaining("would not read back");
        assertThatThrownBy(() -> StoredJson.encodeCallInput(new Title("H&M"), Title.class))
                .hasMessageContaining("would not read back");
    }

    @Test
    void passesAPlainRecordOnlyIfItsAccessorsReturnItsFields() {
        assertThat(readBack(new Title("HM"), Title.class).html()).isEqualTo("HM");
        assertThat(readBack(new Page(50), Page.class).limit()).isEqualTo(50);
        assertThatThrownBy(() -> readBack(new Page(500), Page.class)).hasMessageContaining("Page.limit");
    }

    @Test
    void refusesAPlainRecordWhoseAccessorHidesState() {
        assertThatThrownBy(() -> encodeSentValue(new Card("4111111111111234"), Card.class))
                .hasMessageContaining("would not read back");
    }

    @Test
    void refusesAPriorityQueueInAQueueMember() {
        var deadlines = new Deadlines(new PriorityQueue<>(List.of(1L, 5L, 3L)));

        assertThatThrownBy(() -> readBack(deadlines, Deadlines.class)).hasMessageContaining("Deadlines.times");
    }

    @Test
    void passesASetInASequencedCollectionMemberOnlyIfItKeepsItsOrder() {
        var recent = new Recent(new LinkedHashSet<>(List.of("ada", "zoe")));

        assertThat(readBack(recent, Recent.class).ids()).containsExactly("ada", "zoe");
        assertThatThrownBy(() -> readBack(new Recent(recent.ids.reversed()), Recent.class))
                .hasMessageContaining("Recent.ids");
    }

    record Appointment(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ssXXX") ZonedDateTime at) {}

    @Test
    void passesAZonedDateTimeWithAPattern() {
        var appointment = new Appointment(ZonedDateTime.parse("2027-01-09T10:00+01:00[Europe/Oslo]"));

        assertThat(readBack(appointment, Appointment.class).at.toInstant()).isEqualTo(appointment.at.toInstant());
    }

    static byte[] encodeSentValue(Object value, Class<?> type) {
        byte[] json = StoredJson.encode(value, type);
        StoredJson.verifySentValue(value, json, type);
        return json;
    }

    private static <T> T readBack(T value, Class<T> type) {
        return JsonCodec.decode(encodeSentValue(value, type), type);
    }
}
