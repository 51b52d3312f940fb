package dev.untaint.replication;

import dev.untaint.model.codec.ProtocolVersions;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.Principal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's listening socket and its connections to the other two. Thread-safe.
 *
 * <p>Raft messages, status queries and checkpoint transfers all use it, with {@link PeerTls} if the options have it.
 * Each inbound connection has a thread; past {@link #MAX_INBOUND_CONNECTIONS} new ones are closed.
 *
 * <p>Both ends of a connection must agree on which nodes they are, so a replaced node is refused. For a status they
 * must agree on all three. So a spare gets its vote floor only once its predecessor can reach neither peer.
 */
final class PeerNetwork implements Closeable {
    /** Reads the body of one request and writes the reply. An exception is sent as a refusal. */
    interface RequestHandler {
        void handleRequest(PeerConnection.RequestType type, PeerConnection connection) throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
    private static final Pattern HANDSHAKE = Pattern.compile("protocol ([0-9]{1,9})(, .*)");
    private static final int MAX_INBOUND_CONNECTIONS = 32;
    private static final int CONNECT_TIMEOUT_MILLIS = 500;
    private static final int REPLY_TIMEOUT_MILLIS = 2_000;
    private static final int IDLE_TIMEOUT_MILLIS = 30_000;
    private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long ACCEPT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ReplicaOptions options;
    private final ServerSocket serverSocket;
    private final Set<PeerConnection> connections = ConcurrentHashMap.newKeySet();
    private final Semaphore inboundPermits = new Semaphore(MAX_INBOUND_CONNECTIONS);
    private volatile List<InetSocketAddress> peers;
    private volatile @Nullable PeerTls tls;
    private List<String> spareNames;
    private volatile @Nullable Thread acceptThread;

    PeerNetwork(ReplicaOptions options) throws IOException {
        this.options = options;
        peers = options.peers();
        tls = options.tls();
        spareNames = options.spareNames();
        serverSocket = bindSocket(resolveAddress(options.replica()));
    }

    private static ServerSocket bindSocket(InetSocketAddress address) throws IOException {
        ServerSocket socket = new ServerSocket();
        try {
            socket.setReuseAddress(true);
            socket.bind(address);
            return socket;
        } catch (IOException e) {
            socket.close();
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
    }

    void startAccepting(RequestHandler handler) {
        acceptThread = options.newThreadBuilder("accept").start(() -> acceptConnections(handler));
    }

    PeerConnection connect(int replica) throws IOException {
        return connect(replica, new Socket());
    }

    /** Uses the unconnected {@code socket}, so that another thread can abort the attempt by closing it. */
    PeerConnection connect(int replica, Socket socket) throws IOException {
        try {
            socket.connect(resolveAddress(replica), CONNECT_TIMEOUT_MILLIS);
            PeerConnection connection = registerConnection(socket, replica, REPLY_TIMEOUT_MILLIS);
            connection.getOutput().writeUTF(formatHandshake(replica));
            connection.getOutput().writeByte(options.replica());
            for (String name : getSpareNames()) {
                connection.getOutput().writeUTF(name);
            }
            return connection;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    synchronized void updatePeers(
            List<InetSocketAddress> newPeers, List<String> newSpareNames, List<? extends Principal> subjects) {
        PeerTls currentTls = tls;
        tls = currentTls == null ? null : new PeerTls(currentTls.context(), currentTls.protocol(), subjects);
        if (!peers.equals(newPeers) || !spareNames.equals(newSpareNames)) {
            peers = ReplicaOptions.validatePeers(newPeers);
            spareNames = List.copyOf(newSpareNames);
            connections.forEach(PeerConnection::close);
        }
    }

    /** New names are visible only once all connections that were checked against the old ones are closed. */
    private synchronized List<String> getSpareNames() {
        return spareNames;
    }

    /** Enforces the write timeout. Must be called periodically. */
    void closeBlockedConnections() {
        for (PeerConnection connection : connections) {
            if (connection.isWriteBlockedLongerThan(WRITE_TIMEOUT_NANOS)) {
                connection.close();
            }
        }
    }

    @Override
    public void close() {
        IOUtils.cleanup(LOG, serverSocket);
        connections.forEach(PeerConnection::close);
        Thread thread = acceptThread;
        if (thread != null) {
            // The port is released only when the pending accept call has returned.
            Threads.joinThread(thread);
        }
    }

    /** Resolves the host name on each call, since a replaced machine may keep its name. */
    private InetSocketAddress resolveAddress(int replica) {
        InetSocketAddress address = peers.get(replica);
        return new InetSocketAddress(address.getHostString(), address.getPort());
    }

    private String formatHandshake(int replica) {
        return "protocol " + ProtocolVersions.SUPPORTED.encode() + formatIdentity(replica);
    }

    private String formatIdentity(int replica) {
        return ", group " + options.getGroupUuid() + ", replica " + replica + options.peerSettings();
    }

    private PeerConnection registerConnection(Socket socket, int replica, int readTimeoutMillis) throws IOException {
        connections.removeIf(PeerConnection::isClosed);
        PeerConnection connection = new PeerConnection(socket, readTimeoutMillis);
        connections.add(connection);
        if (serverSocket.isClosed()) {
            connection.close();
        }
        PeerTls currentTls = tls;
        if (currentTls != null) {
            connection.startTls(currentTls, replica);
        }
        return connection;
    }

    private void acceptConnections(RequestHandler handler) {
        while (!serverSocket.isClosed()) {
            try {
                Socket socket = serverSocket.accept();
                if (inboundPermits.tryAcquire()) {
                    options.newThreadBuilder("inbound").start(() -> serveSocket(socket, handler));
                } else {
                    socket.close();
                }
            } catch (IOException e) {
                if (!serverSocket.isClosed()) {
                    LOG.warn("{}: accept failed: {}", options.groupName(), e.toString());
                    LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
                }
            }
        }
    }

    private void serveSocket(Socket socket, RequestHandler handler) {
        try (socket) {
            PeerConnection connection = registerConnection(socket, PeerTls.INBOUND, IDLE_TIMEOUT_MILLIS);
            try {
                serveRequests(connection, handler);
            } catch (IOException | RuntimeException e) {
                connection.sendRefusal(Objects.toString(e.getMessage(), e.toString()));
            }
        } catch (IOException e) {
            LOG.debug("{}: inbound connection closed", options.groupName(), e);
        } finally {
            inboundPermits.release();
        }
    }

    private void serveRequests(PeerConnection connection, RequestHandler handler) throws IOException {
        String expected = formatHandshake(options.replica());
        String actual = connection.getInput().readUTF();
        Matcher parts = HANDSHAKE.matcher(actual);
        if (!parts.matches()
                || !parts.group(2).equals(formatIdentity(options.replica()))
                || ProtocolVersions.SUPPORTED
                        .negotiate(ProtocolVersions.decode(Integer.parseInt(parts.group(1))))
                        .isEmpty()) {
            throw new IOException("this address serves " + expected + ", not " + actual);
        }
        DataInputStream input = connection.getInput();
        int sender = input.readUnsignedByte();
        List<String> senderNames = List.of(input.readUTF(), input.readUTF(), input.readUTF());
        List<String> names = getSpareNames();
        boolean hasSameEnds = IntStream.of(sender, options.replica())
                .allMatch(
                        replica -> replica < names.size() && names.get(replica).equals(senderNames.get(replica)));
        while (!connection.isClosed()) {
            PeerConnection.RequestType type = connection.readRequestType();
            if (!hasSameEnds || (type == PeerConnection.RequestType.GET_STATUS && !names.equals(senderNames))) {
                throw new IOException("the spares that are replicas 0 to 2 are " + names + ", not " + senderNames);
            }
            handler.handleRequest(type, connection);
            connection.getOutput().flush();
        }
    }
}
