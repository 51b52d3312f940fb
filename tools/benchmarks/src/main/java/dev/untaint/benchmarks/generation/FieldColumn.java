package dev.untaint.benchmarks.generation;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * One field of all keys of a {@link KeySpace}, by key number. It holds integers or strings.
 *
 * <p>One thread writes values. Others may read them meanwhile, and may then get stale ones. A version belongs to the
 * thread that builds the stream of its key.
 */
final class FieldColumn {
    /** Stands for an absent integer. Tamberlo never stores it. */
    static final long ABSENT = Long.MIN_VALUE;

    private static final int PAGE_BITS = 15;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    private static final int PAGE_COUNT = KeySpace.MAX_KEY_COUNT >> PAGE_BITS;

    final String name;
    final boolean holdsStrings;

    /** Values are stored XOR {@link #ABSENT}, so that a new page is all absent. */
    private final long[] @Nullable [] integers = new long[PAGE_COUNT][];

    private final @Nullable String[] @Nullable [] strings = new String[PAGE_COUNT][];
    private final AtomicReferenceArray<long @Nullable []> versions = new AtomicReferenceArray<>(PAGE_COUNT);

    FieldColumn(String name, boolean holdsStrings) {
        this.name = name;
        this.holdsStrings = holdsStrings;
    }

    long getInteger(int keyNumber) {
        long[] page = integers[keyNumber >> PAGE_BITS];
        return page == null ? ABSENT : page[keyNumber % PAGE_SIZE] ^ ABSENT;
    }

    void setInteger(int keyNumber, long value) {
        long[] page = integers[keyNumber >> PAGE_BITS];
        if (page == null) {
            page = new long[PAGE_SIZE];
            integers[keyNumber >> PAGE_BITS] = page;
        }
        page[keyNumber % PAGE_SIZE] = value ^ ABSENT;
    }

    @Nullable String getString(int keyNumber) {
        @Nullable String[] page = strings[keyNumber >> PAGE_BITS];
        return page == null ? null : page[keyNumber % PAGE_SIZE];
    }

    void setString(int keyNumber, @Nullable String value) {
        @Nullable String[] page = strings[keyNumber >> PAGE_BITS];
        if (page == null) {
            page = new String[PAGE_SIZE];
            strings[keyNumber >> PAGE_BITS] = page;
        }
        // The listings of a seller are consecutive, and share one copy of its id.
        String previous = getString(Math.max(0, keyNumber - 1));
        page[keyNumber % PAGE_SIZE] = Objects.equals(previous, value) ? previous : value;
    }

    long getVersion(int keyNumber) {
        long[] page = versions.get(keyNumber >> PAGE_BITS);
        return page == null ? 0 : page[keyNumber % PAGE_SIZE];
    }

    void setVersion(int keyNumber, long position) {
        if (versions.get(keyNumber >> PAGE_BITS) == null) {
            versions.compareAndSet(keyNumber >> PAGE_BITS, null, new long[PAGE_SIZE]);
        }
        Objects.requireNonNull(versions.get(keyNumber >> PAGE_BITS))[keyNumber % PAGE_SIZE] = position;
    }
}
