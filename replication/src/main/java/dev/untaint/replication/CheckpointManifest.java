package dev.untaint.replication;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The last entry that a checkpoint covers, and its files. Encoded with a format version and a CRC-32C.
 *
 * <p>A file is hashed once, when it first appears in a checkpoint. The digests verify a transfer, and let a replica
 * skip the files that it already has.
 */
record CheckpointManifest(TermIndex lastEntry, List<StateFile> files) {
    static final CheckpointManifest EMPTY = new CheckpointManifest(TermIndex.INITIAL_VALUE, List.of());

    private static final int FORMAT_VERSION = 1;
    private static final int COPY_BUFFER_BYTES = 256 << 10;

    /** A file by its path below the checkpoint's state directory, with the hexadecimal SHA-256 of its content. */
    record StateFile(String name, long sizeBytes, String digest) {
        StateFile {
            if (Path.of(name).isAbsolute() || Path.of(name).normalize().startsWith("..")) {
                throw new IllegalArgumentException("name must be a path below the checkpoint, got " + name);
            }
            if (!digest.chars().allMatch(HexFormat::isHexDigit)) {
                throw new IllegalArgumentException("digest must be hexadecimal, got " + digest);
            }
        }
    }

    /** Copies exactly {@code sizeBytes} and returns their digest. */
    static String copyAndDigest(InputStream input, OutputStream output, long sizeBytes) throws IOException {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        byte[] buffer = new byte[(int) Math.min(sizeBytes, COPY_BUFFER_BYTES)];
        for (long remainingBytes = sizeBytes; remainingBytes > 0; ) {
            int length = input.read(buffer, 0, (int) Math.min(remainingBytes, buffer.length));
            if (length < 0) {
                throw new EOFException(remainingBytes + " of " + sizeBytes + " bytes are missing");
            }
            digest.update(buffer, 0, length);
            output.write(buffer, 0, length);
            remainingBytes -= length;
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    static CheckpointManifest decode(byte[] bytes) throws IOException {
        int length = bytes.length - Integer.BYTES;
        if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
            throw new CorruptStateException("checksum mismatch in the checkpoint manifest");
        }
        DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
        int version = input.readInt();
        if (version != FORMAT_VERSION) {
            throw new IOException("manifest format version must be " + FORMAT_VERSION + ", got " + version);
        }
        TermIndex lastEntry = TermIndex.valueOf(input.readLong(), input.readLong());
        List<StateFile> files = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            try {
                files.add(new StateFile(input.readUTF(), input.readLong(), input.readUTF()));
            } catch (IllegalArgumentException e) {
                throw new IOException("invalid file in the checkpoint manifest: " + e.getMessage(), e);
            }
        }
        return new CheckpointManifest(lastEntry, files);
    }

    byte[] encode() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        output.writeInt(FORMAT_VERSION);
        output.writeLong(lastEntry.getTerm());
        output.writeLong(lastEntry.getIndex());
        output.writeInt(files.size());
        for (StateFile file : files) {
            output.writeUTF(file.name());
            output.writeLong(file.sizeBytes());
            output.writeUTF(file.digest());
        }
        output.writeInt(computeChecksum(bytes.toByteArray(), bytes.size()));
        return bytes.toByteArray();
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
