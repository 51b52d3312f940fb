package dev.untaint.model.repair;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values from which a later repair folds a field, at the first write of a closure's member.
 *
 * @param complete they covered all shards of the group at the commit, so no fold needs the history before the closure
 * @param shardIds the shards whose fields have their recorded values there, unless {@code fields} has another
 */
public record FoldBases(boolean complete, List<Integer> shardIds, List<FieldBase> fields) {
    /** For a closure whose bases are too large, or include the result of a service's operations. */
    public static final FoldBases NONE = new FoldBases(false, List.of(), List.of());

    /** The bases of the closure of {@code epoch} for one shard. */
    public record OfShard(int epoch, List<FieldBase> fields) {}

    /** Adds a shard that has come from another group. {@code shardFields} is null if it had no bases there. */
    public FoldBases withShard(int shardId, @Nullable List<FieldBase> shardFields) {
        Stream<Integer> otherIds = shardIds.stream().filter(id -> id != shardId);
        return shardFields == null
                ? new FoldBases(complete, otherIds.toList(), fields)
                : new FoldBases(
                        complete,
                        Stream.concat(otherIds, Stream.of(shardId)).toList(),
                        Stream.concat(fields.stream(), shardFields.stream())
                                .distinct()
                                .toList());
    }
}
