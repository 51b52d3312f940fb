package dev.untaint.commands;

import dev.untaint.benchmarks.BenchmarkResult;
import dev.untaint.benchmarks.profile.ProfileReader;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code untaint demo}: the benchmark on {@code profiles/demo.yaml}. */
@Command(
        name = "demo",
        description = "Attacks a small Tamberlo cluster, undoes the attack by a replay and verifies the result.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    BenchmarkOptions options = new BenchmarkOptions();

    @Override
    public Integer call() throws InterruptedException {
        var printer = new BenchmarkPrinter(command.commandLine().getOut());
        BenchmarkResult result =
                options.runLocally(ProfileReader.readPackaged("demo", options.overrides), true, printer::printProgress);
        printer.printResult(result);
        return result.verified() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
