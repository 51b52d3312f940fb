package dev.untaint.core.resubmission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The key has had many fields. Field {@code n} was set at position and time {@code n}. */
class KeyWritesTest {
    private static final int FIELD_COUNT = 3 * KeyWrites.MAX_FIELDS;

    private final KeyWrites writes = new KeyWrites("stock", "item");

    @BeforeEach
    void setFields() {
        for (int number = 1; number <= FIELD_COUNT; number++) {
            long term = Terms.ofField("stock", "item", "field" + number);
            writes.addField(FieldWrites.createLive(term, "put", number, number));
        }
    }

    @Test
    void keepsABoundedNumberOfFields() {
        assertThat(writes.listFields()).hasSizeLessThanOrEqualTo(KeyWrites.MAX_FIELDS);
    }

    @Test
    void missesNoConflictWithAnEvictedField() {
        assertThat(hasConflict("field10", 9)).isTrue();
    }

    @Test
    void isExactForARecentOriginal() {
        int position = FIELD_COUNT - KeyWrites.MAX_FIELDS / 2;

        assertThat(hasConflict("field10", position)).isFalse();
        assertThat(hasConflict("unused", position)).isFalse();
        assertThat(hasConflict("field" + FIELD_COUNT, position)).isTrue();
    }

    @Test
    void doesNotOrderRestoredChildrenWithOneDueTime() {
        FieldWrites restored = createRestored(createTimerOrigin(1, 8_100, 8_100));

        assertThat(restored.isAfter(createTimerOrigin(2, 8_100, 8_100))).isFalse();
        assertThat(restored.isAfter(createTimerOrigin(2, 8_099, 8_099))).isTrue();
    }

    @Test
    void doesNotOrderConcurrentSendersWhoseSendsWereReversed() {
        WriteOrigin startedFirst = createTimerOrigin(1, 8_100, 8_130);
        WriteOrigin sentFirst = createTimerOrigin(2, 8_110, 8_120);

        assertThat(createRestored(startedFirst).isAfter(sentFirst)).isFalse();
        assertThat(createRestored(sentFirst).isAfter(startedFirst)).isFalse();
    }

    @Test
    void findsALaterRestoredWriteThatPrecedesOneOfTheSameOriginal() {
        FieldWrites restored = createRestored(createTimerOrigin(1, 9_000, 9_000))
                .merge(createRestored(createTimerOrigin(2, 5_000, 5_000)));

        assertThat(restored.isAfter(createTimerOrigin(1, 3_000, 3_000))).isTrue();
        assertThat(restored.isAfter(createTimerOrigin(1, 7_000, 7_000))).isFalse();
    }

    private static FieldWrites createRestored(WriteOrigin origin) {
        return FieldWrites.createRestored(1, "put", origin, 0, 1);
    }

    private static WriteOrigin createTimerOrigin(long originalId, long scheduledMillis, long dueMillis) {
        return new WriteOrigin(1, originalId, originalId, 0, dueMillis, 0, dueMillis, scheduledMillis, 0, 0);
    }

    private boolean hasConflict(String field, long position) {
        return writes.streamNonCommuting(new Op.Put(field, Value.ABSENT, Value.ABSENT), ServiceTraits.EMPTY)
                .anyMatch(last ->
                        last.isAfter(new WriteOrigin(1, 1, 1, position, position, position, position, position, 0, 0)));
    }
}
