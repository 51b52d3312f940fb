package dev.untaint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NodeMainTest {
    /** Starts a node, and ends two threads with errors. It exits with 0 if the node outlives both. */
    static final class FailingNode {
        private FailingNode() {}

        public static void main(String[] arguments) throws InterruptedException {
            Thread.ofPlatform().start(() -> NodeMain.main(arguments));
            while (Thread.getDefaultUncaughtExceptionHandler() == null) {
                Thread.sleep(10);
            }
            // An event loop reports its end with an InternalError.
            for (Error error : List.of(new AssertionError("not fatal"), new InternalError("fatal"))) {
                System.out.println("throwing " + error.getMessage());
                Thread.ofPlatform()
                        .start(() -> {
                            throw error;
                        })
                        .join();
            }
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    void nodeExitsOnlyAfterAFatalErrorOfAThread(@TempDir Path path) throws Exception {
        ClusterSpec.Builder spec = ClusterSpec.builder("script").service("s0", 1);
        ClusterDirectory directory = ClusterDirectory.create(
                path, spec.basePort(Ports.findFreeRange(spec.build())).build());
        Path clusterFile = directory.getClusterFilePath();
        List<String> command = NodeCommand.build(
                spec.build(), clusterFile, directory.readClusterFile().getNode("log-0-0"));
        command.set(command.indexOf(NodeMain.class.getName()), FailingNode.class.getName());
        Path outputFile = path.resolve("output");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor()).as("the exit code").isOne();
            assertThat(outputFile).content().contains("throwing fatal");
        } finally {
            process.destroyForcibly();
        }
    }
}
