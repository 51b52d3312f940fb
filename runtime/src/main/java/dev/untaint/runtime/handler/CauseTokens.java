package dev.untaint.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.untaint.api.ErrorCode;
import dev.untaint.api.InvalidRequestException;
import dev.untaint.api.UntaintException;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.RestoreSource;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.MalformedDataException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Sha256;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

    /** Without TLS every client can act as any node, so the key need not be secret. */
    private static final SecretKeySpec PUBLIC_KEY = new SecretKeySpec(HEADER.getBytes(UTF_8), ALGORITHM);

    private static final Pattern KEY_WITH_TLS_START = Pattern.compile(".*\\.(\\d{13})");

    private final String clusterId;
    private final List<RestoreSource> sources;
    private final Supplier<byte[]> keyLoader;
    private volatile @Nullable SecretKeySpec key;

    /** {@code keyLoader} is called at the first use, and again while it throws {@link InvalidConfigException}. */
    CauseTokens(String clusterId, List<RestoreSource> sources, Supplier<byte[]> keyLoader) {
        this.sources = sources;
        this.clusterId = clusterId;
        this.keyLoader = keyLoader;
    }

    public static CauseTokens create(ClusterFile cluster) {
        return new CauseTokens(
                cluster.clusterId(),
                cluster.restoredFrom(),
                () -> ClusterTls.find(cluster).map(ClusterTls::readCauseKey).orElseGet(PUBLIC_KEY::getEncoded));
    }

    /** Throws {@link UntaintException} if the key is missing. */
    public String sign(Cause cause) {
        var token = new ByteWriter();
        token.writeByte(VERSION);
        Cause.CODEC.write(token, cause);
        token.writeRaw(computeSignature(getKey(), clusterId, token.getArray(), token.size()), 0, SIGNATURE_BYTES);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
    }

    /**
     * Throws {@link UntaintException} unless this cluster, or one that it was restored from, has signed {@code token}.
     */
    public Cause verify(String token) {
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(token);
        } catch (IllegalArgumentException _) {
            throw createRefusal();
        }
        int length = bytes.length - SIGNATURE_BYTES;
        if (length <= 0 || bytes[0] != VERSION) {
            throw createRefusal();
        } else if (isSignedBy(clusterId, bytes, length)) {
            return decodeCause(bytes, length);
        }
        return sources.stream()
                .filter(source -> isSignedBy(source.clusterId(), bytes, length))
                .findFirst()
                .map(source -> adoptCause(decodeCause(bytes, length), source))
                .orElseThrow(CauseTokens::createRefusal);
    }

    private boolean isSignedBy(String signerId, byte[] token, int length) {
        byte[] signature = Arrays.copyOfRange(token, length, token.length);
        return MessageDigest.isEqual(computeSignature(getKey(), signerId, token, length), signature)
                || (MessageDigest.isEqual(computeSignature(PUBLIC_KEY, signerId, token, length), signature)
                        && precedesTls(token, length));
    }

    /** Anyone can write a token with the public key, so no part of it is trusted to be well-formed. */
    private boolean precedesTls(byte[] token, int length) {
        Matcher matcher = KEY_WITH_TLS_START.matcher(new String(getKey().getEncoded(), UTF_8));
        if (!matcher.matches()) {
            return false;
        }
        long limitMillis = Long.parseLong(matcher.group(1));
        Cause cause;
        try {
            cause = decodeCause(token, length);
        } catch (MalformedDataException _) {
            return false;
        }
        return Ids.isEmitId(cause.emitId())
                && cause.epoch() >= 0
                && cause.delayMillis() >= 0
                && cause.timestamp() >= 0
                && Timestamps.getTimeMillis(cause.timestamp()) <= limitMillis
                && cause.effectId() > Ids.NONE
                && Ids.getTimeMillis(cause.effectId()) <= limitMillis
                && cause.requestId() > Ids.NONE
                && (Ids.isDerived(cause.requestId()) || Ids.getTimeMillis(cause.requestId()) <= limitMillis);
    }

    private static Cause decodeCause(byte[] token, int length) {
        return Cause.CODEC.decode(Arrays.copyOfRange(token, 1, length));
    }

    /** The original's later epochs name other repairs than this cluster's, all of which may revoke the cause. */
    private static Cause adoptCause(Cause cause, RestoreSource source) {
        if (Ids.getTimeMillis(cause.effectId()) > source.idLimitMillis() && cause.kind() != Cause.Kind.RECONCILED) {
            throw new UntaintException(
                    ErrorCode.REQUEST_UNDONE,
                    "the effect in the header " + HEADER
                            + " was emitted after the backup that this cluster has restored");
        }
        return new Cause(
                cause.requestId(),
                cause.effectId(),
                cause.emitId(),
                Math.min(cause.epoch(), source.epoch()),
                cause.timestamp(),
                cause.kind(),
                cause.typeId(),
                cause.delayMillis());
    }

    private static InvalidRequestException createRefusal() {
        return new InvalidRequestException("the header " + HEADER + " is not the token of an effect of this cluster");
    }

    private static byte[] computeSignature(SecretKeySpec signingKey, String signerId, byte[] content, int length) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(signingKey);
            mac.update(Sha256.computeDigest(signerId.getBytes(UTF_8)));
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
