package dev.untaint.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Restores the commands from the entries of {@link EntryEncoder}, in log order. Not thread-safe. */
final class EntryDecoder {
    private @Nullable ByteBuffer partialCommand;

    /** Returns the commands that end in {@code entry}. */
    List<byte[]> decodeEntry(ByteString entry) {
        ByteBuffer input = entry.asReadOnlyByteBuffer();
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
                command = ByteBuffer.allocate(input.getInt());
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

    /** Must be called when a term begins: the previous leader may have committed only a part of a command. */
    void dropIncompleteCommand() {
        partialCommand = null;
    }

    boolean isAtCommandBoundary() {
        return partialCommand == null;
    }
}
