package dev.untaint.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Restores the commands from the entries of {@link EntryEncoder}, in log order. Not thread-safe. */
final class EntryDecoder {
    private @Nullable ByteBuffer partialCommand;

    /** Returns the commands that end in {@code entry}, or throws {@link IllegalStateException} if it is malformed. */
    List<byte[]> decodeEntry(ByteString entry) {
        ByteBuffer input = entry.asReadOnlyByteBuffer();
        requireBytes(input, EntryEncoder.HEADER_BYTES);
        byte version = input.get();
        if (version != EntryEncoder.FORMAT_VERSION) {
            throw new IllegalStateException(
                    "entry format version must be " + EntryEncoder.FORMAT_VERSION + ", got " + version);
        }
        input.position(EntryEncoder.HEADER_BYTES);
        ByteBuffer command = partialCommand;
        List<byte[]> commands = new ArrayList<>();
        while (input.hasRemaining()) {
            if (command == null) {
                command = ByteBuffer.allocate(readCommandLength(input));
            }
            int length = Math.min(command.remaining(), input.remaining());
            input.get(command.array(), command.position(), length);
            command.position(command.position() + length);
            if (!command.hasRemaining()) {
                commands.add(command.array());
                command = null;
            }
        }
        partialCommand = command;
        return commands;
    }

    private static int readCommandLength(ByteBuffer input) {
        requireBytes(input, Integer.BYTES);
        int length = input.getInt();
        // Only a full entry ends within a command, so a short one cannot cause a large allocation.
        int maxLength = input.limit() < EntryEncoder.HEADER_BYTES + EntryEncoder.MAX_PAYLOAD_BYTES
                ? input.remaining()
                : RaftReplica.MAX_COMMAND_BYTES;
        if (length < 0 || length > maxLength) {
            throw new IllegalStateException("command length must be in 0.." + maxLength + ", got " + length);
        }
        return length;
    }

    private static void requireBytes(ByteBuffer input, int byteCount) {
        if (input.remaining() < byteCount) {
            throw new IllegalStateException("entry has " + input.remaining() + " bytes left, expected " + byteCount);
        }
    }

    /** Must be called when a term begins: the previous leader may have committed only a part of a command. */
    void dropIncompleteCommand() {
        partialCommand = null;
    }

    boolean isAtCommandBoundary() {
        return partialCommand == null;
    }
}
