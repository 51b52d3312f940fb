package dev.untaint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

class OptionValueTest {
    @ParameterizedTest
    @ValueSource(strings = {"-h7Kq2", "-V", "--json", "plan", "--"})
    void takesAnyTextAsAPrincipal(String principal) {
        for (List<String> command :
                List.of(List.of("contain"), List.of("find", "requests"), List.of("repair", "plan"))) {
            String line = String.join(" ", command) + " --dir cluster --principal " + principal;

            List<ParseResult> results = Main.createCommandLine().parseArgs(line.split(" ")).asCommandLineList().stream()
                    .map(CommandLine::getParseResult)
                    .toList();

            assertThat(results.getLast().commandSpec().findOption("--principal").<String>getValue())
                    .isEqualTo(principal);
        }
    }
}
