package dev.untaint.replication;

import java.io.IOException;
import java.net.Socket;
import java.security.Principal;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;

/**
 * Mutual TLS between the replicas of one group.
 *
 * @param protocol the one TLS version to use
 * @param replicaSubjects the subject of each replica's certificate, by replica index; any other peer is refused
 */
public record PeerTls(SSLContext context, String protocol, List<? extends Principal> replicaSubjects) {
    /** Stands for the index of the replica on an inbound connection, which may be any. */
    static final int INBOUND = -1;

    /** Runs the handshake with {@code replica} over the connected {@code socket}. */
    SSLSocket secureSocket(Socket socket, int replica) throws IOException {
        SSLSocket secured = (SSLSocket) context.getSocketFactory()
                .createSocket(socket, socket.getInetAddress().getHostAddress(), socket.getPort(), true);
        secured.setUseClientMode(replica != INBOUND);
        secured.setNeedClientAuth(true);
        secured.setEnabledProtocols(new String[] {protocol});
        secured.startHandshake();
        Principal subject = secured.getSession().getPeerPrincipal();
        List<? extends Principal> expected =
                replica == INBOUND ? replicaSubjects : List.of(replicaSubjects.get(replica));
        if (!expected.contains(subject)) {
            throw new SSLPeerUnverifiedException("the peer's subject is " + subject + ", expected one of " + expected);
        }
        return secured;
    }
}
