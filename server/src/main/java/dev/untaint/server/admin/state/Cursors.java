package dev.untaint.server.admin.state;

import dev.untaint.model.codec.Codecs;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.server.admin.format.ApiException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/** Encodes the cursors of one list as text. A checksum refuses a truncated one, or that of another list or cluster. */
record Cursors<T>(Class<T> type, String clusterId, String list) {
    String encode(T cursor) {
        byte[] content = Codecs.get(type).encode(cursor);
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES + content.length)
                        .putInt(computeChecksum(content))
                        .put(content)
                        .array());
    }

    /** Throws 400 unless {@code text} is a result of {@link #encode}. */
    T decode(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            byte[] content = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
            if (ByteBuffer.wrap(bytes).getInt() != computeChecksum(content)) {
                throw createRefusal();
            }
            return Codecs.get(type).decode(content);
        } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedDataException _) {
            throw createRefusal();
        }
    }

    private ApiException createRefusal() {
        return ApiException.createInvalid("cursor is not one of the list " + list + " of this cluster");
    }

    private int computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update((clusterId + "/" + list).getBytes(StandardCharsets.UTF_8));
        checksum.update(content);
        return (int) checksum.getValue();
    }
}
