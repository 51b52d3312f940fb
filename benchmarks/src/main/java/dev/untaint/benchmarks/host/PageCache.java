package dev.untaint.benchmarks.host;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;

/** Evicts chosen files from the page cache, which needs no privileges and affects no other files. Thread-safe. */
public final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final ValueLayout INT = ValueLayout.JAVA_INT;
    private static final MethodHandle OPEN = findFunction("open", ValueLayout.ADDRESS, INT);
    private static final MethodHandle SYNC = findFunction("fdatasync", INT);
    private static final MethodHandle ADVISE =
            findFunction("posix_fadvise", INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, INT);
    private static final MethodHandle CLOSE = findFunction("close", INT);

    private PageCache() {}

    /**
     * Evicts the files below {@code directory}, but for the pages that a process has mapped and touched. Files may be
     * deleted meanwhile.
     */
    public static void evictDirectory(Path directory) throws IOException {
        Files.walkFileTree(directory, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (attributes.isRegularFile() && !evictFile(file) && Files.exists(file)) {
                    throw new IOException("cannot evict " + file + " from the page cache");
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
                return error instanceof NoSuchFileException && !file.equals(directory)
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(file, error);
            }
        });
    }

    /** Returns the resident bytes of the files below {@code directory} that {@code process} has mapped. */
    public static long readMappedBytes(ProcessHandle process, Path directory) throws IOException {
        String prefix = " " + directory.toRealPath() + "/";
        long kibibytes = 0;
        boolean selected = false;
        for (String line : Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "smaps"))) {
            if (selected && line.startsWith("Rss:")) {
                kibibytes += Long.parseLong(line.replaceAll("\\D", ""));
                selected = false;
            }
            selected |= line.contains(prefix);
        }
        return kibibytes << 10;
    }

    private static boolean evictFile(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = invoke(OPEN, arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor < 0) {
                return false;
            }
            boolean evicted =
                    invoke(SYNC, descriptor) == 0 && invoke(ADVISE, descriptor, 0L, 0L, POSIX_FADV_DONTNEED) == 0;
            return invoke(CLOSE, descriptor) == 0 && evicted;
        }
    }

    private static int invoke(MethodHandle function, Object... arguments) {
        try {
            return (Integer) function.invokeWithArguments(arguments);
        } catch (Throwable error) {
            throw new IllegalStateException("the native call " + function + " failed", error);
        }
    }

    @SuppressWarnings("restricted") // The JDK has no other access to posix_fadvise.
    private static MethodHandle findFunction(String name, ValueLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(INT, parameters));
    }
}
