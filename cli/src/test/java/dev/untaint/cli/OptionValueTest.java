package dev.untaint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @ValueSource(strings = {"repair plan --ids-file --json", "repair sign-off 1 --all --note --reviewed=1"})
    void refusesAnOptionAsTheValueOfAnother(String line) {
        var errors = new StringWriter();

        int status =
                Main.createCommandLine().setErr(new PrintWriter(errors)).execute((line + " --dir cluster").split(" "));

        assertThat(status).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(errors.toString()).contains("but found the option --");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {",|[,]", "1,2,|[1, 2]"})
    void neverSplitsIdsIntoAnEmptyList(String value, String expected) {
        CommandLine plan = Main.createCommandLine()
                .parseArgs("repair", "plan", "--dir", "cluster", "--request-id", value)
                .asCommandLineList()
                .getLast();

        assertThat(plan.getCommandSpec().findOption("--request-id").<List<String>>getValue())
                .hasToString(expected);
    }
}
