package dev.untaint.commands;

import dev.untaint.benchmarks.profile.BenchmarkException;
import dev.untaint.cli.CommandPlugin;
import java.util.List;

/** Adds {@code demo}, {@code bench} and {@code bench-agent} to the {@code untaint} command. */
public final class BenchmarkPlugin implements CommandPlugin {
    @Override
    public List<Class<?>> getCommands() {
        return List.of(DemoCommand.class, BenchCommand.class, BenchAgentCommand.class);
    }

    @Override
    public boolean isUserError(Exception failure) {
        return failure instanceof BenchmarkException;
    }
}
