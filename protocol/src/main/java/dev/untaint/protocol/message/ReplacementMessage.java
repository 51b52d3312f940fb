package dev.untaint.protocol.message;

import dev.untaint.model.codec.Tag;
import dev.untaint.model.placement.ReplacementTable;

/** In a cluster with spares, a log node sends this on each connection to a service's process, and after each change. */
@Tag(122)
public record ReplacementMessage(ReplacementTable table) implements Message {}
