package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.analysis.history.WriteCursor;
import dev.untaint.analysis.trace.closure.PinnedFields;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.OpCursor;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.replay.FieldRevision;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.ControlMessage.PinCheck;
import dev.untaint.protocol.message.ControlMessage.PinReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the pins that this group's shards declare, and finds out for the coordinator whether a committed repair has
 * changed the history of a field that is to be pinned. It lasts for one term.
 */
final class PinChecks {
    private static final Logger LOG = LoggerFactory.getLogger(PinChecks.class);
    private static final long RETRY_MILLIS = 1_000;

    private final GroupTerm term;
    private PinCheck completedCheck = PinCheck.NONE;
    private List<Pin> changedPins = List.of();
    private long startMillis = Long.MIN_VALUE;

    PinChecks(GroupTerm term) {
        this.term = term;
    }

    void reconcile(PinCheck check) {
        Topology topology = term.state.getLayout().getTopology();
        if (check.pins().isEmpty()
                || check.equals(completedCheck)
                || check.epoch() != term.state.getEpoch()
                || check.layoutVersion() != topology.getVersion()
                || term.node.getMonotonicMillis() < startMillis) {
            return;
        }
        startMillis = Long.MAX_VALUE;
        History history = term.state.getHistory();
        List<Closure> closures = term.state.getClosures();
        term.submitRead(
                () -> findChangedPins(history, topology, closures, check.pins()),
                pins -> {
                    startMillis = Long.MIN_VALUE;
                    completedCheck = check;
                    changedPins = pins;
                    term.loop.requestRun();
                },
                error -> {
                    startMillis = term.node.getMonotonicMillis() + RETRY_MILLIS;
                    LOG.error("The check of the pins {} failed", check.pins(), error);
                });
    }

    PinReport createReport(Collection<ShardSession> sessions) {
        return new PinReport(
                sessions.stream().flatMap(ShardSession::streamPins).distinct().toList(), completedCheck, changedPins);
    }

    private static List<Pin> findChangedPins(
            History history, Topology topology, List<Closure> closures, List<Pin> pins) {
        List<Pin> unchanged = new ArrayList<>(pins);
        for (Closure closure : closures) {
            EngineRun run = closure.engineRun();
            if (run == null) {
                closure.batches().forEach(members -> removeWrittenPins(history, topology, members, unchanged));
            } else if (!unchanged.isEmpty()) {
                removeRevisedPins(history, topology, run, unchanged);
            }
        }
        return pins.stream().filter(pin -> !unchanged.contains(pin)).toList();
    }

    private static void removeWrittenPins(History history, Topology topology, MemberBatch members, List<Pin> pins) {
        if (pins.isEmpty() || members.size() == 0) {
            return;
        }
        PinnedFields fields = new PinnedFields(pins);
        long fromOffset = history.findFirstOffset(Ids.getTimeMillis(members.getId(0)));
        WriteCursor steps = history.createReader().findWrites(members.ids(), fromOffset, history.getEndOffset());
        for (RecordView step; (step = steps.readNext()) != null; ) {
            long serviceHash =
                    Terms.hashService(topology.getShard(steps.getShardId()).service());
            for (OpCursor op = step.rewindOps(); op.next(); ) {
                Pin pin = fields.findWrittenPin(serviceHash, op);
                if (pin != null) {
                    pins.remove(pin);
                }
            }
        }
    }

    private static void removeRevisedPins(History history, Topology topology, EngineRun run, List<Pin> pins) {
        Set<Map.Entry<Pin, String>> revisedKeys = new HashSet<>();
        RevisionLog.visitRun(history.createReader(), topology, run, history.getEndOffset(), (_, revised) -> {
            String service = topology.getShard(revised.shardId()).service();
            if (pins.stream().anyMatch(pin -> pin.service().equals(service))) {
                for (FieldRevision field :
                        KeyRevision.decode(revised.revision()).fields()) {
                    Map.Entry<Pin, String> entry = Map.entry(new Pin(service, field.field()), revised.key());
                    if (field.firstChange().compareTo(StepOrder.MAX) == 0) {
                        revisedKeys.remove(entry);
                    } else if (pins.contains(entry.getKey())) {
                        revisedKeys.add(entry);
                    }
                }
            }
            return true;
        });
        revisedKeys.forEach(entry -> pins.remove(entry.getKey()));
    }
}
