package dev.untaint.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BalanceTableTest {
    @Test
    void escapedKeysAreDistinctAndHaveNoNullCharacter() {
        assertThat(Stream.of("bob", "bob\0", "bob\\0", "bob\\\0", "bob\\\\0").map(BalanceTable::escapeKey))
                .startsWith("bob")
                .doesNotHaveDuplicates()
                .noneMatch(key -> key.contains("\0"));
    }
}
