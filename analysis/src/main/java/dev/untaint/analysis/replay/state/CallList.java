package dev.untaint.analysis.replay.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An ordered set of calls, linked through an {@link Entry} that each call owns. Each evaluation changes such sets
 * several times, for which a hash set would allocate. Not thread-safe.
 */
final class CallList {
    /** The position of one call in at most one list. */
    static final class Entry {
        private final CallData data;
        private @Nullable Entry previous;
        private @Nullable Entry next;
        private boolean isListed;

        Entry(CallData data) {
            this.data = data;
        }
    }

    private @Nullable Entry first;
    private @Nullable Entry last;
    private int size;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    CallData getFirst() {
        return Objects.requireNonNull(first).data;
    }

    CallData removeFirst() {
        Entry entry = Objects.requireNonNull(first);
        remove(entry);
        return entry.data;
    }

    /** Appends {@code entry} unless it is listed. */
    void add(Entry entry) {
        if (entry.isListed) {
            return;
        } else if (last == null) {
            first = entry;
        } else {
            last.next = entry;
        }
        entry.previous = last;
        entry.isListed = true;
        last = entry;
        size++;
    }

    /** Appends {@code entry}, or moves it to the end. */
    void addLast(Entry entry) {
        remove(entry);
        add(entry);
    }

    void remove(Entry entry) {
        if (!entry.isListed) {
            return;
        }
        if (entry.previous == null) {
            first = entry.next;
        } else {
            entry.previous.next = entry.next;
        }
        if (entry.next == null) {
            last = entry.previous;
        } else {
            entry.next.previous = entry.previous;
        }
        entry.previous = null;
        entry.next = null;
        entry.isListed = false;
        size--;
    }
}
