package dev.untaint.model.record;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The digest for data that an attacker may control. */
public final class Sha256 {
    public static final int DIGEST_BYTES = 32;

    private Sha256() {}

    public static byte[] computeDigest(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException("the JDK lacks SHA-256", error);
        }
    }
}
