package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Sha256;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Signs and verifies the values of the header {@code Untaint-Cause}: a version, the {@link Cause} and 128 bits of an
 * HMAC, in base64url. Thread-safe.
 */
public final class CauseTokens {
    public static final String HEADER = "Untaint-Cause";

    private static final String ALGORITHM = "HmacSHA256";
    private static final int VERSION = 1;
    private static final int SIGNATURE_BYTES = 16;

    private final String clusterId;
    private final Supplier<byte[]> keyLoader;
    private volatile @Nullable SecretKeySpec key;

    /** {@code keyLoader} is called at the first use, and again while it throws {@link InvalidConfigException}. */
    CauseTokens(String clusterId, Supplier<byte[]> keyLoader) {
        this.clusterId = clusterId;
        this.keyLoader = keyLoader;
    }

    /** Without TLS every client can act as any node, so the key need not be secret. */
    public static CauseTokens create(ClusterFile cluster) {
        return new CauseTokens(
                cluster.clusterId(),
                () -> ClusterTls.find(cluster).map(ClusterTls::readCauseKey).orElseGet(() -> HEADER.getBytes(UTF_8)));
    }

    /** Throws {@link UntaintException} if the key is missing. */
    public String sign(Cause cause) {
        var token = new ByteWriter();
        token.writeByte(VERSION);
        Cause.CODEC.write(token, cause);
        token.writeRaw(computeSignature(token.getArray(), token.size()), 0, SIGNATURE_BYTES);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
    }

    /** Throws {@link UntaintException} unless a process of this cluster has signed {@code token}. */
    public Cause verify(String token) {
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(token);
        } catch (IllegalArgumentException _) {
            throw createRefusal();
        }
        int length = bytes.length - SIGNATURE_BYTES;
        if (length <= 0
                || bytes[0] != VERSION
                || !MessageDigest.isEqual(
                        computeSignature(bytes, length), Arrays.copyOfRange(bytes, length, bytes.length))) {
            throw createRefusal();
        }
        return Cause.CODEC.decode(Arrays.copyOfRange(bytes, 1, length));
    }

    private static InvalidRequestException createRefusal() {
        return new InvalidRequestException("the header " + HEADER + " is not the token of an effect of this cluster");
    }

    private byte[] computeSignature(byte[] content, int length) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(getKey());
            mac.update(Sha256.computeDigest(clusterId.getBytes(UTF_8)));
            mac.update(content, 0, length);
            return Arrays.copyOf(mac.doFinal(), SIGNATURE_BYTES);
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException("the JDK lacks " + ALGORITHM, error);
        }
    }

    private SecretKeySpec getKey() {
        SecretKeySpec loaded = key;
        if (loaded == null) {
            try {
                loaded = new SecretKeySpec(keyLoader.get(), ALGORITHM);
            } catch (InvalidConfigException error) {
                throw new UntaintException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()));
            }
            key = loaded;
        }
        return loaded;
    }
}
