package dev.untaint.analysis.report.block;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Why a list or its counts may be incomplete. One thread at a time adds to it, and then any thread may read it. */
public final class ReportGaps {
    private static final int MAX_LISTED_REASONS = 10;

    private final Set<String> reasons = new TreeSet<>();
    private final Set<String> permanentReasons = new HashSet<>();
    private final Set<String> unresponsiveShardNames = new HashSet<>();

    /** Returns {@code blocks} without the gaps, which are added here as they are read. */
    public ReportBlock.Source extractFrom(ReportBlock.Source blocks) {
        return sink -> blocks.forEachBlock(block -> {
            if (block instanceof ReportBlock.Gap gap) {
                String shardName = gap.unresponsiveShardName();
                if (shardName == null) {
                    addReason(gap.reason());
                } else {
                    addUnresponsiveShard(shardName, gap.reason());
                }
            } else {
                sink.accept(block);
            }
        });
    }

    public void addUnresponsiveShard(String shardName, String reason) {
        reasons.add(reason);
        unresponsiveShardNames.add(shardName);
    }

    public void addReason(String reason) {
        reasons.add(reason);
        permanentReasons.add(reason);
    }

    /** Returns a copy that also has {@code reason}. */
    public ReportGaps withReason(String reason) {
        ReportGaps copy = withoutUnresponsiveShards();
        copy.reasons.addAll(reasons);
        copy.unresponsiveShardNames.addAll(unresponsiveShardNames);
        copy.addReason(reason);
        return copy;
    }

    /** Returns the gaps of a list that needs no shard. */
    public ReportGaps withoutUnresponsiveShards() {
        ReportGaps permanent = new ReportGaps();
        permanentReasons.forEach(permanent::addReason);
        return permanent;
    }

    public boolean isEmpty() {
        return reasons.isEmpty();
    }

    public Set<String> getUnresponsiveShardNames() {
        return unresponsiveShardNames;
    }

    public List<String> listReasons() {
        int omittedCount = reasons.size() - MAX_LISTED_REASONS;
        return Stream.concat(
                        reasons.stream().limit(MAX_LISTED_REASONS),
                        omittedCount > 0 ? Stream.of("and " + omittedCount + " more") : Stream.empty())
                .toList();
    }
}
