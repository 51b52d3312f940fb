package dev.untaint.control.coordinator;

import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest audit entries. Beyond its limit it moves the oldest to the process log, and lists their number last.
 * Exports and forbidden actions have a limit of their own, so a viewer cannot push the operators' actions out.
 * Imports and other refusals fill only the room that the accepted changes leave, and at least {@link #MAX_EXPORTS}.
 */
final class AuditLog {
    static final int MAX_EXPORTS = 10_000;
    static final int MAX_CHANGES = 90_000;

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    private final NavigableMap<Long, AuditEntry> entries = new TreeMap<>();
    private final NavigableSet<Long> exportSequences = new TreeSet<>();
    private final NavigableSet<Long> minorSequences = new TreeSet<>();
    private final NavigableSet<Long> changeSequences = new TreeSet<>();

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

    /** Gives the newest accepted entry of {@code action} the outcome {@code reason}, unless it has been dropped. */
    void refuseAction(AuditEntry.Action action, String reason) {
        entries.descendingMap().values().stream()
                .filter(entry ->
                        entry.action().equals(action) && entry.outcome().equals(AuditEntry.ACCEPTED))
                .findFirst()
                .ifPresent(entry -> {
                    getSequences(entry).remove(entry.sequence());
                    putEntry(new AuditEntry(entry.sequence(), action, reason));
                });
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

    private NavigableSet<Long> getSequences(AuditEntry entry) {
        String name = entry.action().name();
        if (name.equals(AuditEntry.EXPORT) || entry.outcome().equals(AuditEntry.FORBIDDEN)) {
            return exportSequences;
        }
        return name.equals(AuditEntry.IMPORT) || !entry.outcome().equals(AuditEntry.ACCEPTED)
                ? minorSequences
                : changeSequences;
    }

    private void putEntry(AuditEntry entry) {
        entries.put(entry.sequence(), entry);
        getSequences(entry).add(entry.sequence());
        dropOldest(exportSequences, MAX_EXPORTS);
        dropOldest(changeSequences, MAX_CHANGES);
        dropOldest(minorSequences, Math.max(MAX_EXPORTS, MAX_CHANGES - changeSequences.size()));
    }

    private void dropOldest(NavigableSet<Long> sequences, int maxCount) {
        while (sequences.size() > maxCount) {
            String dropped = String.valueOf(entries.remove(sequences.removeFirst()));
            LOG.warn("The audit log is full, and drops {}", dropped.replaceAll("\\p{Cntrl}", " "));
        }
    }
}
