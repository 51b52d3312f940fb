package dev.untaint.server.admin.routing;

import dev.untaint.control.coordinator.AdminRecords;
import dev.untaint.control.coordinator.AuditEntry;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Parameters;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * A change that a caller asks for, with what the coordinator checks in the task that proposes its audit entry.
 *
 * @param tokenHash of the caller's token, unless that is a root token
 * @param sequence of the newest audit entry when the caller sent the call, if it has said so
 * @param callId the same in all of a client's attempts
 */
public record AdminChange(
        String actor,
        String action,
        String target,
        String details,
        @Nullable String tokenHash,
        @Nullable Long sequence,
        @Nullable String callId) {
    private static final String SEQUENCED_ATTRIBUTE = "change-submitted";
    private static final int MAX_CALL_ID_LENGTH = 100;

    /** Throws if the caller has gone. Only a call's first change has its sequence, which that change outdates. */
    public static AdminChange create(Context context, String action, String target, String details) {
        StaleCalls.requireConnectedClient(context);
        String header =
                context.attribute(SEQUENCED_ATTRIBUTE) == null ? context.header(StaleCalls.SEQUENCE_HEADER) : null;
        context.attribute(SEQUENCED_ATTRIBUTE, true);
        String callId = action.equals(AuditEntry.IMPORT) ? context.header(LeaderClient.CALL_ID_HEADER) : null;
        if (callId != null && callId.length() > MAX_CALL_ID_LENGTH) {
            throw ApiException.createInvalid(
                    LeaderClient.CALL_ID_HEADER + " exceeds " + MAX_CALL_ID_LENGTH + " characters");
        }
        return new AdminChange(
                AccessControl.getIdentity(context).name(),
                action,
                target,
                callId == null ? details : details + formatCallId(callId),
                AccessControl.findTokenHash(context),
                header == null ? null : Parameters.parseCount(StaleCalls.SEQUENCE_HEADER, header),
                callId);
    }

    /** Throws 401 if the token is revoked, and 412 if a change that this one could revert follows its sequence. */
    void check(AdminRecords records) {
        if (tokenHash != null) {
            AccessControl.requireUnrevoked(tokenHash, records.listTokens());
        }
        if (sequence == null) {
            return;
        }
        int newerCount = Math.clamp(StaleCalls.getLastSequence(records) - sequence, 0, Integer.MAX_VALUE);
        if (records.listAuditEntries(Long.MAX_VALUE, newerCount).stream().anyMatch(this::isOutdatedBy)) {
            throw new ApiException(
                    HttpStatus.PRECONDITION_FAILED,
                    "stale_call",
                    "nothing was changed: another change was accepted after " + StaleCalls.SEQUENCE_HEADER + " "
                            + sequence);
        }
    }

    /**
     * Imports come by the hundred each second, and only an import can revert one. With a call id, only a repetition
     * of the call or of its lines counts, so that clients can import into one service at once.
     * A refused import may have written keys.
     */
    private boolean isOutdatedBy(AuditEntry entry) {
        AuditEntry.Action other = entry.action();
        if (!other.name().equals(AuditEntry.IMPORT)) {
            return entry.outcome().equals(AuditEntry.ACCEPTED) && !other.name().equals(AuditEntry.EXPORT);
        }
        return action.equals(AuditEntry.IMPORT)
                && other.target().equals(target)
                && !entry.outcome().equals(AuditEntry.FORBIDDEN)
                && (callId == null || hasSameBatch(other.details(), callId));
    }

    /** The details of an import start with the digest of its lines, and end with its call id. */
    private boolean hasSameBatch(String otherDetails, String id) {
        return otherDetails.endsWith(formatCallId(id))
                || otherDetails.startsWith(details.substring(0, details.indexOf(',') + 1));
    }

    private static String formatCallId(String callId) {
        return ", call " + callId;
    }
}
