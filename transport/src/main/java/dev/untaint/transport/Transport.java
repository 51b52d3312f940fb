package dev.untaint.transport;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceProcessConfig;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.ReplacementTable;
import dev.untaint.protocol.environment.Network;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ContextMessage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.RejectedMessages;
import dev.untaint.protocol.message.ReplacementMessage;
import dev.untaint.protocol.message.Routed;
import io.netty.channel.Channel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.DomainSocketChannel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link Network}: one connection per pair of nodes, opened on demand and used in both directions.
 *
 * <p>{@link #send} is confined to the event loop; {@link #start} and {@link #close} are for other threads. Delivery is
 * at most once. Whatever is sent to a peer during one turn of the loop leaves in one write. {@link TransportOptions}
 * has the limits.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Transport implements Network, AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
    private static final int TICKS_PER_SILENCE_TIMEOUT = 8;
    private static final int MAX_RETAINED_ENCODER_BYTES = 1 << 20;

    /** Platform threads, since the service's code can occupy all carriers of virtual ones. At most one per peer. */
    private static final Executor RESOLVER_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("address-resolver-", 0).factory());

    private final NodeEventLoop loop;
    private final Supplier<ClusterFile> clusterFile;
    private final NodeDirectory directory;
    private final String clusterIdentity;
    private final int nodeId;
    private final TransportOptions options;
    private final long incarnation = ThreadLocalRandom.current().nextLong();
    private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();
    private final ConnectionTable connections;
    private final ArrayDeque<Peer> unflushedPeers = new ArrayDeque<>();
    private final Runnable flushTask = this::flush;
    private final InboundRings inboundRings = new InboundRings();
    private ByteWriter encoder = new ByteWriter();
    private long handshakeCount;
    private @Nullable ReplacementTable announcedTable;
    private @Nullable TransportSecurity security;
    private @Nullable StallReporter stallReporter;
    private volatile @Nullable Running running;

    /** The setting at the start, which a later change of the file does not affect. */
    private volatile boolean unixSocketsEnabled;

    /**
     * Creates a transport that drops every message until it is started.
     *
     * @param clusterFile returns the current cluster file; it is consulted on every connect
     */
    public Transport(NodeEventLoop loop, Supplier<ClusterFile> clusterFile, int nodeId, TransportOptions options) {
        this.loop = loop;
        this.nodeId = nodeId;
        this.options = options;
        directory = new NodeDirectory(clusterFile);
        this.clusterFile = directory::getClusterFile;
        clusterIdentity = clusterFile.get().describeIdentity();
        connections = new ConnectionTable(options.connectionLimits());
    }

    /**
     * Listens on this node's address, and starts to deliver to {@code listener}.
     *
     * @throws UncheckedIOException if the address cannot be bound
     */
    public void start(TransportListener listener) {
        ClusterFile cluster = clusterFile.get();
        security = TransportSecurity.create(cluster, nodeId);
        List<Channel> servers = new ArrayList<>();
        NodeConfig node = cluster.getNode(nodeId);
        servers.add(
                loop.listen(new InetSocketAddress(cluster.settings().getBindHost(node), node.port()), this::accept));
        unixSocketsEnabled = cluster.settings().unixSocketsEnabled();
        if (unixSocketsEnabled) {
            loop.setPolledInput(inboundRings);
            servers.add(loop.listen(getUnixAddress(cluster, directory.getEntry(nodeId)), this::accept));
        }
        int tickMillis = options.silenceTimeoutMillis() / TICKS_PER_SILENCE_TIMEOUT;
        running = new Running(
                security == null ? listener : new AuthorizingListener(listener, directory, nodeId),
                servers,
                loop.scheduleRepeatedly(tickMillis, () -> connections.tick(tickMillis)));
        if (!NodeIds.isLogNode(nodeId)) {
            stallReporter = new StallReporter(this, security);
        }
    }

    @Override
    public void send(int receiverNodeId, Message message) {
        if (running == null) {
            return;
        }
        if (receiverNodeId == nodeId) {
            loop.execute(() -> deliver(nodeId, message));
            return;
        }
        ByteWriter payload = encode(message);
        if (payload.size() > options.maxMessageBytes()) {
            LOG.error(
                    "Dropped a {} of {} bytes: maxMessageBytes is {}",
                    message.getClass().getSimpleName(),
                    payload.size(),
                    options.maxMessageBytes());
        } else {
            Peer peer = getPeer(receiverNodeId);
            if ((Connection.canUseRing(message) && peer.tryWriteToRing(payload.getArray(), payload.size()))
                    || peer.enqueue(payload.getArray(), payload.size())) {
                return;
            }
        }
        rejectMessage(receiverNodeId, message);
    }

    /**
     * A reported loss fails all calls in flight to the peer, so a message of one call fails or delays only that one.
     */
    private void rejectMessage(int receiverNodeId, Message message) {
        Message substitute = RejectedMessages.createSubstitute(message);
        if (message instanceof Routed routed && routed.body() instanceof CallMessage.Request) {
            loop.execute(() -> reportUndelivered(routed));
        } else if (message instanceof ContextMessage.Join join) {
            Message refusal = RejectedMessages.createRefusal(join);
            loop.execute(() -> deliver(receiverNodeId, refusal));
        } else if (substitute != null) {
            send(receiverNodeId, substitute);
        } else {
            loop.execute(() -> reportLoss(receiverNodeId));
        }
    }

    @Override
    public List<Message> recallMessages(int receiverNodeId, Predicate<Message> condition) {
        Peer peer = peers.get(receiverNodeId);
        return peer == null ? List.of() : peer.recallMessages(condition);
    }

    public NodeDirectory getDirectory() {
        return directory;
    }

    /** Writes what is buffered, as far as the sockets accept it, then closes every connection. */
    @Override
    public void close() {
        Running stopped = running;
        if (stopped == null) {
            return;
        }
        stopStallReports();
        loop.run(() -> {
            flush();
            running = null;
            stopped.ticker().cancel(false);
            connections.discardAll();
            peers.values().forEach(Peer::releaseFrames);
            inboundRings.close();
        });
        stopped.servers().forEach(server -> server.close().syncUninterruptibly());
    }

    void stopStallReports() {
        if (stallReporter != null) {
            stallReporter.close();
        }
    }

    /** Has a log node send {@code table} to the processes that are connected now or later. Any thread may call. */
    void announceReplacements(ReplacementTable table) {
        loop.execute(() -> {
            if (!table.equals(announcedTable)) {
                announcedTable = table;
                peers.values().stream().filter(Peer::isOpen).forEach(this::sendReplacements);
            }
        });
    }

    void sendReplacements(Peer peer) {
        if (announcedTable != null && !NodeIds.isLogNode(peer.getNodeId())) {
            send(peer.getNodeId(), new ReplacementMessage(announcedTable));
        }
    }

    int getNodeId() {
        return nodeId;
    }

    NodeEventLoop getLoop() {
        return loop;
    }

    TransportOptions getOptions() {
        return options;
    }

    ConnectionTable getConnections() {
        return connections;
    }

    InboundRings getInboundRings() {
        return inboundRings;
    }

    /** With TLS, nodes do not trust each other, so none may write to another's memory. */
    boolean canShareMemory(Channel channel) {
        return security == null && channel instanceof DomainSocketChannel;
    }

    int[] listConnectedNodeIds() {
        return peers.values().stream()
                .filter(Peer::isOpen)
                .mapToInt(Peer::getNodeId)
                .toArray();
    }

    Handshake createHandshake(int receiverNodeId) {
        return createHandshake(receiverNodeId, ++handshakeCount);
    }

    /** Any thread may call. */
    Handshake createHandshake(int receiverNodeId, long sequence) {
        // The file's entry, since the directory may have another process under this id.
        NodeConfig own = clusterFile.get().getNode(nodeId);
        String service = own instanceof ServiceProcessConfig process ? process.service() : null;
        return new Handshake(
                Handshake.appendAddress(Handshake.createIdentity(clusterIdentity, service), own),
                nodeId,
                receiverNodeId,
                incarnation,
                sequence);
    }

    /** Returns the sender of {@code handshake}, or throws if it is not a member of this cluster calling this node. */
    Peer authenticate(Handshake handshake, Channel channel) {
        if (!handshake.hasClusterIdentity(clusterIdentity)) {
            throw new ProtocolViolationException(
                    "the peer has another cluster_id, copy_id or tracking_enabled, or another initial"
                            + " layout, as when added_nodes lacks a node; this node has " + clusterIdentity);
        }
        if (handshake.receiverNodeId() != nodeId || handshake.senderNodeId() == nodeId) {
            throw new ProtocolViolationException("node %d got a handshake from node %d for node %d"
                    .formatted(nodeId, handshake.senderNodeId(), handshake.receiverNodeId()));
        }
        List<String> senderNames = directory.listPossibleNames(handshake.senderNodeId());
        if (security != null) {
            security.verifyIdentity(channel, senderNames);
        }
        String service = directory.getEntry(handshake.senderNodeId()).service();
        if (!handshake.getIdentityWithoutAddress().equals(Handshake.createIdentity(clusterIdentity, service))) {
            throw new ProtocolViolationException("the peer is of another service than %s, whose id %d it uses"
                    .formatted(senderNames.getFirst(), handshake.senderNodeId()));
        }
        return getPeer(handshake.senderNodeId());
    }

    /**
     * Throws if this is a service's process, and the connecting node listens at an unknown address. A copy
     * of the cluster has the same ids and certificates, and finds this process's address in its copy of the metadata.
     * Only a cluster file has the address of a log node, so a process that has moved can report its new one there.
     */
    void requireKnownAddress(Handshake handshake) {
        if (!NodeIds.isLogNode(nodeId)
                && !directory.hasAddress(handshake.senderNodeId(), handshake.getSenderAddress())) {
            throw new ProtocolViolationException(
                    "node %d listens at the unknown address %s, so it may belong to a copy of this cluster"
                            .formatted(handshake.senderNodeId(), handshake.getSenderAddress()));
        }
    }

    void handleJoin(JoinExchange.Request request, Channel channel) {
        Running current = running;
        Member member = request.member();
        if (security != null && !security.certifiesMember(channel, member)) {
            JoinExchange.respond(
                    channel,
                    JoinExchange.Response.createRefusal(
                            "the certificate is not one of node " + member.name() + " of service " + member.service()));
        } else if (directory.isRemoved(member.name())) {
            // The response would have the cluster file, with the application's secrets.
            JoinExchange.respond(
                    channel, JoinExchange.Response.createRefusal("process " + member.name() + " has been removed"));
        } else if (current != null) {
            current.listener().onJoin(request, response -> JoinExchange.respond(channel, response));
        }
    }

    Connection addConnection(Channel channel, @Nullable Peer peer) {
        Connection connection = new Connection(this, channel, peer);
        connections.add(connection);
        updateAccepting();
        channel.closeFuture().addListener(closed -> {
            connections.remove(connection);
            updateAccepting();
        });
        if (security != null) {
            security.addHandler(channel, peer != null);
        }
        channel.pipeline().addLast(connection);
        return connection;
    }

    /** Passes the peer's addresses, which may be none, to {@code callback} on the loop. DNS must not block that. */
    void resolveAddresses(int peerNodeId, Consumer<List<SocketAddress>> callback) {
        CompletableFuture.supplyAsync(() -> selectAddresses(peerNodeId), RESOLVER_THREADS)
                .whenCompleteAsync(
                        (addresses, failure) -> callback.accept(failure == null ? addresses : List.of()), loop);
    }

    void requestFlush(Peer peer) {
        if (unflushedPeers.isEmpty()) {
            loop.executeAtEndOfTurn(flushTask);
        }
        unflushedPeers.add(peer);
    }

    /** Returns the message that it has decoded and delivered. */
    Message deliver(int senderNodeId, byte[] payload) {
        int maxElementCount = NodeIds.isLogNode(senderNodeId) ? Integer.MAX_VALUE : Message.MAX_ELEMENTS_FROM_SHARD;
        Message message = Message.CODEC.decode(payload, maxElementCount);
        deliver(senderNodeId, message);
        return message;
    }

    void reportUndelivered(Routed message) {
        Running current = running;
        if (current != null) {
            current.listener().onUndelivered(message);
        }
    }

    void reportStall(int peerNodeId) {
        Running current = running;
        if (current != null) {
            current.listener().onPeerStalled(peerNodeId);
        }
    }

    void reportLoss(int peerNodeId) {
        Running current = running;
        if (current != null) {
            current.listener().onDisconnect(peerNodeId);
        }
    }

    private void deliver(int senderNodeId, Message message) {
        Running current = running;
        try {
            if (message instanceof ReplacementMessage(ReplacementTable table)) {
                if (NodeIds.isLogNode(senderNodeId) && !NodeIds.isLogNode(nodeId)) {
                    directory.addReplacements(table);
                }
            } else if (current != null && !directory.isRemoved(senderNodeId)) {
                current.listener().onMessage(senderNodeId, message);
            }
        } catch (RuntimeException e) {
            LOG.error("Cannot handle a {} from node {}", message.getClass().getSimpleName(), senderNodeId, e);
        }
    }

    /**
     * Returns the addresses to try in turn. The last is that for TCP, since the peer may have started without Unix
     * sockets. Any thread may call, and may block for DNS.
     */
    List<SocketAddress> selectAddresses(int peerNodeId) {
        ClusterFile cluster = clusterFile.get();
        NodeDirectory.Entry peer = directory.selectConnectTarget(peerNodeId);
        boolean sameHost = peer.host().equals(cluster.getNode(nodeId).host());
        SocketAddress tcpAddress = new InetSocketAddress(peer.host(), peer.port());
        return sameHost && unixSocketsEnabled
                ? List.of(getUnixAddress(cluster, peer), tcpAddress)
                : List.of(tcpAddress);
    }

    /** The name is in the abstract namespace, so it leaves no file behind. The cluster id may be of any length. */
    private static DomainSocketAddress getUnixAddress(ClusterFile cluster, NodeDirectory.Entry node) {
        return new DomainSocketAddress("\0untaint-"
                + UUID.nameUUIDFromBytes(
                        (cluster.clusterId() + "\n" + Handshake.formatAddress(node.host(), node.port()))
                                .getBytes(StandardCharsets.UTF_8)));
    }

    private ByteWriter encode(Message message) {
        ByteWriter payload = encoder;
        payload.clear();
        Message.CODEC.write(payload, message);
        if (payload.size() > MAX_RETAINED_ENCODER_BYTES) {
            encoder = new ByteWriter();
        }
        return payload;
    }

    private Peer getPeer(int peerNodeId) {
        Peer peer = peers.get(peerNodeId);
        if (peer == null) {
            peer = new Peer(this, peerNodeId);
            peers.put(peerNodeId, peer);
        }
        return peer;
    }

    private void accept(Channel channel) {
        if (running == null) {
            channel.close();
        } else {
            addConnection(channel, null);
        }
    }

    /** Connects that are not accepted wait in the kernel's backlog. Closing them would fail the peers' calls. */
    private void updateAccepting() {
        Running current = running;
        if (current != null) {
            current.servers().forEach(server -> server.config().setAutoRead(connections.canAccept()));
        }
    }

    private void flush() {
        for (Peer peer = unflushedPeers.poll(); peer != null; peer = unflushedPeers.poll()) {
            peer.flush();
        }
    }

    private record Running(TransportListener listener, List<Channel> servers, Future<?> ticker) {}
}
