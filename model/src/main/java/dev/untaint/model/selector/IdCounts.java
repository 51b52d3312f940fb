package dev.untaint.model.selector;

/** The lengths of a {@link Selector}'s lists. */
public record IdCounts(int requestIds, int traceIds, int includedIds, int excludedIds) {
    public static IdCounts countIds(Selector selector) {
        Inclusion include = selector.include();
        return new IdCounts(
                selector.requestIds() == null ? 0 : selector.requestIds().length,
                selector.traceIds() == null ? 0 : selector.traceIds().size(),
                include == null
                        ? 0
                        : include.requestIds().length + include.traceIds().size(),
                selector.excludedIds() == null ? 0 : selector.excludedIds().length);
    }

    public long getTotal() {
        return (long) requestIds + traceIds + includedIds + excludedIds;
    }
}
