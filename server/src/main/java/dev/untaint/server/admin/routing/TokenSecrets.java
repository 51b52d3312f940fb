package dev.untaint.server.admin.routing;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The secrets of named tokens, of which the cluster stores only hashes. Thread-safe. */
public final class TokenSecrets {
    private static final String SECRET_PREFIX = "untaint_";
    private static final String REDACTED = "[redacted]";
    private static final int SECRET_BYTES = 32;
    private static final Pattern SECRET = Pattern.compile(SECRET_PREFIX + "[0-9a-f]{" + 2 * SECRET_BYTES + "}");
    private static final Pattern NAMED_OR_ROOT_SECRET =
            Pattern.compile("(" + SECRET_PREFIX + ")?[0-9a-f]{" + 2 * SECRET_BYTES + ",}");
    private static final SecureRandom RANDOM = new SecureRandom();

    private TokenSecrets() {}

    public static String createSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        RANDOM.nextBytes(bytes);
        return SECRET_PREFIX + HexFormat.of().formatHex(bytes);
    }

    static boolean isWellFormed(String secret) {
        return SECRET.matcher(secret).matches();
    }

    /**
     * Replaces {@code rootTokens}, also if they are percent-encoded, and all text with the format of a generated
     * secret.
     */
    static String redactSecrets(String text, List<String> rootTokens) {
        // One token may start with another.
        String rootPattern = rootTokens.stream()
                .sorted(Comparator.comparingInt(String::length).reversed())
                .map(token -> token.codePoints()
                        .mapToObj(code -> "(?:\\x{%1$x}|(?i:%%%1$02x))".formatted(code))
                        .collect(Collectors.joining()))
                .collect(Collectors.joining("|"));
        return NAMED_OR_ROOT_SECRET
                .matcher(text.replaceAll(rootPattern, REDACTED))
                .replaceAll(REDACTED);
    }

    /** A secret has 256 random bits, so a fast hash without salt cannot be reversed by search. */
    public static String hashSecret(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException("every JDK has SHA-256", error);
        }
    }
}
