package dev.untaint.server.admin;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.repair.MemberBatch;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RequestRows;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the steps of a closure's members in one log group. It lists the members whose origin is in the group, and
 * counts the writes of all. A member without one gets an empty description from the group of the shard in its id.
 */
final class MemberScan {
    private final GroupClosure source;
    private final GroupHistory history;
    private final Activity activity = new Activity();
    private final BitSet localShardIds = new BitSet();
    private @Nullable ObjectNode origin;

    MemberScan(GroupClosure source) {
        this.source = source;
        history = new GroupHistory(source.history(), source.topology());
        source.topology().getShards().stream()
                .filter(shard -> shard.group() == source.group())
                .forEach(shard -> localShardIds.set(shard.id()));
    }

    /** Lists every member, and then the cells of the {@link Activity}, which have no {@code request_id}. */
    void listMembers(Consumer<ObjectNode> sink) {
        scan(false, sink);
        activity.getCells().forEach(cell -> sink.accept(Json.MAPPER.valueToTree(cell)));
    }

    /** Lists the members that are not marked, with their inputs. */
    void listUndone(Consumer<ObjectNode> sink) {
        scan(true, sink);
    }

    private void scan(boolean undoneOnly, Consumer<ObjectNode> sink) {
        for (MemberBatch batch : source.closure().batches()) {
            for (int index = 0; index < batch.size(); index++) {
                long id = batch.ids()[index];
                long cause = batch.causes()[index];
                boolean marked = cause == MemberBatch.MARKED;
                if (undoneOnly && marked) {
                    continue;
                }
                readMember(id, undoneOnly);
                if (origin != null || localShardIds.get(Ids.getShardId(id))) {
                    ObjectNode row = origin != null ? origin : RequestRows.createUnknown(id);
                    sink.accept(RequestRows.addCause(row, cause));
                }
            }
        }
    }

    private void readMember(long id, boolean withInput) {
        origin = null;
        history.visitRequest(id, (_, shard, step) -> {
            if (origin == null) {
                origin = RequestRows.findOrigin(id, shard, step, withInput);
            }
            long writeCount = step.request().id() == id
                    ? step.ops().stream().filter(Op.Write.class::isInstance).count()
                    : 0;
            if (writeCount > 0) {
                activity.add(
                        new Activity.Cell(shard.service(), step.handler(), Ids.getTimeMillis(id), 0, 0, writeCount));
            }
        });
    }
}
