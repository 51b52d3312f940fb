package dev.untaint.launcher;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceProcessConfig;
import dev.untaint.config.tls.Authority;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.config.tls.Credential;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/**
 * Creates a cluster's certificate authorities, and the certificates of its nodes and gateways, with P-256 keys. Each
 * file is replaced atomically, so a run can be repeated, also after a crash. Not thread-safe.
 */
public final class CertificateIssuer {
    private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3_650);
    private static final Duration LIFETIME = Duration.ofDays(365);
    private static final Duration RENEWAL_PERIOD = Duration.ofDays(60);

    /** Certificates are valid from this long before they are issued, for hosts whose clock is behind. */
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    private static final int SERIAL_BITS = 127;
    private static final int CAUSE_KEY_BYTES = 32;

    /** The steps of a replacement of all authorities, in order. Every machine needs one's files before the next. */
    public enum RotationStep {
        /** Creates new authorities, which are trusted beside the current ones. */
        TRUST,
        /** The new authorities issue all certificates. The old ones stay trusted. */
        ISSUE,
        /** Ends the trust in the old authorities. */
        RETIRE
    }

    private final SecureRandom random = new SecureRandom();
    private final List<Path> writtenFiles = new ArrayList<>();
    private final ClusterTls tls;
    private final Instant now;

    private CertificateIssuer(ClusterTls tls, Instant now) {
        this.tls = tls;
        this.now = now;
    }

    /**
     * Writes each certificate that is missing, names other hosts than the cluster file, or expires within 60 days of
     * {@code now}. Returns the files that it wrote.
     */
    public static List<Path> issueCertificates(ClusterFile cluster, Instant now) {
        return issueCertificates(cluster, now, false);
    }

    /** With {@code mayHaveRunWithoutTls}, the first run keeps the causes valid that were signed with the public key. */
    public static List<Path> issueCertificates(ClusterFile cluster, Instant now, boolean mayHaveRunWithoutTls) {
        ClusterTls tls = requireTls(cluster);
        CertificateIssuer issuer = new CertificateIssuer(tls, now);
        try {
            for (Authority authority : Authority.values()) {
                issuer.createAuthority(authority);
            }
            issuer.createCauseKey(mayHaveRunWithoutTls && !issuer.writtenFiles.isEmpty());
            for (NodeConfig node : cluster.nodes()) {
                Authority authority = node.isLogNodeOrSpare() ? Authority.LOG : Authority.SERVICE;
                issuer.issueCertificate(authority, node.name(), createHostNames(node), tls.getNodeFile(node.name()));
            }
            for (String gateway : cluster.settings().trustedGateways()) {
                issuer.issueCertificate(Authority.GATEWAY, gateway, null, tls.getGatewayFile(gateway));
            }
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new LaunchException("cannot write the certificates in " + tls.getDirectory(), e);
        }
        return List.copyOf(issuer.writtenFiles);
    }

    /** Like {@link #issueCertificates}, for one process that joins {@code service}, and is in no cluster file. */
    public static List<Path> issueJoinCertificate(
            ClusterFile cluster, String name, String service, String host, Instant now) {
        NodeConfig.requireValidName(name);
        require(
                cluster.nodes().stream().noneMatch(node -> node.name().equalsIgnoreCase(name)),
                "the cluster file has a node named %s",
                name);
        CertificateIssuer issuer = new CertificateIssuer(requireTls(cluster), now);
        try {
            issuer.issueCertificate(
                    Authority.SERVICE,
                    name,
                    createHostNames(Stream.of(host, ClusterTls.getServiceHostName(service))),
                    issuer.tls.getNodeFile(name));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new LaunchException("cannot write " + issuer.tls.getNodeFile(name), e);
        }
        return List.copyOf(issuer.writtenFiles);
    }

    /** Returns the files that it wrote. A step can be repeated until the next one has run. */
    public static List<Path> rotateAuthorities(ClusterFile cluster, RotationStep step, Instant now) {
        CertificateIssuer issuer = new CertificateIssuer(requireTls(cluster), now);
        try {
            for (Authority authority : Authority.values()) {
                issuer.rotateAuthority(authority, step);
            }
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new LaunchException("cannot write the authorities in " + issuer.tls.getDirectory(), e);
        }
        if (step == RotationStep.ISSUE) {
            issuer.writtenFiles.addAll(issueCertificates(cluster, now));
        }
        return List.copyOf(issuer.writtenFiles);
    }

    private void rotateAuthority(Authority authority, RotationStep step)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        Path trustFile = tls.getCertificateFile(authority);
        Path keyFile = tls.getAuthorityFile(authority);
        Path nextKeyFile = keyFile.resolveSibling(authority.getName() + ".next.pem");
        List<X509Certificate> trusted = Credential.readCertificates(trustFile);
        X509Certificate current = Credential.readCertificate(keyFile);
        boolean hasNext = Files.exists(nextKeyFile);
        switch (step) {
            case TRUST -> {
                require(
                        hasNext || trusted.size() == 1,
                        "%s has an old authority; run the step retire first",
                        trustFile);
                if (!hasNext) {
                    writeAuthority(authority, nextKeyFile);
                }
                writePem(trustFile, "rw-r--r--", current, Credential.readCertificate(nextKeyFile));
            }
            case ISSUE -> {
                require(trusted.size() > 1, "%s has no new authority; run the step trust first", trustFile);
                if (hasNext) {
                    writePem(trustFile, "rw-r--r--", Credential.readCertificate(nextKeyFile), current);
                    Files.move(nextKeyFile, keyFile, StandardCopyOption.ATOMIC_MOVE);
                }
            }
            case RETIRE -> {
                require(!hasNext, "%s has issued no certificate; run the step issue first", nextKeyFile);
                writePem(trustFile, "rw-r--r--", current);
            }
        }
    }

    private static ClusterTls requireTls(ClusterFile cluster) {
        return ClusterTls.find(cluster)
                .orElseThrow(() -> new InvalidConfigException("the cluster file must have the setting tls_enabled"));
    }

    private void createAuthority(Authority authority)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        if (Files.exists(tls.getCertificateFile(authority))) {
            return;
        }
        Path file = tls.getAuthorityFile(authority);
        if (!Files.exists(file)) {
            writeAuthority(authority, file);
        }
        writePem(tls.getCertificateFile(authority), "rw-r--r--", Credential.readCertificate(file));
    }

    private void writeAuthority(Authority authority, Path file)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPair keys = generateKeys();
        X500Principal subject = ClusterTls.getSubject("untaint-" + authority.getName());
        X509v3CertificateBuilder builder = startCertificate(subject, subject, keys, AUTHORITY_LIFETIME)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        writeCredential(file, keys, signCertificate(builder, keys.getPrivate()));
    }

    /**
     * Tokens outlast certificates, so the key is never replaced. With new authorities TLS starts now, and the key ends
     * with that time, before which tokens had no secret key.
     */
    private void createCauseKey(boolean startsTls) throws IOException {
        if (!Files.exists(tls.getCauseKeyFile())) {
            byte[] key = new byte[CAUSE_KEY_BYTES];
            random.nextBytes(key);
            writeFile(
                    tls.getCauseKeyFile(),
                    "rw-------",
                    HexFormat.of().formatHex(key) + (startsTls ? "." + now.toEpochMilli() : "") + "\n");
        }
    }

    /** {@code hosts} is null for a gateway, which is only a client. */
    private void issueCertificate(Authority authority, String name, @Nullable GeneralNames hosts, Path file)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        if (Files.exists(file) && isCurrent(Credential.read(file), authority, hosts)) {
            return;
        }
        Path authorityFile = tls.getAuthorityFile(authority);
        require(Files.exists(authorityFile), "the certificate of %s needs the missing key %s", name, authorityFile);
        Credential issuer = Credential.read(authorityFile);
        KeyPair keys = generateKeys();
        KeyPurposeId[] purposes = hosts == null
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
        X509v3CertificateBuilder builder = startCertificate(
                        issuer.certificate().getSubjectX500Principal(), ClusterTls.getSubject(name), keys, LIFETIME)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(
                                        issuer.certificate().getPublicKey()));
        if (hosts != null) {
            builder.addExtension(Extension.subjectAlternativeName, false, hosts);
        }
        writeCredential(file, keys, signCertificate(builder, issuer.key()));
    }

    private boolean isCurrent(Credential credential, Authority authority, @Nullable GeneralNames hosts)
            throws GeneralSecurityException {
        if (!credential.hasMatchingKey()
                || !credential.isSignedBy(Credential.readCertificate(tls.getCertificateFile(authority)))) {
            return false;
        }
        X509Certificate certificate = credential.certificate();
        GeneralNames certifiedHosts = GeneralNames.fromExtensions(
                new JcaX509CertificateHolder(certificate).getExtensions(), Extension.subjectAlternativeName);
        return Objects.equals(hosts, certifiedHosts)
                && certificate.getNotAfter().toInstant().isAfter(now.plus(RENEWAL_PERIOD));
    }

    /** A proxy verifies all servers of a pool against one name, which no DNS server needs to know. */
    private static GeneralNames createHostNames(NodeConfig node) {
        String pool = node instanceof ServiceProcessConfig process
                ? ClusterTls.getServiceHostName(process.service())
                : "admin.untaint.internal";
        return createHostNames(Stream.of(node.host(), node.getBaseUrl().getHost(), pool));
    }

    private static GeneralNames createHostNames(Stream<String> hosts) {
        return new GeneralNames(hosts.map(host -> host.replaceAll("[\\[\\]]", ""))
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private X509v3CertificateBuilder startCertificate(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration lifetime)
            throws IOException, GeneralSecurityException {
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_BITS, random),
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(lifetime)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
    }

    private void writeCredential(Path file, KeyPair keys, X509Certificate certificate) throws IOException {
        Files.createDirectories(tls.getDirectory());
        Files.createDirectories(
                file.getParent(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        writePem(file, "rw-------", certificate, new JcaPKCS8Generator(keys.getPrivate(), null));
    }

    private void writePem(Path file, String mode, Object... blocks) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object block : blocks) {
                writer.writeObject(block);
            }
        }
        writeFile(file, mode, text.toString());
    }

    private void writeFile(Path file, String mode, String text) throws IOException {
        Path temporary = Files.createTempFile(
                file.getParent(),
                null,
                null,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
        Files.writeString(temporary, text, StandardOpenOption.SYNC);
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        writtenFiles.add(file);
    }
}
