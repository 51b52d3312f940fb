package dev.untaint.backup.format;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** A file of a backup, which is named after the hexadecimal SHA-256 of its content. */
public record Blob(String digest, int sizeBytes) {
    static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

    public Blob {
        if (!DIGEST.matcher(digest).matches()) {
            throw new IllegalArgumentException("digest must match " + DIGEST + ", but is " + digest);
        }
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException(error);
        }
    }

    static Blob of(byte[] content) {
        return new Blob(HexFormat.of().formatHex(createDigest().digest(content)), content.length);
    }

    public String getName() {
        return "data/" + digest.substring(0, 2) + "/" + digest;
    }
}
