package dev.untaint.model.placement;

import dev.untaint.model.id.NodeIds;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All replacements so far, in order of node id and generation. The metadata group decides them. Its set only grows, so
 * nodes pass it on in any order, which lets them find the metadata group itself.
 */
public record ReplacementTable(List<Replacement> replacements) {
    public static final ReplacementTable EMPTY = new ReplacementTable(List.of());

    public ReplacementTable merge(ReplacementTable other) {
        return new ReplacementTable(Stream.concat(replacements.stream(), other.replacements.stream())
                .distinct()
                .sorted(Comparator.comparingInt(Replacement::nodeId)
                        .thenComparingInt(Replacement::generation)
                        .thenComparing(Replacement::spareName))
                .toList());
    }

    public ReplacementTable filter(Predicate<Replacement> condition) {
        return new ReplacementTable(replacements.stream().filter(condition).toList());
    }

    public boolean contains(Replacement replacement) {
        return replacements.contains(replacement);
    }

    public ReplacementTable withReplacement(Replacement replacement) {
        return merge(new ReplacementTable(List.of(replacement)));
    }

    /** Returns the newest replacement of {@code nodeId}, or null if it belongs to the node of the cluster file. */
    public @Nullable Replacement findNewest(int nodeId) {
        return replacements.reversed().stream()
                .filter(replacement -> replacement.nodeId() == nodeId)
                .findFirst()
                .orElse(null);
    }

    /** Returns the replacement that has used {@code spareName}, even if a later one has followed it. */
    public @Nullable Replacement findBySpare(String spareName) {
        return replacements.stream()
                .filter(replacement -> replacement.spareName().equals(spareName))
                .findFirst()
                .orElse(null);
    }

    public int getGeneration(int nodeId) {
        Replacement newest = findNewest(nodeId);
        return newest == null ? 0 : newest.generation();
    }

    /** Returns whether {@code replacement} is later than all of its node id, and its spare is unused. */
    public boolean canAdd(Replacement replacement) {
        return replacement.generation() > getGeneration(replacement.nodeId())
                && findBySpare(replacement.spareName()) == null;
    }

    /** Returns the name of the spare that is each replica of {@code group}, or an empty string. */
    public List<String> listSpareNames(int group) {
        return IntStream.range(0, NodeIds.REPLICA_COUNT)
                .mapToObj(replica -> {
                    Replacement newest = findNewest(NodeIds.ofLogNode(group, replica));
                    return newest == null ? "" : newest.spareName();
                })
                .toList();
    }
}
