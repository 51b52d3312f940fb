package dev.untaint.control.coordinator;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.GroupReport;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest report of each log group, and who sent it. It lasts for one term of the coordinator. */
final class GroupReports {
    /** A group that has not reported for this long has no known leader. */
    private static final long SILENCE_MILLIS = 1_000;

    private record Entry(int nodeId, GroupReport report, long receivedMillis) {}

    private final LogNodeContext node;
    private final LayoutDecisions layout;

    /** Also has the groups that have yet to join. */
    private final NavigableMap<Integer, Entry> entries = new TreeMap<>();

    GroupReports(LogNodeContext node, LayoutDecisions layout) {
        this.layout = layout;
        this.node = node;
    }

    int getGroupCount() {
        return layout.getTopology().getGroupCount();
    }

    private Collection<Entry> getMemberEntries() {
        return entries.headMap(getGroupCount()).values();
    }

    void add(int senderNodeId, GroupReport report) {
        entries.merge(
                NodeIds.getGroup(senderNodeId),
                new Entry(senderNodeId, report, node.getMonotonicMillis()),
                (old, next) -> next.report.stamp().isAfter(old.report.stamp()) ? next : old);
    }

    @Nullable GroupReport findReport(int group) {
        Entry entry = entries.get(group);
        return entry == null ? null : entry.report;
    }

    /** Returns whether every group has sent a report, and the newest one satisfies {@code condition}. */
    boolean allMatch(Predicate<GroupReport> condition) {
        return getMemberEntries().size() == getGroupCount() && streamReports().allMatch(condition);
    }

    Stream<GroupReport> streamReports() {
        return getMemberEntries().stream().map(Entry::report);
    }

    /** Returns the time of the last accepted loss that any group reports, or 0. */
    long getLossMillis() {
        return streamReports()
                .mapToLong(report -> report.policy().holds().lossMillis())
                .reduce(0, Math::max);
    }

    /** Returns, in order, the epochs of the repairs whose revisions any group has lost. */
    List<Integer> listLostEpochs() {
        return streamReports()
                .flatMap(report -> report.finish().lostReplayEpochs().stream())
                .distinct()
                .sorted()
                .toList();
    }

    Set<Integer> listVacantShardIds() {
        return streamReports()
                .flatMap(report -> report.vacantShardIds().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the last known leaders, in group order. */
    List<ControlMessage.Leader> getLeaders() {
        return getMemberEntries().stream()
                .map(entry -> new ControlMessage.Leader(
                        entry.nodeId, entry.report.stamp().term()))
                .toList();
    }

    /** Returns the node that has recently reported for {@code group}, or -1. */
    int findLiveLeader(int group) {
        Entry entry = entries.get(group);
        return entry != null && node.getMonotonicMillis() - entry.receivedMillis < SILENCE_MILLIS ? entry.nodeId : -1;
    }

    long getMaxReportAgeMillis() {
        long nowMillis = node.getMonotonicMillis();
        return getMemberEntries().stream()
                .mapToLong(entry -> nowMillis - entry.receivedMillis)
                .reduce(0, Math::max);
    }

    List<String> describeSilentGroups() {
        return describeGroups(group -> findLiveLeader(group) < 0);
    }

    List<String> describeGroups(Predicate<Integer> condition) {
        return IntStream.range(0, getGroupCount())
                .boxed()
                .filter(condition)
                .map(GroupReports::describeGroup)
                .toList();
    }

    static String describeGroup(int group) {
        return "log group " + group;
    }
}
