package dev.untaint.server.admin.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenSecretsTest {
    @ParameterizedTest
    @ValueSource(strings = {"k3+Zq/9w=", "k3%2BZq%2F9w%3D", "k3+Zq%2f9w="})
    void redactsARootTokenOfAnyFormat(String text) {
        assertThat(TokenSecrets.redactSecrets("/v1/tokens/" + text, List.of("k3", "k3+Zq/9w=")))
                .isEqualTo("/v1/tokens/[redacted]");
    }
}
