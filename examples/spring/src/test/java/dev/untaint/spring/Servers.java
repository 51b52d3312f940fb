package dev.untaint.spring;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** Starts real servers on loopback, with their data and their logs in one directory, and stops them at the end. */
final class Servers implements AutoCloseable {
    private final Path directory;
    private final List<Process> processes = new ArrayList<>();

    Servers(Path directory) {
        this.directory = directory;
    }

    /** Returns the broker's address. The controller takes the next port. */
    String startKafka(int port) throws IOException, InterruptedException {
        Path settings = Files.writeString(
                directory.resolve("kafka.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$d
                log.dirs=%3$s
                num.partitions=2
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                group.initial.rebalance.delay.ms=0
                """.formatted(port, port + 1, directory.resolve("kafka")));
        Process format = startJava(
                "kafka.tools.StorageTool",
                "format",
                "--config",
                settings.toString(),
                "--cluster-id",
                Uuid.randomUuid().toString());
        requireSuccess(format);
        startJava("kafka.Kafka", settings.toString());
        return "127.0.0.1:" + port;
    }

    /** Returns the JDBC URL. PostgreSQL refuses to run as root. */
    String startPostgres(Path binaries, int port) throws IOException, InterruptedException {
        List<String> prefix = List.of();
        if (System.getProperty("user.name").equals("root")) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
            prefix = List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups");
        }
        String data = directory.resolve("postgres").toString();
        requireSuccess(startProcess(
                prefix, binaries.resolve("initdb").toString(), "-D", data, "-U", "test", "-A", "trust", "--no-sync"));
        startProcess(
                prefix,
                binaries.resolve("postgres").toString(),
                "-D",
                data,
                "-h",
                "127.0.0.1",
                "-p",
                Integer.toString(port),
                "-k",
                "");
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
    }

    Process startJava(String mainClass, String... arguments) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return startProcess(
                List.of(
                        java,
                        "-Xmx512m",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass),
                arguments);
    }

    private Process startProcess(List<String> prefix, String... arguments) throws IOException {
        Process process = new ProcessBuilder(
                        Stream.concat(prefix.stream(), Stream.of(arguments)).toList())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(getLog(processes.size()).toFile())
                .start();
        processes.add(process);
        return process;
    }

    private void requireSuccess(Process process) throws IOException, InterruptedException {
        if (process.waitFor() != 0) {
            throw new AssertionError(Files.readString(getLog(processes.indexOf(process))));
        }
    }

    private Path getLog(int index) {
        return directory.resolve("process-" + index + ".log");
    }

    /** PostgreSQL frees its shared memory only if it stops by itself, which it does once its clients have ended. */
    @Override
    public void close() {
        for (Process process : processes.reversed()) {
            process.destroy();
            process.onExit().completeOnTimeout(process, 5, TimeUnit.SECONDS).join();
            process.destroyForcibly().onExit().join();
        }
    }
}
