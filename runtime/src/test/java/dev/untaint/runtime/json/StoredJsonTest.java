package dev.untaint.runtime.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.faults.ExpectedFailure;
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
        assertThatThrownBy(() -> StoredJson.encodeVerified(new Title("H&M"), Title.class))
                .hasMessageContaining("would not read back");
        assertThatThrownBy(() -> StoredJson.encodeCallInput(new Title("H&M"), Title.class))
                .hasMessageContaining("would not read back");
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

    private static <T> T readBack(T value, Class<T> type) {
        return JsonCodec.decode(StoredJson.encodeVerified(value, type), type);
    }
}
