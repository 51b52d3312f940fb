package dev.untaint.runtime;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.protocol.message.CutoverCodecs;
import dev.untaint.shard.repair.RepairFollower;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.jar.JarEntry;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares the JVM for its first repair, at start-up. Otherwise that repair generates codecs while commands are held,
 * and the compiled code of every call is discarded when it first reaches a class that is not initialized. See
 * journal/hold.md.
 */
final class RepairWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(RepairWarmUp.class);
    private static final String CLASS_SUFFIX = ".class";

    private RepairWarmUp() {}

    static void prepareClasses() {
        CutoverCodecs.generateCodecs();
        // The staged keys may be the first that need its tree nodes.
        initializeClass("java.util.HashMap$TreeNode");
        for (Class<?> member : List.of(StreamRecord.class, CutoverCodecs.class, RepairFollower.class)) {
            try {
                listModuleClasses(member).forEach(RepairWarmUp::initializeClass);
            } catch (IOException | URISyntaxException error) {
                LOG.warn(
                        "The first repair will be slower, since the classes beside {} cannot be listed", member, error);
            }
        }
    }

    /**
     * Returns the classes under the parent package of {@code member}. An outer class precedes its nested ones, since
     * the opposite order can deadlock with another thread.
     */
    static List<String> listModuleClasses(Class<?> member) throws IOException, URISyntaxException {
        String packageName = member.getPackageName();
        String prefix =
                packageName.substring(0, packageName.lastIndexOf('.') + 1).replace('.', '/');
        URL url = Objects.requireNonNull(member.getResource(member.getSimpleName() + CLASS_SUFFIX));
        if (url.openConnection() instanceof JarURLConnection jar) {
            return convertPaths(jar.getJarFile().stream().map(JarEntry::getName), prefix);
        } else if (!url.getProtocol().equals("file")) {
            throw new IOException(url + " is neither in a jar nor in a directory");
        }
        Path directory = Path.of(url.toURI()).resolve("../..").normalize();
        try (Stream<Path> files = Files.walk(directory)) {
            return convertPaths(files.map(file -> prefix + directory.relativize(file)), prefix);
        }
    }

    private static List<String> convertPaths(Stream<String> paths, String prefix) {
        return paths.filter(path -> path.startsWith(prefix) && path.endsWith(CLASS_SUFFIX))
                .map(path ->
                        path.substring(0, path.length() - CLASS_SUFFIX.length()).replace('/', '.'))
                .sorted()
                .toList();
    }

    private static void initializeClass(String name) {
        try {
            Class.forName(name, true, RepairWarmUp.class.getClassLoader());
        } catch (ClassNotFoundException error) {
            LOG.debug("Cannot initialize {}", name, error);
        }
    }
}
