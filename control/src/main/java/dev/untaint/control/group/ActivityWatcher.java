package dev.untaint.control.group;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.protocol.message.ControlMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Notices principals that send commands after the end of a repair's selector. It lasts for one term. */
final class ActivityWatcher {
    private static final long INTERVAL_MILLIS = 500;

    /** The principal has no such command before {@code offset}, or it is {@code active}. */
    private record Finding(long offset, boolean active) {}

    private final GroupTerm term;
    private final Map<Long, Finding> findings = new TreeMap<>();
    private long searchMillis;
    private boolean searching;

    ActivityWatcher(GroupTerm term) {
        this.term = term;
    }

    List<Long> listActiveRepairIds() {
        return findings.entrySet().stream()
                .filter(entry -> entry.getValue().active)
                .map(Map.Entry::getKey)
                .toList();
    }

    void reconcile(List<ControlMessage.Watch> watches) {
        List<Long> repairIds =
                watches.stream().map(ControlMessage.Watch::repairId).toList();
        findings.keySet().retainAll(repairIds);
        long now = term.node.getMonotonicMillis();
        if (searching || watches.isEmpty() || (findings.size() == watches.size() && now < searchMillis)) {
            return;
        }
        searching = true;
        searchMillis = now + INTERVAL_MILLIS;
        History history = term.state.getHistory();
        Map<Long, Finding> next = new TreeMap<>(findings);
        term.submitRead(
                () -> {
                    watches.forEach(watch -> next.compute(watch.repairId(), (_, last) -> search(history, watch, last)));
                    return next;
                },
                result -> {
                    searching = false;
                    findings.putAll(result);
                },
                error -> {
                    throw error;
                });
    }

    private static Finding search(History history, ControlMessage.Watch watch, @Nullable Finding last) {
        if (last != null && last.active) {
            return last;
        }
        long endOffset = history.getEndOffset();
        long fromOffset = last != null ? last.offset : history.findFirstOffset(watch.afterMillis());
        boolean[] active = {false};
        history.find(Index.PRINCIPAL, Terms.ofPrincipal(watch.principal()), fromOffset, endOffset, stored -> {
            active[0] = stored.record() instanceof StreamRecord.Step step
                    && step.input() != null
                    && step.request().parentId() == Ids.NONE
                    && step.request().principal().equals(watch.principal())
                    && Ids.getTimeMillis(step.request().id()) > watch.afterMillis();
            return !active[0];
        });
        return new Finding(endOffset, active[0]);
    }
}
