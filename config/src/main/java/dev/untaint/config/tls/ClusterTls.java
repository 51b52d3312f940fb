package dev.untaint.config.tls;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.TextFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * The TLS files of a cluster, and the contexts for each kind of connection. Immutable. The files are read when a
 * context is created, and a missing or invalid one throws {@link InvalidConfigException}. A context reads them again
 * for its first connection after a change.
 *
 * <p>A certificate's subject is the name of its node or gateway. Nodes identify each other by that, and HTTPS clients
 * by the host.
 */
public final class ClusterTls {
    /** The only version that a node accepts. It has no renegotiation, so a connection keeps its identity. */
    public static final String PROTOCOL = "TLSv1.3";

    private static final char[] NO_PASSWORD = {};
    private static final int MIN_CAUSE_KEY_LENGTH = 32;

    private final Path directory;
    private final List<String> gateways;

    private ClusterTls(Path directory, List<String> gateways) {
        this.directory = directory;
        this.gateways = gateways;
    }

    private ClusterTls(ClusterFile cluster) {
        this(
                cluster.adminTokenFile().resolveSibling(cluster.settings().tlsDirectory()),
                cluster.settings().trustedGateways());
    }

    /** For a process that has no cluster file yet. */
    public static ClusterTls openDirectory(Path directory) {
        return new ClusterTls(directory, List.of());
    }

    /** Returns empty unless the cluster has the setting {@code tls_enabled}. */
    public static Optional<ClusterTls> find(ClusterFile cluster) {
        return cluster.settings().tlsEnabled() ? Optional.of(new ClusterTls(cluster)) : Optional.empty();
    }

    /** Returns the subject in the certificate of the node or gateway {@code name}. */
    public static X500Principal getSubject(String name) {
        return new X500Principal("CN=" + name);
    }

    /** Returns the host name that the certificates of all processes of {@code service} have. */
    public static String getServiceHostName(String service) {
        return service + ".service.untaint.internal";
    }

    /** Returns an engine for one connection. The caller decides whether a server asks for a certificate. */
    public static SSLEngine createEngine(SSLContext context, boolean isClient) {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(isClient);
        engine.setEnabledProtocols(new String[] {PROTOCOL});
        return engine;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the file with the trusted certificates of {@code authority}. The first one issues new certificates. */
    public Path getCertificateFile(Authority authority) {
        return directory.resolve(authority.getName() + ".crt");
    }

    /** Returns the file that only the machine that issues certificates needs. */
    public Path getAuthorityFile(Authority authority) {
        return directory.resolve("authorities").resolve(authority.getName() + ".pem");
    }

    public Path getNodeFile(String nodeName) {
        return directory.resolve("nodes").resolve(nodeName + ".pem");
    }

    /** Returns the file with the key with which all services' processes sign the causes of effects. */
    public Path getCauseKeyFile() {
        return directory.resolve("cause.key");
    }

    /** Throws {@link InvalidConfigException} if the file is missing or too short. */
    public byte[] readCauseKey() {
        try {
            String key = TextFiles.readString(getCauseKeyFile()).strip();
            require(
                    key.length() >= MIN_CAUSE_KEY_LENGTH,
                    "%s must have at least %d characters",
                    getCauseKeyFile(),
                    MIN_CAUSE_KEY_LENGTH);
            return key.getBytes(StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new InvalidConfigException(
                    "cannot read " + getCauseKeyFile() + "; 'untaint tls create' writes it", e);
        }
    }

    public Path getGatewayFile(String gatewayName) {
        return directory.resolve("gateways").resolve(gatewayName + ".pem");
    }

    /** Returns a context that presents the certificate of {@code nodeName}, and accepts those of {@code trusted}. */
    public SSLContext createNodeContext(String nodeName, Authority... trusted) {
        return watchContext(List.of(getNodeFile(nodeName)), () -> readNodeCredential(nodeName), trusted);
    }

    private Credential readNodeCredential(String nodeName) {
        Path file = getNodeFile(nodeName);
        Credential credential = readCredential(file, nodeName);
        require(
                Stream.of(Authority.LOG, Authority.SERVICE)
                        .flatMap(authority -> Credential.readCertificates(getCertificateFile(authority)).stream())
                        .anyMatch(credential::isSignedBy),
                "%s is not signed by an authority in %s; 'untaint tls create' renews it",
                file,
                directory);
        return credential;
    }

    /** Returns a context that accepts only log nodes as servers. The client authenticates with a token. */
    public SSLContext createAdminClientContext() {
        return createContext(null, Authority.LOG);
    }

    /** Returns a context for calling services, as the first trusted gateway whose key is on this machine, if any. */
    public SSLContext createIngressClientContext() {
        return gateways.stream()
                .filter(name -> Files.exists(getGatewayFile(name)))
                .findFirst()
                .map(name -> watchContext(
                        List.of(getGatewayFile(name)),
                        () -> readCredential(getGatewayFile(name), name),
                        Authority.SERVICE))
                .orElseGet(() -> createContext(null, Authority.SERVICE));
    }

    /** Returns a context that presents {@code credential}, if any, and accepts the certificates of {@code trusted}. */
    public SSLContext createContext(@Nullable Credential credential, Authority... trusted) {
        return watchContext(List.of(), () -> credential, trusted);
    }

    /** Follows the earliest expiry among the certificates that {@code nodeName} needs to connect to other nodes. */
    Supplier<Instant> watchExpiry(String nodeName) {
        Path file = getNodeFile(nodeName);
        Path logAuthority = getCertificateFile(Authority.LOG);
        Path serviceAuthority = getCertificateFile(Authority.SERVICE);
        return new ReloadingValue<>(
                List.of(file, logAuthority, serviceAuthority),
                () -> Stream.of(
                                readCredential(file, nodeName).certificate(),
                                Credential.readCertificate(logAuthority),
                                Credential.readCertificate(serviceAuthority))
                        .map(certificate -> certificate.getNotAfter().toInstant())
                        .min(Comparator.naturalOrder())
                        .orElseThrow());
    }

    private SSLContext watchContext(
            List<Path> credentialFiles, Supplier<@Nullable Credential> credential, Authority... trusted) {
        List<Path> files = Stream.concat(
                        credentialFiles.stream(), Stream.of(trusted).map(this::getCertificateFile))
                .toList();
        return new DelegatingSslContext(new ReloadingValue<>(files, () -> loadContext(credential.get(), trusted)));
    }

    private SSLContext loadContext(@Nullable Credential credential, Authority... trusted) {
        try {
            KeyStore keys = createEmptyStore();
            if (credential != null) {
                keys.setKeyEntry("own", credential.key(), NO_PASSWORD, new Certificate[] {credential.certificate()});
            }
            KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keyManagers.init(keys, NO_PASSWORD);
            KeyStore anchors = createEmptyStore();
            for (Authority authority : trusted) {
                for (X509Certificate certificate : Credential.readCertificates(getCertificateFile(authority))) {
                    anchors.setCertificateEntry(Integer.toString(anchors.size()), certificate);
                }
            }
            TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
            trustManagers.init(anchors);
            SSLContext context = SSLContext.getInstance(PROTOCOL);
            context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new InvalidConfigException("cannot use the certificates in " + directory + ": " + e, e);
        }
    }

    /** The store stays in memory. PKCS12 would derive an encryption key for it, which delays start-up. */
    private static KeyStore createEmptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    private static Credential readCredential(Path file, String name) {
        Credential credential = Credential.read(file);
        X500Principal subject = credential.certificate().getSubjectX500Principal();
        require(subject.equals(getSubject(name)), "%s has the subject %s, expected CN=%s", file, subject, name);
        Instant expiry = credential.certificate().getNotAfter().toInstant();
        require(expiry.isAfter(Instant.now()), "%s expired at %s; 'untaint tls create' renews it", file, expiry);
        Instant start = credential.certificate().getNotBefore().toInstant();
        require(!start.isAfter(Instant.now()), "%s is not valid before %s", file, start);
        require(
                credential.hasMatchingKey(),
                "the private key in %s does not match its certificate; 'untaint tls create' renews both",
                file);
        return credential;
    }
}
