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
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Evicts chosen files from the page cache, and no others. Thread-safe. */
public final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final ValueLayout INT = ValueLayout.JAVA_INT;
    private static final MethodHandle OPEN = findFunction("open", ValueLayout.ADDRESS, INT);
    private static final MethodHandle SYNC = findFunction("fdatasync", INT);
    private static final MethodHandle ADVISE =
            findFunction("posix_fadvise", INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, INT);
    private static final MethodHandle CLOSE = findFunction("close", INT);

    private static final long SYS_PIDFD_OPEN = 434;
    private static final long SYS_PROCESS_MADVISE = 440;
    private static final long MADV_PAGEOUT = 21;
    private static final long MAX_ADVICE_BYTES = 1 << 30;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG;

    /** On Linux, variadic integers are passed like fixed ones. */
    private static final MethodHandle SYSTEM_CALL = findFunction("syscall", LONG, LONG, LONG, LONG, LONG, LONG);

    private static final Pattern MAPPING_FORMAT = Pattern.compile(
            "(?m)^(?<start>[0-9a-f]+)-(?<end>[0-9a-f]+) [^/\\n]*(?<path>.*)" + "(?s:.*?)^Rss: *(?<kibibytes>\\d+)");

    private record Mapping(long startAddress, long endAddress, long residentBytes) {}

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

    /**
     * Evicts the pages of the files below {@code directory} that only {@code process} has mapped. Without the
     * capability {@code CAP_SYS_NICE}, the kernel refuses that.
     *
     * @return the mapped bytes that are still resident
     */
    public static long evictMappings(ProcessHandle process, Path directory) throws IOException {
        int descriptor = invoke(SYSTEM_CALL, SYS_PIDFD_OPEN, process.pid(), 0L, 0L, 0L, 0L);
        try (Arena arena = Arena.ofConfined()) {
            for (Mapping mapping : readMappings(process, directory)) {
                for (long start = mapping.startAddress; start < mapping.endAddress; start += MAX_ADVICE_BYTES) {
                    long range = arena.allocateFrom(LONG, start, Math.min(MAX_ADVICE_BYTES, mapping.endAddress - start))
                            .address();
                    invoke(SYSTEM_CALL, SYS_PROCESS_MADVISE, (long) descriptor, range, 1L, MADV_PAGEOUT, 0L);
                }
            }
        } finally {
            invoke(CLOSE, descriptor);
        }
        return readMappings(process, directory).stream()
                .mapToLong(Mapping::residentBytes)
                .sum();
    }

    private static List<Mapping> readMappings(ProcessHandle process, Path directory) throws IOException {
        String prefix = directory.toRealPath() + "/";
        return MAPPING_FORMAT
                .matcher(Files.readString(Path.of("/proc", Long.toString(process.pid()), "smaps")))
                .results()
                .filter(match -> match.group("path").startsWith(prefix))
                .map(match -> new Mapping(
                        HexFormat.fromHexDigitsToLong(match.group("start")),
                        HexFormat.fromHexDigitsToLong(match.group("end")),
                        Long.parseLong(match.group("kibibytes")) << 10))
                .filter(mapping -> mapping.residentBytes > 0)
                .toList();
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
