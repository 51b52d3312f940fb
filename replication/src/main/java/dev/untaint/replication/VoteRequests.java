package dev.untaint.replication;

import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.IOUtils;

/**
 * The vote requests that this replica has sent, and that have no reply yet. A Ratis candidate that votes for another
 * replies only once its own election has ended, and that waits for a failed leader until its timeout. To Raft, an
 * aborted request is a lost message. Thread-safe.
 */
final class VoteRequests {
    private final Map<Socket, Long> termsBySocket = new ConcurrentHashMap<>();

    /** A pre-vote has the candidate's present term. */
    void addRequest(Socket socket, long term) {
        termsBySocket.put(socket, term);
    }

    void removeRequest(Socket socket) {
        termsBySocket.remove(socket);
    }

    /** Fails the requests that an election in {@code term} makes obsolete. */
    void abortRequestsBefore(long term) {
        termsBySocket.forEach((socket, requestTerm) -> {
            if (requestTerm < term) {
                IOUtils.cleanup(null, socket);
            }
        });
    }
}
