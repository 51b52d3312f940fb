package dev.untaint.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Computes the default {@link Service#version} from class files. It loads no class. */
final class CodeChecksum {
    private static final String FRAMEWORK_PREFIX = "dev/untaint/";
    private static final Pattern JDK_LOCATION = Pattern.compile("jrt:/(java|jdk)\\.");

    private CodeChecksum() {}

    /**
     * Returns the checksum of {@code definingClass}, {@code handlerClasses} and all classes that they refer to,
     * transitively, without those of the JDK and the framework. It is empty if {@code definingClass} has no class file.
     */
    static String computeChecksum(Class<?> definingClass, Collection<Class<?>> handlerClasses) {
        String definingName = getInternalName(definingClass);
        URL definingFile = findClassFile(definingClass, definingName);
        if (definingFile == null) {
            return "";
        }
        Set<String> rootNames = new TreeSet<>(Set.of(definingName));
        handlerClasses.forEach(type -> rootNames.add(getInternalName(type)));
        Set<String> seenNames = new HashSet<>(rootNames);
        Deque<String> pendingNames = new ArrayDeque<>(rootNames);
        String definingLocation = getLocation(definingFile, definingName);
        CRC32 checksum = new CRC32();
        while (!pendingNames.isEmpty()) {
            String name = pendingNames.removeFirst();
            URL file = findClassFile(definingClass, name);
            if (file == null
                    || JDK_LOCATION.matcher(file.toString()).lookingAt()
                    || (name.startsWith(FRAMEWORK_PREFIX)
                            && !getLocation(file, name).equals(definingLocation))) {
                continue;
            }
            byte[] content = readClassFile(file);
            checksum.update(content);
            for (PoolEntry entry : ClassFile.of().parse(content).constantPool()) {
                if (entry instanceof ClassEntry type && seenNames.add(type.asInternalName())) {
                    pendingNames.addLast(type.asInternalName());
                }
            }
        }
        return Long.toHexString(checksum.getValue());
    }

    private static String getInternalName(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    private static @Nullable URL findClassFile(Class<?> definingClass, String name) {
        return Objects.requireNonNullElse(definingClass.getClassLoader(), ClassLoader.getSystemClassLoader())
                .getResource(name + ".class");
    }

    /** Returns the jar, directory or module of {@code file}, which is the class file of {@code name}. */
    private static String getLocation(URL file, String name) {
        return file.toString().replace(name + ".class", "");
    }

    private static byte[] readClassFile(URL file) {
        try (InputStream content = file.openStream()) {
            return content.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the class file " + file, e);
        }
    }
}
