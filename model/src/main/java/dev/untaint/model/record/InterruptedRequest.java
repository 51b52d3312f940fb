package dev.untaint.model.record;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A request that has ended without all its steps, and that an administrator has not dismissed.
 *
 * @param input only of a request that an old resubmission has left, since it has to be run by hand
 */
public record InterruptedRequest(ChildSummary request, String reason, byte @Nullable [] input) {
    /** Reports recognize a dropped child by this text, so it is part of the format. */
    public static final String DROP_REASON =
            "a repair has dropped it, but its sender is past the retention and keeps its writes";

    /** Decodes an entry of the store, which has no reason if a {@link StreamRecord.SendInterrupted} wrote it. */
    public static InterruptedRequest decode(byte[] value) {
        ByteReader reader = new ByteReader(value);
        return new InterruptedRequest(
                ChildSummary.CODEC.read(reader),
                reader.hasRemaining() ? reader.readString() : "a crash has interrupted it",
                reader.hasRemaining() ? reader.readBytes() : null);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter();
        ChildSummary.CODEC.write(writer, request);
        writer.writeString(reason);
        if (input != null) {
            writer.writeBytes(input);
        }
        return writer.toByteArray();
    }
}
