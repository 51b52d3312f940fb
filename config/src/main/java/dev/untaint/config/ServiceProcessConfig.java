package dev.untaint.config;

import dev.untaint.model.codec.ProtocolVersions;
import dev.untaint.model.placement.Member;
import java.net.URI;
import java.util.List;

/** A node that runs a service's code. */
public sealed interface ServiceProcessConfig extends NodeConfig permits ServiceNodeConfig, JoinedNodeConfig {
    String service();

    URI httpUrl();

    @Override
    default URI getBaseUrl() {
        return httpUrl();
    }

    @Override
    default List<Integer> getPorts() {
        return List.of(port(), httpUrl().getPort());
    }

    /** The failure domain is the host. See {@link ClusterFile#createMember} for zones. */
    default Member toMember() {
        return toMember(host());
    }

    default Member toMember(String failureDomain) {
        return new Member(
                getNodeId(),
                name(),
                service(),
                host(),
                port(),
                httpUrl().toString(),
                failureDomain,
                ProtocolVersions.SUPPORTED.max(),
                Member.State.ACTIVE);
    }
}
