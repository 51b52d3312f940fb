package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the corrected outputs of commands for one shard, one lookup at a time. It lasts for one term. */
final class OutputLookups {
    private final GroupTerm term;
    private final ShardInfo shard;
    private boolean reading;

    OutputLookups(GroupTerm term, ShardInfo shard) {
        this.term = term;
        this.shard = shard;
    }

    /** The shard repeats a lookup that is ignored. */
    void onLookup(StreamMessage.OutputLookup lookup) {
        if (reading || lookup.items().stream().anyMatch(item -> item.epoch() > term.state.getEpoch())) {
            return;
        }
        reading = true;
        History history = term.state.getHistory();
        long endOffset = history.getEndOffset();
        Topology topology = term.state.getLayout().getTopology();
        List<Closure> closures = term.state.getSavedClosures();
        term.submitRead(
                () -> lookup.items().stream()
                        .map(item -> readOutput(item, history.createReader(), endOffset, topology, closures))
                        .toList(),
                outputs -> {
                    reading = false;
                    term.node.send(shard.id(), new StreamMessage.OutputResult(lookup.lookupId(), outputs));
                },
                error -> {
                    reading = false;
                    throw error;
                });
    }

    private StreamMessage.CorrectedOutput readOutput(
            StreamMessage.OutputItem item,
            HistoryReader reader,
            long endOffset,
            Topology topology,
            List<Closure> closures) {
        List<RecordedOutput> outputs = new ArrayList<>();
        Map<Integer, CallRevision> rootsByEpoch = new TreeMap<>();
        RevisionLog.visitKey(reader, topology, closures, shard.service(), item.key(), endOffset, record -> {
            if (record instanceof StreamRecord.Revised revised && revised.epoch() <= item.epoch()) {
                for (CallRevision call : KeyRevision.decode(revised.revision()).calls()) {
                    if (call.request().id() == item.requestId() && call.path().isEmpty()) {
                        rootsByEpoch.put(revised.epoch(), call);
                    }
                }
            }
        });
        for (CallRevision root : rootsByEpoch.values()) {
            if (root.changes().outputAfter() != null) {
                outputs.add(root.changes().outputAfter());
            }
        }
        return outputs.isEmpty()
                ? new StreamMessage.CorrectedOutput(null, !hasLastStep(item, reader, endOffset))
                : new StreamMessage.CorrectedOutput(outputs.getLast(), false);
    }

    /** A revision with the command's output follows that step in the stream, so it does not expire before it. */
    private static boolean hasLastStep(StreamMessage.OutputItem item, HistoryReader reader, long endOffset) {
        boolean[] found = {false};
        reader.visitOffsets(Index.REQUEST, Terms.ofRequest(item.requestId()), false, 0, endOffset, offset -> {
            RecordView step = reader.read(offset);
            found[0] = step != null && step.isStep() && step.getOutcome() != null;
            return !found[0];
        });
        return found[0];
    }
}
