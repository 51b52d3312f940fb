package dev.untaint.shard.effect;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.Sha256;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Stands for a key of any size. It has 127 bits of SHA-256, since an attacker chooses payloads. {@code low} is odd. */
record Digest(long high, long low) {
    static Digest compute(Consumer<ByteWriter> content) {
        var writer = new ByteWriter();
        content.accept(writer);
        ByteBuffer hash = ByteBuffer.wrap(Sha256.computeDigest(writer.toByteArray()));
        return new Digest(hash.getLong(), hash.getLong() | 1);
    }

    /** Different pairs have different digests. */
    static Digest ofPair(long id, int number) {
        return new Digest(id, 2L * number + 1);
    }

    static Digest ofId(long id) {
        return new Digest(id, 1);
    }
}
