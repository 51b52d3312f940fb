package dev.untaint.server.admin.cache;

import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.worklist.RowEvent;
import dev.untaint.analysis.report.worklist.Worklist;
import dev.untaint.model.id.Ids;
import dev.untaint.server.admin.format.Json;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Selects the missing consequences whose effects one repair, or a new run after it, has paired as unchanged. */
public final class ConsequenceJoin {
    /** The id of the effect that a row's command names as its cause. */
    public static final String CAUSE_MEMBER = "cause_effect_id";

    /** A command has made up for the row's since the repair. */
    public static final String RESTORED_MEMBER = "restored";

    /** Identifies the deliveries that may have made a part of their writes. A sign-off covers only one value. */
    public static final String DELIVERY_DIGEST_MEMBER = "delivery_digest";

    private static final RowEvent RESTORATION =
            new RowEvent(Integer.MAX_VALUE, true, RowEvent.Kind.RESOLVED, "restored");
    private static final long ENTRY_BYTES = 96;

    private final int epoch;
    private final ReportMemory.Allocation allocation;

    /** By unchanged effect, what later repairs have done with it. */
    private final Long2ObjectMap<List<RowEvent>> eventsByEffectId = new Long2ObjectOpenHashMap<>();

    private long entryCount;

    ConsequenceJoin(int epoch, ReportMemory.Allocation allocation) {
        this.epoch = epoch;
        this.allocation = allocation;
    }

    void addUnchangedEffect(long effectId) {
        eventsByEffectId.putIfAbsent(effectId, List.of());
        allocation.growTo(ENTRY_BYTES * ++entryCount);
    }

    /** The events of one effect must arrive in the order of their epochs. */
    void addEvent(long effectId, RowEvent event) {
        if (event.epoch() == epoch && event.status().equals(Worklist.UNCHANGED_STATUS)) {
            addUnchangedEffect(effectId);
        } else if (event.epoch() > epoch && eventsByEffectId.containsKey(effectId)) {
            eventsByEffectId.put(
                    effectId,
                    Stream.concat(eventsByEffectId.get(effectId).stream(), Stream.of(event))
                            .toList());
            allocation.growTo(ENTRY_BYTES * ++entryCount);
        }
    }

    boolean hasEffects() {
        return !eventsByEffectId.isEmpty();
    }

    /** Passes {@code row} to {@code sink} if its effect is unchanged. It then has the later events of that effect. */
    void joinRow(ObjectNode row, Worklist worklist, Consumer<ObjectNode> sink) {
        List<RowEvent> events = eventsByEffectId.get(Ids.parseEffectId(Json.getText(row, CAUSE_MEMBER)));
        if (events != null) {
            long rowId = WorklistSection.getEffectId(row);
            events.forEach(event -> worklist.addEvent(rowId, convertEvent(event)));
            if (row.remove(RESTORED_MEMBER) != null) {
                worklist.addEvent(rowId, RESTORATION);
            }
            JsonNode deliveryDigest = row.remove(DELIVERY_DIGEST_MEMBER);
            if (deliveryDigest != null) {
                // With the epoch 0, the later events of the effect still decide which worklist has the open row.
                worklist.addEvent(rowId, new RowEvent(0, true, RowEvent.Kind.ADDED, deliveryDigest.asString()));
            }
            sink.accept(row);
        }
    }

    /** A later worklist that lists the effect does not list its consequence, so it takes over no signed row. */
    private static RowEvent convertEvent(RowEvent event) {
        return event.kind() == RowEvent.Kind.LISTED
                ? new RowEvent(event.epoch(), event.isLate(), RowEvent.Kind.RESOLVED, event.status())
                : event;
    }

    void close() {
        allocation.close();
    }
}
