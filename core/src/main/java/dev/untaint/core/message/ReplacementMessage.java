package dev.untaint.core.message;

import dev.untaint.core.codec.Tag;
import dev.untaint.core.replacement.ReplacementTable;

/** In a cluster with spares, a log node sends this on each connection to a service's process, and after each change. */
@Tag(122)
public record ReplacementMessage(ReplacementTable table) implements Message {}
