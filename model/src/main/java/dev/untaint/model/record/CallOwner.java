package dev.untaint.model.record;

import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Tag;
import java.nio.ByteBuffer;
import java.util.List;

/** Who repeats a resumable call until it has ended. */
public sealed interface CallOwner {
    /** The outbox that delivers a child request. */
    @Tag(0)
    record Sender() implements CallOwner {}

    /**
     * The calling call.
     *
     * @param splitHash of the caller's key; with {@code shardId}, it finds the present owner of that key
     * @param targetDigest of the callee's key, handler and input
     */
    @Tag(1)
    record Caller(int shardId, int splitHash, int targetDigest) implements CallOwner {}

    /** A client. The first two components are a digest of the idempotency key, the principal and the target. */
    @Tag(2)
    record Client(long digestHigh, long digestLow, long inputDigest) implements CallOwner {
        public static Client create(
                String idempotencyKey, String principal, String key, String handler, long inputDigest) {
            ByteWriter identity = new ByteWriter();
            List.of(idempotencyKey, principal, key, handler).forEach(identity::writeString);
            ByteBuffer digest = computeDigest(identity.toByteArray());
            return new Client(digest.getLong(), digest.getLong(), inputDigest);
        }

        public static long digestInput(byte[] input) {
            return computeDigest(input).getLong();
        }

        private static ByteBuffer computeDigest(byte[] bytes) {
            return ByteBuffer.wrap(Sha256.computeDigest(bytes));
        }
    }
}
