package dev.untaint.launcher;

import dev.untaint.config.NodeConfig;
import dev.untaint.server.replica.CrashFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The default JVM options of a shard and of a log node. */
public final class RoleOptions {
    private static final Pattern COLLECTOR_OPTION =
            Pattern.compile("-XX:[+-]Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC\\b");

    private static final Pattern YOUNG_PERCENT_OPTION = Pattern.compile("-XX:G1(Max)?NewSizePercent=");

    /**
     * A replay's calls stay in progress for longer than the smallest young generation lasts, so the pause goal alone
     * has all of them copied: see journal/replay-cpu.md. The second option is valid only after the first.
     */
    private static final List<String> LOG_YOUNG_OPTIONS =
            List.of("-XX:+UnlockExperimentalVMOptions", "-XX:G1NewSizePercent=25");

    /** With the default inlining, compiling the engine takes more CPU than running it: see journal/replay-cpu.md. */
    private static final List<String> LOG_OPTIONS = List.of(
            "-Xms64m",
            "-XX:MaxGCPauseMillis=20",
            "-XX:FreqInlineSize=80",
            "-XX:InlineSmallCode=1000",
            "-XX:MaxInlineLevel=6");

    /**
     * With the trap limits, the compiler keeps branches that were never taken. Otherwise the first repair makes every
     * shard compile its hot code again, at the same moment: see journal/hold.md. The node limits leave a replay's
     * executor to the first compiler, since optimizing it takes twice as long as it runs: see journal/replay-cpu.md.
     */
    private static final List<String> SERVICE_OPTIONS = List.of(
            "-Xms32m",
            "-Djdk.virtualThreadScheduler.parallelism=2",
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=MaxNodeLimit,dev.untaint.shard.replay.*::*,1000",
            "-XX:CompileCommand=MaxNodeLimit,dev.untaint.runtime.handler.Replay*::*,1000");

    private RoleOptions() {}

    /** Returns the options for {@code node} that precede {@code overrides} on its command line. */
    public static List<String> getDefaults(NodeConfig node, List<String> overrides) {
        List<String> options = getDefaults(node.isLogNodeOrSpare(), overrides);
        if (node.isLogNodeOrSpare()) {
            options.add(CrashFiles.createJvmOption(node.dataDirectory()));
        }
        return options;
    }

    public static List<String> getDefaults(boolean isLogNode, List<String> overrides) {
        List<String> options = new ArrayList<>(isLogNode ? LOG_OPTIONS : SERVICE_OPTIONS);
        // Those of JAVA_TOOL_OPTIONS precede the command line, so a default would replace them.
        options.removeIf(option -> {
            String name = option.replaceFirst("\\d+m?$", "");
            return overrides.stream().anyMatch(override -> override.startsWith(name));
        });
        List<String> expandedOverrides =
                overrides.stream().map(RoleOptions::expandOptionFile).toList();
        // The JVM refuses a minimum above the user's maximum.
        if (isLogNode && expandedOverrides.stream().noneMatch(YOUNG_PERCENT_OPTION.asPredicate())) {
            options.addAll(LOG_YOUNG_OPTIONS);
        }
        // The JVM refuses two collectors, instead of taking the last.
        if (expandedOverrides.stream().noneMatch(COLLECTOR_OPTION.asPredicate())) {
            options.add(isLogNode ? "-XX:+UseG1GC" : "-XX:+UseSerialGC");
        }
        return options;
    }

    /** Returns the content of the file of options that {@code option} names, without comments, or else the option. */
    private static String expandOptionFile(String option) {
        String path = option.replaceFirst("^(@|-XX:VMOptionsFile=)", "");
        try {
            return path.equals(option)
                    ? option
                    : Files.readString(Path.of(path)).replaceAll("#.*", "");
        } catch (IOException _) {
            return option; // The JVM reports the file that it cannot read.
        }
    }
}
