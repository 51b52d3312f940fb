package dev.untaint.shard.effect;

import dev.untaint.model.repair.FeedItem;
import java.util.function.Consumer;

/** The items of one key in a feed, which need not fit in the heap. A background thread may read them. */
public interface EffectItems {
    void forEach(Consumer<FeedItem.EffectItem> action);
}
