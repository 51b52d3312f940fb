package dev.untaint.faults;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What POSIX guarantees of a tree after a power loss: the content of a file as of its last fsync, and the entries of a
 * directory as of its own. The real files stand for the page cache. Paths belong to the underlying file system. Not
 * thread-safe.
 */
final class DurableImage {
    private static final int PAGE_BYTES = 4096;

    /** A file or a directory. */
    static final class Inode {
        /** A hard link to a file, which keeps its content readable and its number unique. Null for a directory. */
        private @Nullable Path link;

        private final BitSet dirtyPages = new BitSet();
        private byte[] content = new byte[0];
        private Map<String, Inode> entries = Map.of();

        /** The names that a failed fsync has marked as clean without storing them. */
        private final Set<String> droppedNames = new HashSet<>();

        private final Set<String> dirtyNames = new HashSet<>();

        void markDirty(long position, long byteCount) {
            dirtyPages.set((int) (position / PAGE_BYTES), (int) Math.ceilDiv(position + byteCount, PAGE_BYTES));
        }

        void dropDirtyPages() {
            droppedNames.addAll(dirtyNames);
            dirtyNames.clear();
            dirtyPages.clear();
        }

        private void storePages(Path file, IntPredicate selection) throws IOException {
            byte[] cached = Files.readAllBytes(file);
            content = Arrays.copyOf(content, cached.length);
            dirtyPages.stream()
                    .filter(selection)
                    .map(page -> page * PAGE_BYTES)
                    .filter(offset -> offset < cached.length)
                    .forEach(offset -> System.arraycopy(
                            cached, offset, content, offset, Math.min(PAGE_BYTES, cached.length - offset)));
            dirtyPages.clear();
        }
    }

    private final Map<Object, Inode> inodes = new HashMap<>();
    private final Path root;
    private final Path linkDirectory;
    private int linkCount;

    DurableImage(Path root) throws IOException {
        this.root = root;
        linkDirectory = Files.createDirectory(root.resolveSibling(root.getFileName() + ".inodes"));
    }

    /** A file that is seen for the first time, such as one that native code wrote, is wholly dirty. */
    Inode getInode(Path path) throws IOException {
        Inode inode = inodes.get(getFileKey(path));
        if (inode == null) {
            inode = registerInode(path, new Inode());
            inode.markDirty(0, Files.size(path));
        }
        return inode;
    }

    /** A new directory may have the number of a deleted one. */
    void addDirectory(Path path) throws IOException {
        registerInode(path, new Inode());
    }

    void markNameDirty(Path path) throws IOException {
        if (!path.equals(root)) {
            Inode parent = getInode(Objects.requireNonNull(path.getParent()));
            parent.dirtyNames.add(String.valueOf(path.getFileName()));
            parent.droppedNames.remove(String.valueOf(path.getFileName()));
        }
    }

    void syncInode(Inode inode, Path path) throws IOException {
        if (inode.link != null) {
            inode.storePages(inode.link, _ -> true);
            return;
        }
        Map<String, Inode> entries = new TreeMap<>();
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
            for (Path child : children) {
                entries.put(String.valueOf(child.getFileName()), getInode(child));
            }
        }
        for (String name : inode.droppedNames) {
            entries.computeIfPresent(name, (_, _) -> inode.entries.get(name));
        }
        inode.entries = entries;
        inode.dirtyNames.clear();
    }

    /** Of what is not guaranteed, it keeps either nothing, or all names and sizes with a random half of the pages. */
    void restoreTree(Random random) throws IOException {
        List<Path> paths;
        try (Stream<Path> tree = Files.walk(root)) {
            paths = tree.sorted().toList();
        }
        for (Path path : random.nextInt(3) == 0 ? paths : List.<Path>of()) {
            Inode inode = getInode(path);
            if (inode.link == null) {
                syncInode(inode, path);
            } else {
                inode.storePages(inode.link, _ -> random.nextBoolean());
            }
        }
        Inode rootInode = getInode(root);
        for (Path path : paths.reversed()) {
            Files.delete(path);
        }
        inodes.clear();
        restoreInode(rootInode, root);
    }

    private void restoreInode(Inode inode, Path path) throws IOException {
        if (inode.link == null) {
            // A directory that was moved may be durable under both of its parents, so each gets its own.
            Inode restored = registerInode(Files.createDirectory(path), new Inode());
            for (Map.Entry<String, Inode> entry : inode.entries.entrySet()) {
                restoreInode(entry.getValue(), path.resolve(entry.getKey()));
            }
            syncInode(restored, path);
        } else if (inodes.containsKey(getFileKey(inode.link))) {
            Files.createLink(path, inode.link);
        } else {
            registerInode(Files.write(path, inode.content), inode).dropDirtyPages();
        }
    }

    private Inode registerInode(Path path, Inode inode) throws IOException {
        if (!Files.isDirectory(path)) {
            inode.link = Files.createLink(linkDirectory.resolve(String.valueOf(linkCount++)), path);
        }
        inodes.put(getFileKey(path), inode);
        return inode;
    }

    private static Object getFileKey(Path path) throws IOException {
        return Files.readAttributes(path, "fileKey,isDirectory");
    }
}
