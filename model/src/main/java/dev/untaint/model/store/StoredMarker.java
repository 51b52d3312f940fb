package dev.untaint.model.store;

import dev.untaint.model.codec.Codec;
import dev.untaint.model.codec.Codecs;
import dev.untaint.model.record.Outcome;
import org.jspecify.annotations.Nullable;

/** Rejects a second delivery of a child request. {@code outcome} is present if the first step was also the last. */
public record StoredMarker(long dueMillis, @Nullable Outcome outcome) {
    public static final Codec<StoredMarker> CODEC = Codecs.get(StoredMarker.class);
}
