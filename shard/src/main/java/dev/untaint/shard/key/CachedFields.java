package dev.untaint.shard.key;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The cached fields of one key: a linked list, which gets a hash index once it is long. Not thread-safe. */
final class CachedFields {
    private static final int MAX_UNINDEXED_COUNT = 8;

    private @Nullable CachedField first;
    private @Nullable Map<String, CachedField> index;
    private int count;

    /** The other fields follow by {@link CachedField#next}, in no particular order. */
    @Nullable CachedField getFirst() {
        return first;
    }

    @Nullable CachedField find(String name) {
        if (index != null) {
            return index.get(name);
        }
        CachedField field = first;
        while (field != null && !field.name.equals(name)) {
            field = field.next;
        }
        return field;
    }

    /** No field of the list may have the same name. */
    void add(CachedField field) {
        field.next = first;
        first = field;
        count++;
        if (index != null) {
            index.put(field.name, field);
        } else if (count > MAX_UNINDEXED_COUNT) {
            index = new HashMap<>();
            for (CachedField listed = field; listed != null; listed = listed.next) {
                index.put(listed.name, listed);
            }
        }
    }

    void removeIf(Predicate<CachedField> filter) {
        CachedField field = first;
        first = null;
        index = null;
        count = 0;
        while (field != null) {
            CachedField next = field.next;
            if (!filter.test(field)) {
                add(field);
            }
            field = next;
        }
    }
}
