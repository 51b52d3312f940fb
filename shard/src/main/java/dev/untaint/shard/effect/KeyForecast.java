package dev.untaint.shard.effect;

import dev.untaint.model.repair.Finding;
import java.util.List;

/**
 * What a repair's pairing would do on one key, as far as that decides whether the repair may commit.
 *
 * @param findings the changes of the counts, for the effect types with a compensator. A count can be negative.
 * @param validUntilMillis when the first pending effect of the key is due, whose attempt can change {@code findings}
 * @param lacksStatus the store lacks the status that an earlier repair gave an effect of a restored call
 */
public record KeyForecast(List<Finding> findings, long validUntilMillis, boolean lacksStatus) {
    public static final KeyForecast EMPTY = new KeyForecast(List.of(), Long.MAX_VALUE, false);
}
