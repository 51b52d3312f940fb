package dev.untaint.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.model.record.JsonMarker;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The output of a root call on an embedded shard, whose caller gets an object. It is a client's response if that reads
 * back, and otherwise canonical JSON, which must not reach a client, since it has private fields. Thread-safe.
 */
public final class EmbeddedOutput {
    private EmbeddedOutput() {}

    /** Throws {@link HandlerFailedException} if the response reads back differently, and no canonical JSON exists. */
    public static byte[] encode(@Nullable Object output, Class<?> type) {
        byte[] response = JsonCodec.encodeResponse(output);
        if (output == null) {
            return response;
        }
        try {
            return ReadBackComparison.findLostState(output, JsonCodec.decode(response, type), type) == null
                    ? response
                    : encodeFields(output, type);
        } catch (JacksonException _) {
            try {
                return encodeFields(output, type);
            } catch (HandlerFailedException _) {
                return response; // The caller has another type for this JSON, or reports the failure itself.
            }
        }
    }

    /** Requires that {@code json} is a response, or that {@code type} is the output type of its handler. */
    public static <T> @Nullable T decode(byte[] json, Class<T> type) {
        return JsonMarker.isMarked(json)
                ? type.cast(new CanonicalJson().decode(json, type).getValue())
                : JsonCodec.decode(json, type);
    }

    /** Returns what a shard that is not embedded would have responded. */
    public static byte[] toResponse(byte[] json, Class<?> type) {
        return JsonCodec.encodeResponse(decode(json, type));
    }

    private static byte[] encodeFields(Object output, Class<?> type) {
        byte[] json = new CanonicalJson().encodeVerified(output, type, null).json();
        // A stored scalar has no marker, but its zone id must not reach a client either.
        return JsonMarker.isMarked(json) ? json : (new String(json, UTF_8) + JsonMarker.SUFFIX).getBytes(UTF_8);
    }
}
