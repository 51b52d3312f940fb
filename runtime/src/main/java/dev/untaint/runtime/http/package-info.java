/** The HTTP/1.1 ingress of a shard. */
@NullMarked
package dev.untaint.runtime.http;

import org.jspecify.annotations.NullMarked;
