package dev.untaint.model.placement;

import java.util.stream.Stream;

/**
 * A process of a service, as the metadata group knows it.
 *
 * @param failureDomain members with the same one may fail together
 * @param protocolVersion the newest version of the messages between nodes that the process supports
 */
public record Member(
        int nodeId,
        String name,
        String service,
        String host,
        int port,
        String httpUrl,
        String failureDomain,
        int protocolVersion,
        State state) {
    /** In place of a node id. */
    public static final int NONE = -1;

    private static final int MAX_TEXT_LENGTH = 512;

    /** What an operator wants of the member. */
    public enum State {
        ACTIVE,
        /** It gives up its shards and standbys, and gets no others. */
        DRAINING,
        /** No node accepts its connections. */
        REMOVED
    }

    public Member withNodeId(int otherNodeId) {
        return new Member(otherNodeId, name, service, host, port, httpUrl, failureDomain, protocolVersion, state);
    }

    public Member withState(State otherState) {
        return new Member(nodeId, name, service, host, port, httpUrl, failureDomain, protocolVersion, otherState);
    }

    public boolean isWithinLimits() {
        return port > 0
                && port <= 0xFFFF
                && Stream.of(name, service, host, httpUrl, failureDomain)
                        .allMatch(text -> text.length() <= MAX_TEXT_LENGTH);
    }
}
