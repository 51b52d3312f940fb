package dev.untaint.benchmarks.host;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;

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

    private static final MethodHandle FIND_RESIDENT =
            findFunction("mincore", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    private static final int PAGE_BYTES = invoke(findFunction("getpagesize"));

    private PageCache() {}

    /**
     * Evicts the files below {@code directory}, but for the pages that a process has mapped and touched. Files may be
     * deleted meanwhile.
     *
     * @return the bytes that stay, with each file counted once however many links it has
     */
    public static long evictDirectory(Path directory) throws IOException {
        Map<Object, Long> residentBytes = new HashMap<>();
        Files.walkFileTree(directory, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (attributes.isRegularFile()) {
                    if (!evictFile(file) && Files.exists(file)) {
                        throw new IOException("cannot evict " + file + " from the page cache");
                    }
                    residentBytes.put(attributes.fileKey(), measureResidentBytes(file));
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
        return residentBytes.values().stream().mapToLong(bytes -> bytes).sum();
    }

    /** Returns how much of {@code file} is in the page cache, or 0 if it has been deleted. */
    private static long measureResidentBytes(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            MemorySegment pages = arena.allocate(Math.ceilDiv(mapping.byteSize(), PAGE_BYTES));
            if (mapping.byteSize() > 0 && invoke(FIND_RESIDENT, mapping, mapping.byteSize(), pages) != 0) {
                throw new IOException("mincore failed for " + file);
            }
            long pageCount = 0;
            for (byte page : pages.toArray(ValueLayout.JAVA_BYTE)) {
                pageCount += page & 1;
            }
            return pageCount * PAGE_BYTES;
        } catch (NoSuchFileException _) {
            return 0;
        }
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
