package dev.untaint.model.store;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.Evolvable;
import dev.untaint.model.record.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * An emit of a command's new run that is on a worklist, and is executed only if an operator releases it.
 *
 * @param emit has that one emit. Null once it is released.
 */
@Evolvable
public record ListedEmit(String key, StreamRecord.@Nullable EmitsDeferred emit) {
    public static final Codec<ListedEmit> CODEC = Codecs.get(ListedEmit.class);

    public static @Nullable ListedEmit read(Store store, long effectId) {
        byte[] value = store.get(Table.LISTED_EMIT.createKey(effectId));
        return value == null ? null : CODEC.decode(value);
    }

    Mutation createEntry(long effectId) {
        return new Mutation(Table.LISTED_EMIT.createKey(effectId), CODEC.encode(this));
    }
}
