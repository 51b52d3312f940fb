package dev.untaint.core.trace;

import dev.untaint.core.trace.closure.EarlierClosures;
import dev.untaint.core.trace.feed.Feeds;
import dev.untaint.core.trace.field.Partition;

/** Reads the state of an idle {@link Tracer}, which it must neither change nor keep. */
public interface ResultVisitor {
    /** Only this argument may be kept. */
    void visitEarlierClosures(EarlierClosures closures);

    void visitPartition(Partition partition);

    void visitFeeds(Feeds feeds);
}
