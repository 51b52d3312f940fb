package dev.untaint.model.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtocolVersionsTest {
    @ParameterizedTest
    @CsvSource({"3, 3, 3, 4, 3", "3, 5, 4, 9, 5", "3, 3, 4, 5, -1", "2, 2, 3, 3, -1"})
    void negotiatesTheNewestCommonVersion(int min, int max, int otherMin, int otherMax, int expected) {
        var own = new ProtocolVersions(min, max);
        var other = ProtocolVersions.decode(new ProtocolVersions(otherMin, otherMax).encode());

        assertThat(own.negotiate(other).orElse(-1)).isEqualTo(expected);
        assertThat(other.negotiate(own).orElse(-1)).isEqualTo(expected);
    }
}
