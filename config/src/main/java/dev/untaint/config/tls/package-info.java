/** The certificates of a cluster, and the TLS contexts that nodes and clients build from them. */
@NullMarked
package dev.untaint.config.tls;

import org.jspecify.annotations.NullMarked;
