package dev.untaint.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Restores the commands from the entries of {@link EntryEncoder}, in log order. Not thread-safe. */
final class EntryDecoder {
    private long term;
    private @Nullable ByteBuffer partialCommand;

    /** Returns the commands that end in {@code entry}. A command that an earlier term left incomplete is dropped. */
    List<byte[]> decodeEntry(ByteString entry) {
        ByteBuffer input = entry.asReadOnlyByteBuffer();
        byte version = input.get();
        if (version != EntryEncoder.FORMAT_VERSION) {
            throw new IllegalStateException(
                    "entry format version must be " + EntryEncoder.FORMAT_VERSION + ", got " + version);
        }
        long entryTerm = input.getLong();
        ByteBuffer command = entryTerm == term ? partialCommand : null;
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
        term = entryTerm;
        partialCommand = command;
        return commands;
    }

    boolean isAtCommandBoundary() {
        return partialCommand == null;
    }
}
