package dev.untaint.analysis.history;

import dev.untaint.model.record.StreamPage;
import dev.untaint.model.store.StoreLayout;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the fields of single keys from a stream's snapshot. */
public final class KeyPages {
    /** Each further read of a key is twice as large. */
    private static final int FIRST_READ_BYTES = 1_024;

    private KeyPages() {}

    /** Returns the fields of {@code keys} from {@code cursor} on, with the lowest position of all reads. */
    public static StreamPage.Base readPage(
            History history, int shardId, List<String> keys, byte @Nullable [] cursor, int maxBytes) {
        BasePageBuilder page = new BasePageBuilder(maxBytes);
        long position = Long.MAX_VALUE;
        for (byte[] prefix : keys.stream()
                .map(StoreLayout::createKeyPrefix)
                .sorted(Arrays::compareUnsigned)
                .toList()) {
            byte[] next = Arrays.compareUnsigned(cursor, prefix) > 0 ? cursor : prefix;
            for (int readBytes = FIRST_READ_BYTES;
                    next != null && StoreLayout.hasPrefix(next, prefix);
                    readBytes = Math.min(2 * readBytes, maxBytes)) {
                var part = (StreamPage.Base) history.fetchLatest(shardId, 0, next, readBytes);
                position = Math.min(position, part.basePosition());
                for (int index = 0;
                        index < part.keys().size()
                                && StoreLayout.hasPrefix(part.keys().get(index), prefix);
                        index++) {
                    if (!page.add(part.keys().get(index), part.values().get(index))) {
                        return page.build(position);
                    }
                }
                next = part.nextCursor();
            }
        }
        return page.build(position);
    }
}
