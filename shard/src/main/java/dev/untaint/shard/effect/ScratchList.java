package dev.untaint.shard.effect;

import dev.untaint.model.codec.Codec;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.ToLongFunction;

/** An append-only list whose elements beyond the heap of its {@link Scratch} are encoded, so {@link #get} may copy. */
final class ScratchList<T> extends AbstractList<T> implements RandomAccess {
    /** An estimate for the objects of an element. */
    private static final int ELEMENT_BYTES = 400;

    private static final int MAX_PAGE_BYTES = 1 << 20;

    private final Scratch scratch;
    private final Codec<T> codec;
    private final ToLongFunction<T> countPayloadBytes;
    private final List<T> decoded = new ArrayList<>();

    /** Each element is a length and its bytes. */
    private final List<ByteBuffer> pages = new ArrayList<>();

    /** By element after {@link #decoded}: its page in the high half, and its position in the low one. */
    private LongBuffer addresses = LongBuffer.allocate(0);

    ScratchList(Scratch scratch, Codec<T> codec, ToLongFunction<T> countPayloadBytes) {
        this.scratch = scratch;
        this.codec = codec;
        this.countPayloadBytes = countPayloadBytes;
    }

    @Override
    public boolean add(T element) {
        if (scratch.tryReserveHeap(ELEMENT_BYTES + countPayloadBytes.applyAsLong(element))) {
            return decoded.add(element);
        }
        byte[] encoded = codec.encode(element);
        if (pages.isEmpty() || pages.getLast().remaining() < Integer.BYTES + encoded.length) {
            int pageBytes = pages.isEmpty() ? 0 : Math.min(2 * pages.getLast().capacity(), MAX_PAGE_BYTES);
            pages.add(scratch.allocate(Math.max(Integer.BYTES + encoded.length, pageBytes)));
        }
        if (!addresses.hasRemaining()) {
            addresses = scratch.allocateLongs(2 * addresses.capacity() + 1).put(addresses.flip());
        }
        addresses.put(
                (long) (pages.size() - 1) << Integer.SIZE | pages.getLast().position());
        pages.getLast().putInt(encoded.length).put(encoded);
        return true;
    }

    @Override
    public T get(int index) {
        if (index < decoded.size()) {
            return decoded.get(index);
        }
        long address = addresses.get(index - decoded.size());
        ByteBuffer page = pages.get((int) (address >>> Integer.SIZE));
        byte[] encoded = new byte[page.getInt((int) address)];
        page.get((int) address + Integer.BYTES, encoded);
        return codec.decode(encoded);
    }

    @Override
    public int size() {
        return decoded.size() + addresses.position();
    }
}
