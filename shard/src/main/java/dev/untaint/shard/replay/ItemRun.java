package dev.untaint.shard.replay;

import dev.untaint.protocol.task.ItemResult;
import org.jspecify.annotations.Nullable;

/** The work on one item of a task. */
interface ItemRun {
    /** Returns what must run next, after the previous run has ended, or null if the result is known. */
    @Nullable CodeRun createNextRun();

    ItemResult getResult();
}
