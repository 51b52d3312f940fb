package dev.untaint.core.store;

import dev.untaint.core.codec.Codec;
import dev.untaint.core.codec.Codecs;
import dev.untaint.core.record.Outcome;
import org.jspecify.annotations.Nullable;

/** Rejects a second delivery of a child request. {@code outcome} is present if the first step was also the last. */
public record StoredMarker(long dueMillis, @Nullable Outcome outcome) {
    public static final Codec<StoredMarker> CODEC = Codecs.get(StoredMarker.class);
}
