package dev.untaint.config.tls;

import java.util.Locale;

/**
 * The certificate authorities of a cluster. Each role has its own, so a client that trusts only {@link #LOG} cannot be
 * made to send its token to a service, even one on the same host.
 */
public enum Authority {
    LOG,
    SERVICE,
    GATEWAY;

    /** Returns the name that its files and its subject have, such as {@code log-ca}. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT) + "-ca";
    }
}
