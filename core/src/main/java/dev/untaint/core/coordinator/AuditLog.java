package dev.untaint.core.coordinator;

import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The newest audit entries. Beyond its limit it drops the oldest. Exports have a limit of their own, so a viewer cannot
 * push the operators' actions out.
 */
final class AuditLog {
    static final int MAX_EXPORTS = 10_000;
    static final int MAX_CHANGES = 90_000;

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
        return entries.headMap(sequence, false).descendingMap().values().stream()
                .limit(maxCount)
                .toList();
    }

    private void putEntry(AuditEntry entry) {
        boolean export = entry.action().name().equals(AuditEntry.EXPORT);
        ArrayDeque<Long> sequences = export ? exportSequences : changeSequences;
        entries.put(entry.sequence(), entry);
        sequences.add(entry.sequence());
        if (sequences.size() > (export ? MAX_EXPORTS : MAX_CHANGES)) {
            entries.remove(sequences.remove());
        }
    }
}
