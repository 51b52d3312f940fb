package dev.untaint.model.topology;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout as the metadata group has decided it. Each log group copies it into its own log.
 *
 * @param sequence increases with each change of the other components
 * @param changes the completed changes, in order
 * @param transfer the change in progress
 */
public record LayoutState(
        long sequence, List<LayoutChange> changes, @Nullable Transfer transfer) {
    public static final LayoutState INITIAL = new LayoutState(0, List.of(), null);

    /**
     * A change in progress: the group of {@code change} copies from {@code sourceGroup}.
     *
     * @param attemptCount the handovers that have started
     * @param handingOver no repair runs, and the source either seals the copy or aborts the attempt
     */
    public record Transfer(long id, LayoutChange change, int sourceGroup, int attemptCount, boolean handingOver) {}

    public boolean isHandingOver() {
        return transfer != null && transfer.handingOver;
    }
}
