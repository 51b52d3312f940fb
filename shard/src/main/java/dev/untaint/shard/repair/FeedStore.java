package dev.untaint.shard.repair;

import dev.untaint.model.store.Store;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk space for feeds beyond their memory budget. Nothing in it outlives the process, and it is wiped whenever
 * no feed uses it. Its writes run in the background, one at a time, also across sessions. Owner thread only.
 */
public final class FeedStore {
    private static final Logger LOG = LoggerFactory.getLogger(FeedStore.class);

    private record Write(Runnable work, Consumer<@Nullable RuntimeException> onEnd) {}

    private final ShardContext context;
    private final Store store;
    /** Each feed has at most one write, and one wipe. */
    private final ArrayDeque<Write> writes = new ArrayDeque<>();

    private final List<SpilledFeed> openFeeds = new ArrayList<>();
    private int lastFeedNumber;

    public FeedStore(ShardContext context, Store store) {
        this.context = context;
        this.store = store;
    }

    SpilledFeed openFeed() {
        openFeeds.add(new SpilledFeed(this, store, ++lastFeedNumber));
        return openFeeds.getLast();
    }

    void closeFeed(SpilledFeed feed) {
        if (openFeeds.remove(feed) && openFeeds.isEmpty()) {
            submitWrite(store::wipe, error -> {
                if (error != null) {
                    LOG.warn("{} cannot delete a feed from its disk", context.info.getName(), error);
                }
            });
        }
    }

    void closeAllFeeds() {
        List.copyOf(openFeeds).forEach(this::closeFeed);
    }

    /** {@code onEnd} gets what {@code work} has thrown, or null. */
    void submitWrite(Runnable work, Consumer<@Nullable RuntimeException> onEnd) {
        writes.add(new Write(work, onEnd));
        if (writes.size() == 1) {
            startWrite();
        }
    }

    private void startWrite() {
        Write write = writes.getFirst();
        context.environment
                .background()
                .submit(
                        () -> {
                            write.work().run();
                            return write;
                        },
                        _ -> endWrite(null),
                        this::endWrite);
    }

    private void endWrite(@Nullable RuntimeException error) {
        context.events.execute(() -> {
            Write ended = writes.removeFirst();
            if (!writes.isEmpty()) {
                startWrite();
            }
            ended.onEnd().accept(error);
        });
    }
}
