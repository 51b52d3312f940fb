package dev.untaint.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.untaint.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The operating system process of one node, found through its pid file and Linux's {@code /proc}. A pid counts only
 * while its command line names this cluster file and this node, so a stale pid file never gets another process
 * signalled.
 */
final class NodeProcess {
    private static final int LOG_TAIL_BYTES = 2_000;
    private static final Pattern CONFIG_OPTION = Pattern.compile("\0--config[=\0]([^\0]+)");

    private final ClusterDirectory directory;
    private final NodeConfig node;

    NodeProcess(ClusterDirectory directory, NodeConfig node) {
        this.directory = directory;
        this.node = node;
    }

    NodeConfig getNode() {
        return node;
    }

    Optional<ProcessHandle> find() {
        try {
            long pid = Long.parseLong(Files.readString(node.pidFile()).strip());
            String commandLine = new String(Files.readAllBytes(Path.of("/proc/" + pid + "/cmdline")), UTF_8);
            String suffix = "\0" + String.join("\0", NodeCommand.getArguments(directory.getClusterFilePath(), node));
            return commandLine.endsWith(suffix + "\0") || isNodeCommand(pid, commandLine)
                    ? ProcessHandle.of(pid)
                    : Optional.empty();
        } catch (IOException | NumberFormatException | InvalidPathException e) {
            return Optional.empty();
        }
    }

    /** Returns whether {@code commandLine} is {@code untaint node} for this node, with any path to its cluster file. */
    private boolean isNodeCommand(long pid, String commandLine) throws IOException {
        Matcher configOption = CONFIG_OPTION.matcher(commandLine);
        return commandLine.contains("\0node\0")
                && commandLine.contains("\0" + node.name() + "\0")
                && configOption.find()
                && Path.of("/proc/" + pid + "/cwd")
                        .resolve(configOption.group(1))
                        .toRealPath()
                        .equals(directory.getClusterFilePath().toRealPath());
    }

    boolean hasRunHere() {
        return Files.exists(node.pidFile()) || Files.exists(getLockFile());
    }

    private Path getLockFile() {
        return Path.of(node.pidFile() + ".lock");
    }

    /** Starts the node and returns its process, or throws if it is running. */
    ProcessHandle start(ClusterSpec spec) {
        Path logFile = directory.getLogFile(node.name());
        try {
            Files.createDirectories(logFile.getParent());
            Files.createDirectories(node.pidFile().getParent());
            try (FileChannel lock = FileChannel.open(getLockFile(), CREATE, WRITE)) {
                lock.lock();
                find().ifPresent(process -> {
                    throw new LaunchException("node " + node.name() + " is already running with pid " + process.pid());
                });
                Ports.requireFree(node);
                return spawn(NodeCommand.build(spec, directory.getClusterFilePath(), node), logFile);
            }
        } catch (IOException e) {
            throw new LaunchException("cannot start node " + node.name(), e);
        }
    }

    /** Sends a signal, such as {@code STOP}, and returns false if the node is not running. */
    boolean sendSignal(String signal) throws InterruptedException {
        Optional<ProcessHandle> process = find();
        if (process.isEmpty()) {
            return false;
        }
        try {
            String command = "kill -" + signal + " " + process.get().pid();
            return new ProcessBuilder("sh", "-c", command).start().waitFor() == 0;
        } catch (IOException e) {
            throw new LaunchException("cannot send SIG" + signal + " to node " + node.name(), e);
        }
    }

    /** Returns the end of the node's log, for an error message. */
    String describeLogTail() {
        Path logFile = directory.getLogFile(node.name());
        try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
            file.seek(file.length() - tail.length);
            file.readFully(tail);
            return logFile + " ends with:\n" + new String(tail, UTF_8).stripTrailing();
        } catch (IOException e) {
            return "cannot read " + logFile;
        }
    }

    /** Replaces the pid file atomically, since other processes read it at any time. */
    static void writePidFile(NodeConfig node, long pid) throws IOException {
        Path temporary =
                Files.createTempFile(Files.createDirectories(node.pidFile().getParent()), node.name(), ".tmp");
        Files.move(Files.writeString(temporary, pid + "\n"), node.pidFile(), ATOMIC_MOVE);
    }

    /** Returns whether every thread has ended. {@link ProcessHandle#isAlive} alone is true for an unreaped orphan. */
    static boolean hasExited(ProcessHandle process) {
        List<String> status = readStatus(process);
        return !process.isAlive() || (status.contains("State:\tZ (zombie)") && status.contains("Threads:\t1"));
    }

    static boolean isPaused(ProcessHandle process) {
        return readStatus(process).contains("State:\tT (stopped)");
    }

    private static List<String> readStatus(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"));
        } catch (IOException e) {
            return List.of();
        }
    }

    private ProcessHandle spawn(List<String> command, Path logFile) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true);
        Process process = builder.start();
        try {
            writePidFile(node, process.pid());
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
        return process.toHandle();
    }
}
