package dev.untaint.core.resubmission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Value;
import dev.untaint.core.resubmission.FieldWrites.Maximum;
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
            writes.addField(new FieldWrites(term, "put", number, number, 0, Maximum.NONE, Maximum.NONE, Maximum.NONE));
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
        var restored = new FieldWrites(1, "put", 0, 99, 99, Maximum.NONE, new Maximum(8_100, 1), Maximum.NONE);

        assertThat(restored.isDueAfter(2, 0, 8_100)).isFalse();
        assertThat(restored.isDueAfter(2, 0, 8_099)).isTrue();
    }

    private boolean hasConflict(String field, long position) {
        return writes.streamNonCommuting(new Op.Put(field, Value.ABSENT, Value.ABSENT), ServiceTraits.EMPTY)
                .anyMatch(last -> last.isAfter(1, position, position));
    }
}
