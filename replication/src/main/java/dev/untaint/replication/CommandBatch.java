package dev.untaint.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The commands that end in consecutive committed entries. No command continues after the {@code last} one.
 *
 * <pre>
 * | format version: 4 | last index, term and term id: 8 each | command count: 4 | command ... |
 * command: | length: 4 | bytes |
 * </pre>
 */
public record CommandBatch(LogPosition last, List<byte[]> commands) {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

    public byte[] encode() {
        ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES
                + commands.stream()
                        .mapToInt(command -> Integer.BYTES + command.length)
                        .sum());
        output.putInt(FORMAT_VERSION).putLong(last.index()).putLong(last.term()).putLong(last.termId());
        output.putInt(commands.size());
        commands.forEach(command -> output.putInt(command.length).put(command));
        return output.array();
    }

    /** Reads the component {@code last} of an encoded batch. */
    public static LogPosition readLastPosition(byte[] encoded) throws IOException {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        if (encoded.length < HEADER_BYTES || input.getInt() != FORMAT_VERSION) {
            throw new IOException("a batch of commands must start with format version " + FORMAT_VERSION);
        }
        return new LogPosition(input.getLong(), input.getLong(), input.getLong());
    }

    public static CommandBatch decode(byte[] encoded) throws IOException {
        LogPosition last = readLastPosition(encoded);
        ByteBuffer input = ByteBuffer.wrap(encoded).position(HEADER_BYTES - Integer.BYTES);
        List<byte[]> commands = new ArrayList<>();
        for (int remaining = input.getInt(); remaining > 0; remaining--) {
            byte[] command = new byte[input.getInt()];
            input.get(command);
            commands.add(command);
        }
        return new CommandBatch(last, commands);
    }
}
