package dev.untaint.control.coordinator;

import dev.untaint.model.repair.SignOff;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The part of the metadata state that concerns people: tokens, sign-offs and the audit log. Owner thread only. */
public final class AdminRecords {
    private static final int MAX_TOKENS = 1_000;
    private static final int MAX_SIGN_OFFS_PER_REPAIR = 10_000;
    private static final int MAX_SIGNED_IDS_PER_REPAIR = 200_000;

    /** Sign-offs by category have higher limits, so that a worklist can be closed after single ones are refused. */
    private static final int MAX_ALL_SIGN_OFFS_PER_REPAIR = 20_000;

    private static final int MAX_CATEGORY_IDS_PER_REPAIR = 2_000_000;

    /** The immutable records at a checkpoint. */
    public record Snapshot(List<AdminToken> tokens, List<SignOff> signOffs, List<AuditEntry> auditEntries) {
        static final Snapshot EMPTY = new Snapshot(List.of(), List.of(), List.of());
    }

    private final Map<String, AdminToken> tokensByName = new TreeMap<>();
    private final Map<Long, List<SignOff>> signOffsByRepair = new TreeMap<>();
    private final AuditLog auditLog;

    AdminRecords(Snapshot snapshot) {
        snapshot.tokens().forEach(token -> tokensByName.put(token.name(), token));
        snapshot.signOffs().forEach(this::putSignOff);
        auditLog = new AuditLog(snapshot.auditEntries());
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                listTokens(),
                signOffsByRepair.values().stream().flatMap(List::stream).toList(),
                auditLog.createSnapshot());
    }

    public List<AdminToken> listTokens() {
        return List.copyOf(tokensByName.values());
    }

    /** Returns the sign-offs of a repair, oldest first. */
    public List<SignOff> listSignOffs(long repairId) {
        return List.copyOf(signOffsByRepair.getOrDefault(repairId, List.of()));
    }

    /** Returns up to {@code maxCount} audit entries before {@code sequence}, newest first. */
    public List<AuditEntry> listAuditEntries(long sequence, int maxCount) {
        return auditLog.listBefore(sequence, maxCount);
    }

    void appendAuditEntry(AuditEntry.Action action, CommandResult result) {
        auditLog.append(action, result);
    }

    void refuseAuditedAction(AuditEntry.Action action, String reason) {
        auditLog.refuseAction(action, reason);
    }

    CommandResult addToken(AdminToken token) {
        if (tokensByName.size() >= MAX_TOKENS) {
            return new CommandResult.Conflict("the limit of " + MAX_TOKENS + " tokens is reached; revoke one first");
        }
        return tokensByName.putIfAbsent(token.name(), token) == null
                ? new CommandResult.Accepted(0)
                : new CommandResult.Conflict("token " + token.name() + " exists; revoke it first");
    }

    CommandResult revokeToken(String name) {
        return tokensByName.remove(name) != null
                ? new CommandResult.Accepted(0)
                : new CommandResult.NotFound("token " + name + " does not exist");
    }

    CommandResult addSignOff(SignOff signOff) {
        List<SignOff> earlier = listSignOffs(signOff.repairId());
        long idCount = signOff.effectIds().length
                + earlier.stream().mapToLong(other -> other.effectIds().length).sum();
        boolean pastLimit = earlier.size() >= MAX_SIGN_OFFS_PER_REPAIR || idCount > MAX_SIGNED_IDS_PER_REPAIR;

        if (pastLimit && signOff.effectIds().length > 0) {
            return new CommandResult.Conflict("a repair is limited to " + MAX_SIGN_OFFS_PER_REPAIR + " sign-offs of "
                    + MAX_SIGNED_IDS_PER_REPAIR + " single effects in all; sign off the rest by type");
        }
        long categoryIdCount = Stream.concat(earlier.stream(), Stream.of(signOff))
                .flatMap(other -> other.categories().stream())
                .mapToLong(category -> category.effectIds().length
                        + (category.reopenedIds() == null ? 0L : category.reopenedIds().length))
                .sum();
        if (earlier.size() >= MAX_ALL_SIGN_OFFS_PER_REPAIR || categoryIdCount > MAX_CATEGORY_IDS_PER_REPAIR) {
            return new CommandResult.Conflict(
                    "a repair is limited to " + MAX_ALL_SIGN_OFFS_PER_REPAIR + " sign-offs, which cover at most "
                            + MAX_CATEGORY_IDS_PER_REPAIR + " effects of its resubmission");
        }
        putSignOff(signOff);
        return new CommandResult.Accepted(signOff.repairId());
    }

    private void putSignOff(SignOff signOff) {
        signOffsByRepair
                .computeIfAbsent(signOff.repairId(), _ -> new ArrayList<>())
                .add(signOff);
    }
}
