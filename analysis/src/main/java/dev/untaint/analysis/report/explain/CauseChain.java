package dev.untaint.analysis.report.explain;

import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportException;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.MemberBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A part of the chain from a member back to a marked request. Each request is followed by its cause.
 *
 * @param nextRequestId the cause of the last request, or {@link Ids#NONE} if that is marked
 */
public record CauseChain(List<Long> requestIds, long nextRequestId) {
    private static final int MAX_LINKS = 100;

    /** Throws {@link ReportException} unless the request is a member. */
    public static CauseChain ofRequest(GroupClosure source, long requestId) {
        return followCauses(source, requestId, "request " + Ids.formatRequestId(requestId));
    }

    /** Starts at the last member that wrote a field. Throws {@link ReportException} if none did. */
    public static CauseChain ofField(GroupClosure source, String service, String key, String field) {
        return followCauses(
                source, new LastWriterSearch(source, service, key, field).findWriter(), "any write of that field");
    }

    /** Returns the best of the groups' candidates for one link, unless the records do not decide between two. */
    public static <T> Optional<T> selectLink(Stream<T> candidates, Function<T, LinkSearch.Evidence> getEvidence) {
        List<T> ranked = candidates.sorted(Comparator.comparing(getEvidence)).toList();
        return ranked.stream()
                .findFirst()
                .filter(best -> ranked.size() == 1
                        || getEvidence.apply(best).isProof()
                        || getEvidence.apply(best) != getEvidence.apply(ranked.get(1)));
    }

    /** Returns the cause of the request at {@code index}, or {@link Ids#NONE} if that is marked. */
    public long getCause(int index) {
        return index + 1 < requestIds.size() ? requestIds.get(index + 1) : nextRequestId;
    }

    private static CauseChain followCauses(GroupClosure source, long firstId, String subject) {
        if (source.findCause(firstId) < 0) {
            throw new ReportException(
                    ReportException.Reason.NOT_FOUND,
                    "repair " + source.closure().repairId() + " does not undo " + subject);
        }
        List<Long> ids = new ArrayList<>();
        long id = firstId;
        for (; id > MemberBatch.MARKED && ids.size() < MAX_LINKS; id = source.findCause(id)) {
            ids.add(id);
        }
        if (id < 0) {
            throw new ReportException(
                    ReportException.Reason.UNAVAILABLE, "a cause of the plan has not reached this log group yet");
        }
        return new CauseChain(ids, id);
    }
}
