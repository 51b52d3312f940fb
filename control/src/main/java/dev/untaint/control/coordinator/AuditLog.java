package dev.untaint.control.coordinator;

import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest audit entries. Beyond its limit it moves the oldest to the process log, and lists their number last.
 * Exports and forbidden actions have a limit of their own, so a viewer cannot push the operators' actions out.
 */
final class AuditLog {
    static final int MAX_EXPORTS = 10_000;
    static final int MAX_CHANGES = 90_000;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    private final NavigableMap<Long, AuditEntry> entries = new TreeMap<>();
    private final ArrayDeque<Long> exportSequences = new ArrayDeque<>();
    private final ArrayDeque<Long> changeSequences = new ArrayDeque<>();

    AuditLog(List<AuditEntry> snapshot) {
        snapshot.forEach(this::putEntry);
    }

    List<AuditEntry> createSnapshot() {
        return List.copyOf(entries.values());
    }

    void append(AuditEntry.Action action, CommandResult result) {
        AuditEntry.Action recorded = action.target().isEmpty()
                        && result instanceof CommandResult.Accepted(long repairId)
                ? new AuditEntry.Action(
                        action.timeMillis(), action.actor(), action.name(), "repair " + repairId, action.details())
                : action;
        String outcome = switch (result) {
            case CommandResult.Conflict(String message) -> message;
            case CommandResult.NotFound(String message) -> message;
            default -> AuditEntry.ACCEPTED;
        };
        putEntry(new AuditEntry(entries.isEmpty() ? 1 : entries.lastKey() + 1, recorded, outcome));
    }

    /** Returns up to {@code maxCount} entries before {@code sequence}, newest first. */
    List<AuditEntry> listBefore(long sequence, int maxCount) {
        return Stream.concat(
                        entries.headMap(sequence, false).descendingMap().values().stream(),
                        streamTruncationEntry().filter(entry -> entry.sequence() < sequence))
                .limit(maxCount)
                .toList();
    }

    private Stream<AuditEntry> streamTruncationEntry() {
        long droppedCount = entries.isEmpty() ? 0 : entries.lastKey() - entries.size();
        if (droppedCount == 0) {
            return Stream.empty();
        }
        var action = new AuditEntry.Action(
                entries.firstEntry().getValue().action().timeMillis(),
                "",
                AuditEntry.TRUNCATE,
                "cluster",
                droppedCount + " entries were dropped, and written to the process logs of the metadata nodes");
        return Stream.of(new AuditEntry(0, action, AuditEntry.ACCEPTED));
    }

    private void putEntry(AuditEntry entry) {
        boolean export = entry.action().name().equals(AuditEntry.EXPORT)
                || entry.outcome().equals(AuditEntry.FORBIDDEN);
        ArrayDeque<Long> sequences = export ? exportSequences : changeSequences;
        entries.put(entry.sequence(), entry);
        sequences.add(entry.sequence());
        if (sequences.size() > (export ? MAX_EXPORTS : MAX_CHANGES)) {
            String dropped = String.valueOf(entries.remove(sequences.remove()));
            LOG.warn("The audit log is full, and drops {}", dropped.replaceAll("\\p{Cntrl}", " "));
        }
    }
}
