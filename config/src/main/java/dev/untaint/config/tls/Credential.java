package dev.untaint.config.tls;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.config.InvalidConfigException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** A private key with its certificate. Both are in one PEM file, so that a renewal replaces them atomically. */
public record Credential(PrivateKey key, X509Certificate certificate) {
    /** Throws {@link InvalidConfigException} if {@code file} is missing, invalid or readable by every user. */
    public static Credential read(Path file) {
        X509Certificate certificate = readCertificate(file);
        try {
            require(
                    !Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ),
                    "%s holds a private key and is readable by every user; set its mode to 600",
                    file);
            PrivateKey key = KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(
                            readBlocks(file, "PRIVATE KEY").getFirst()));
            return new Credential(key, certificate);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new InvalidConfigException("cannot read the private key in " + file + ": " + e, e);
        }
    }

    /** Returns whether {@link #key} belongs to the public key of {@link #certificate}. */
    public boolean hasMatchingKey() {
        String algorithm = switch (key.getAlgorithm()) {
            case "EC" -> "SHA256withECDSA";
            case "RSA" -> "SHA256withRSA";
            default -> key.getAlgorithm();
        };
        try {
            Signature signature = Signature.getInstance(algorithm);
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException e) {
            throw new InvalidConfigException(
                    "cannot sign with the key of " + certificate.getSubjectX500Principal() + ": " + e, e);
        }
    }

    public boolean isSignedBy(X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    /** Returns the first certificate in {@code file}. */
    public static X509Certificate readCertificate(Path file) {
        return readCertificates(file).getFirst();
    }

    /** Returns one or more certificates. */
    public static List<X509Certificate> readCertificates(Path file) {
        try {
            List<X509Certificate> certificates = new ArrayList<>();
            for (byte[] block : readBlocks(file, "CERTIFICATE")) {
                certificates.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
            }
            return certificates;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new InvalidConfigException(
                    "cannot read the certificate in %s (%s); 'untaint tls create' writes it"
                            .formatted(file, e.getClass().getSimpleName()),
                    e);
        }
    }

    private static List<byte[]> readBlocks(Path file, String label) throws IOException {
        List<byte[]> blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END")
                .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                .results()
                .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                .toList();
        require(!blocks.isEmpty(), "%s has no PEM block with the label %s", file, label);
        return blocks;
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
