package dev.untaint.shard.repair;

import dev.untaint.model.store.Mutation;
import dev.untaint.model.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one feed in the {@link FeedStore}. Any thread may read.
 *
 * <pre>
 * | table tag | 32-bit number of the feed | name of the entry |
 * </pre>
 */
final class SpilledFeed {
    /** The kinds of entries. */
    enum Table {
        /** By the field's key in the shard's store: a compensation, or nothing if that is large. */
        COMPENSATION('C'),
        /** The large compensations, which would slow down every seek among the others. */
        LARGE_COMPENSATION('L'),
        /** By the key's prefix in the shard's store: an empty value, if a call has taken the key ahead of the sweep. */
        TAKEN_KEY('T'),
        /** By index: a batch of effects. */
        IRREVERSIBLE_EFFECTS('I'),
        /** By index: a batch of effects. */
        UNDECIDED_EFFECTS('U'),
        /** By the child's id in the corrected history: a delivery. */
        DELIVERY('D'),
        /** By index: an effect that is too large for a batch. */
        LARGE_EFFECT('E'),
        /** By key and call: an item that needs a pairing. */
        EMITS('M'),
        /** By key: an empty value, if a reconciler may have to run on it. */
        RECONCILED_KEY('R'),
        /** By effect id: an empty value, if the effect was not known as executed. */
        PENDING_EFFECT('P');

        private final byte tag;

        Table(char tag) {
            this.tag = (byte) tag;
        }
    }

    /** Collects changes, and writes them in batches of a bounded size. */
    final class Writer {
        private static final int BATCH_BYTES = 1 << 20;

        private final List<Mutation> mutations = new ArrayList<>();
        private long batchBytes;

        /** A null {@code value} deletes the entry. */
        void put(byte[] entryKey, byte @Nullable [] value) {
            mutations.add(new Mutation(entryKey, value));
            batchBytes += (long) entryKey.length + (value == null ? 0 : value.length);
            if (batchBytes >= BATCH_BYTES) {
                flush();
            }
        }

        private void flush() {
            store.write(mutations, 0);
            writeCount.incrementAndGet();
            mutations.clear();
            batchBytes = 0;
        }
    }

    final Store store;

    private final FeedStore owner;
    private final int number;
    private final AtomicLong writeCount = new AtomicLong();

    SpilledFeed(FeedStore owner, Store store, int number) {
        this.owner = owner;
        this.store = store;
        this.number = number;
    }

    byte[] createKey(Table table, byte[] name) {
        return ByteBuffer.allocate(1 + Integer.BYTES + name.length)
                .put(table.tag)
                .putInt(number)
                .put(name)
                .array();
    }

    byte[] createKey(Table table, long id) {
        return createKey(table, ByteBuffer.allocate(Long.BYTES).putLong(id).array());
    }

    /** Returns the value of an entry that has been written. */
    byte[] readEntry(byte[] entryKey) {
        return Objects.requireNonNull(store.get(entryKey), "the disk has lost an entry of the feed");
    }

    long getWriteCount() {
        return writeCount.get();
    }

    /** Runs {@code work} in the background. {@code onEnd} gets its error, or null, even if the session is closed. */
    void write(Consumer<Writer> work, Consumer<@Nullable RuntimeException> onEnd) {
        owner.submitWrite(
                () -> {
                    Writer writer = new Writer();
                    work.accept(writer);
                    writer.flush();
                },
                onEnd);
    }

    void close() {
        owner.closeFeed(this);
    }
}
