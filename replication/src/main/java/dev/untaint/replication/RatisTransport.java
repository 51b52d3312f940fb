package dev.untaint.replication;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/**
 * Carries the outbound requests of Ratis over a {@link PeerNetwork}. Thread-safe.
 *
 * <p>The bundled transports offer no hook to withhold a vote, and take peer addresses from the replicated
 * configuration. Here that configuration holds only the ids "0", "1" and "2", and never changes.
 */
final class RatisTransport implements ServerFactory, RaftServerRpc {
    private static final String PARAMETER_KEY = RatisTransport.class.getName();

    private final ReplicaOptions options;
    private final PeerNetwork network;
    private final RejoinGuard guard;
    private final ElectionStallDetector elections;
    private final FirstElectionDelay electionDelay;
    private final PreVoteDelay preVoteDelay;
    private final VoteRequests voteRequests;
    private final LineageGuard lineage;

    /** Gets the duration of each vote in nanoseconds. */
    private final LongConsumer voteListener;

    private final Consumer<Throwable> failureListener;

    /** Ratis instantiates this class by name. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(PARAMETER_KEY, RatisTransport.class);
        }
    }

    RatisTransport(
            ReplicaContext context,
            ElectionStallDetector elections,
            FirstElectionDelay electionDelay,
            PreVoteDelay preVoteDelay,
            VoteRequests voteRequests,
            LongConsumer voteListener,
            Consumer<Throwable> failureListener) {
        this.voteRequests = voteRequests;
        this.voteListener = voteListener;
        this.elections = elections;
        this.electionDelay = electionDelay;
        this.preVoteDelay = preVoteDelay;
        options = context.options();
        network = context.network();
        guard = context.guard();
        lineage = context.lineage();
        this.failureListener = failureListener;
    }

    static RaftPeerId toPeerId(int replica) {
        return RaftPeerId.valueOf(Integer.toString(replica));
    }

    static int toReplica(RaftPeerId id) {
        return Integer.parseInt(id.toString());
    }

    Parameters toParameters() {
        Parameters parameters = new Parameters();
        parameters.put(PARAMETER_KEY, this, RatisTransport.class);
        return parameters;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        return new FollowerAppender(division, state, follower, network, lineage, failureListener);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        elections.recordVoteRequest();
        electionDelay.checkElapsed(System.nanoTime());
        if (request.getPreVote()) {
            preVoteDelay.checkElapsed(options.replica(), System.nanoTime());
        }
        guard.checkCandidate(request);
        long startNanos = System.nanoTime();
        Socket socket = new Socket();
        voteRequests.addRequest(socket, request.getCandidateTerm());
        try {
            RequestVoteReplyProto reply = callPeer(
                    socket,
                    request.getServerRequest(),
                    PeerConnection.RequestType.REQUEST_VOTE,
                    request,
                    RequestVoteReplyProto.parser());
            voteListener.accept(System.nanoTime() - startNanos);
            return reply;
        } finally {
            voteRequests.removeRequest(socket);
        }
    }

    private <T> T callPeer(
            Socket socket,
            RaftRpcRequestProto header,
            PeerConnection.RequestType type,
            MessageLite request,
            Parser<T> replyParser)
            throws IOException {
        try (PeerConnection connection = network.connect(toReplica(RaftPeerId.valueOf(header.getReplyId())), socket)) {
            connection.beginRequest(type);
            connection.writeMessage(request);
            connection.awaitReply();
            return connection.readMessage(replyParser);
        }
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("FollowerAppender sends entries on its own connection");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("followers fetch checkpoints with CheckpointTransfer");
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return callPeer(
                new Socket(),
                request.getServerRequest(),
                PeerConnection.RequestType.START_ELECTION,
                request,
                StartLeaderElectionReplyProto.parser());
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return options.peers().get(options.replica());
    }

    // The network outlives each Ratis server and owns the addresses and connections, so these have nothing to do.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception exception, boolean shouldReconnect) {}

    @Override
    public void close() {}
}
