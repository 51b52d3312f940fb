package dev.untaint.oracle.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionsTest {
    /** A version with a minus lacks the handler. Other code has a question mark, and a fallback two. */
    @ParameterizedTest
    @CsvSource({
        "1 2 3, 1 2 3, 1, 1 3?? 2??",
        "1 2 3, 1- 2 3, 1, 2 3??",
        "1 2 3, 1- 3, 1, 3?",
        "1 2 3, 2 3, 1, 2? 3??",
        "1 2 3, 1 3, 2, 3? 1??",
        "1 2 3, 1 2- 3-, 2, 1??",
        "1 2 3, 1 3, 1, 1 3??",
        "1 2 4, 1- 3 4, 1, 3? 4??",
        "1 3 2, 1- 3, 1, 3"
    })
    void looksUpTheHandlerOfAVersion(String history, String registered, String version, String expected) {
        Map<Application, String> names = new HashMap<>();
        List<Versions.Registered> versions = Arrays.stream(registered.split(" "))
                .map(name -> {
                    Application code = new LiveSystem();
                    names.put(code, name);
                    return new Versions.Registered(name.substring(0, 1), name.endsWith("-") ? null : code);
                })
                .toList();

        assertThat(new Versions(List.of(history.split(" ")), versions)
                        .listCode(version).stream()
                                .map(code -> names.get(code.application())
                                        + (code.isOtherCode() ? "?" : "")
                                        + (code.isLookupResult() ? "" : "?"))
                                .collect(Collectors.joining(" ")))
                .isEqualTo(expected);
    }
}
