package dev.untaint.replication;

import dev.untaint.testkit.fuzz.Fuzzer;
import dev.untaint.testkit.fuzz.RandomValues;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** The decoders between replicas, without a socket. It is in this module to share the {@link Fuzzer}. */
class ReplicationFuzzTest {
    @Test
    void decodesEntries() {
        Fuzzer.fuzzDecoder(
                random -> {
                    EntryEncoder encoder = new EntryEncoder(1);
                    for (int remaining = random.nextInt(4); remaining >= 0; remaining--) {
                        encoder.addCommand(RandomValues.createBytes(random));
                    }
                    return encoder.encodeNextEntry().toByteArray();
                },
                input -> new EntryDecoder().decodeEntry(ByteString.copyFrom(input)),
                IllegalStateException.class);
    }

    @Test
    void decodesManifestsWithAValidChecksum() throws IOException {
        var file = new CheckpointManifest.StateFile("history/segment-1", 10, "00ff");
        byte[] manifest = new CheckpointManifest(TermIndex.valueOf(1, 2), List.of(file, file)).encode();
        Fuzzer.fuzzDecoder(
                _ -> Arrays.copyOf(manifest, manifest.length - Integer.BYTES),
                content -> {
                    CRC32C checksum = new CRC32C();
                    checksum.update(content);
                    CheckpointManifest.decode(ByteBuffer.allocate(content.length + Integer.BYTES)
                            .put(content)
                            .putInt((int) checksum.getValue())
                            .array());
                },
                IOException.class);
    }

    @Test
    void decodesRequestsAndReplies() throws IOException {
        MemorySocket output = new MemorySocket(new byte[0]);
        PeerConnection sender = new PeerConnection(output, 0);
        sender.beginRequest(PeerConnection.RequestType.APPEND_ENTRIES);
        sender.writeMessage(AppendEntriesRequestProto.newBuilder()
                .setLeaderTerm(3)
                .addEntries(LogEntryProto.newBuilder().setTerm(3).setIndex(7))
                .build());
        sender.sendProgress();
        new PeerStatus(3, TermIndex.valueOf(3, 7), PeerStatus.Health.CAUGHT_UP, true, true, LogLineage.EMPTY)
                .sendReply(sender);
        sender.getOutput().flush();
        Fuzzer.fuzzDecoder(
                _ -> output.written.toByteArray(),
                input -> {
                    PeerConnection receiver = new PeerConnection(new MemorySocket(input), 0);
                    receiver.readRequestType();
                    receiver.readMessage(AppendEntriesRequestProto.parser());
                    receiver.awaitReply();
                    PeerStatus.readFrom(receiver);
                },
                IOException.class);
    }

    private static final class MemorySocket extends Socket {
        private final ByteArrayOutputStream written = new ByteArrayOutputStream();
        private final byte[] input;

        MemorySocket(byte[] input) {
            this.input = input;
        }

        @Override
        public InputStream getInputStream() {
            return new ByteArrayInputStream(input);
        }

        @Override
        public OutputStream getOutputStream() {
            return written;
        }

        @Override
        public void setTcpNoDelay(boolean enabled) {}

        @Override
        public void setSoTimeout(int timeoutMillis) {}
    }
}
