package dev.untaint.model.repair;

import dev.untaint.model.repair.Finding.Kind;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/**
 * What an operator must permit before a repair commits, if its counts at the cutover require it. The order of the
 * constants is part of the stored format.
 */
public enum Confirmation {
    KEEP_PINNED_WRITES("pinned fields would keep %d writes of marked requests"),
    ALLOW_COMPENSATIONS("%d effects, or those of shards that are down, would be compensated"
            + " while an emit of their type is held or changed," + " or a child request is held"),
    ALLOW_MOVED_REQUESTS("%d requests would move to other keys"),
    ALLOW_HISTORY_GAPS("%d shards may have lost records of the repair's requests in an accepted loss, so the repair"
            + " may miss tainted requests. Its list `orphans` has the child requests whose sender's step is lost"),
    ALLOW_LEGACY_OPERATIONS("%d fields would repeat operations on JSON that an earlier release has recorded. If their"
            + " types have changed since, the result can differ, and readers of equal values can be undone"),
    ALLOW_OTHER_CODE("%d calls would run with other code than that of their time, whose version is unknown, is not"
            + " registered with earlierVersion, has changed between their steps, or does not reproduce them"),
    ALLOW_MARKED_CHILDREN("%d child requests would be removed as forged, although their senders are kept. They may"
            + " be the timers and jobs of honest requests from before the range. The list `marked-children` has"
            + " them, with the roots that a new plan can exclude");

    /** Why a repair for which {@link #mayRepeatLostRelease} holds releases its rows only one by one. */
    public static final String LOST_RELEASE_TEXT =
            "after an accepted loss, the repair may hold again what was released or signed off before."
                    + " Search the receiver by payload, and the audit log. Release the rows that were not executed"
                    + " by effect_ids, with executed: false (--effect-id, --not-executed), and sign off the others";

    private static final int MAX_DESCRIBED_SUBJECTS = 10;

    private final String descriptionFormat;

    Confirmation(String descriptionFormat) {
        this.descriptionFormat = descriptionFormat;
    }

    public static List<Confirmation> listRequired(TraceCounts counts) {
        return listMissing(counts, List.of());
    }

    /** Returns those that {@code counts} require, and that are not among {@code given}. */
    public static List<Confirmation> listMissing(TraceCounts counts, Collection<Confirmation> given) {
        return Arrays.stream(values())
                .filter(confirmation -> !given.contains(confirmation) && confirmation.countCases(counts) > 0)
                .toList();
    }

    /** Returns whether the log may have lost the release of work that a repair with {@code counts} holds. */
    public static boolean mayRepeatLostRelease(TraceCounts counts) {
        return ALLOW_HISTORY_GAPS.countCases(counts) > 0;
    }

    /** Returns the name of the admin API's parameter. */
    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String describeCases(TraceCounts counts) {
        String description = String.format(Locale.ROOT, descriptionFormat, countCases(counts));
        return switch (this) {
            case ALLOW_LEGACY_OPERATIONS -> description + describeSubjects(counts, Kind.LEGACY_OPERATIONS);
            case ALLOW_OTHER_CODE -> description + describeSubjects(counts, Kind.OTHER_CODE);
            case ALLOW_MARKED_CHILDREN -> description + describeSubjects(counts, Kind.MARKED_CHILDREN);
            default -> description;
        };
    }

    public long countCases(TraceCounts counts) {
        return switch (this) {
            case KEEP_PINNED_WRITES -> counts.countFindings(Kind.MARKED_PINNED_WRITES);
            case ALLOW_HISTORY_GAPS -> counts.countFindings(Kind.HISTORY_GAPS);
            case ALLOW_COMPENSATIONS -> countAmbiguousCompensations(counts);
            case ALLOW_LEGACY_OPERATIONS -> counts.countFindings(Kind.LEGACY_OPERATIONS);
            case ALLOW_OTHER_CODE -> counts.countFindings(Kind.OTHER_CODE);
            case ALLOW_MARKED_CHILDREN -> counts.countFindings(Kind.MARKED_CHILDREN);
            case ALLOW_MOVED_REQUESTS -> counts.countFindings(Kind.MOVED_REQUESTS);
        };
    }

    private static String describeSubjects(TraceCounts counts, Kind kind) {
        List<Finding> findings = counts.findings().stream()
                .filter(finding -> finding.kind() == kind)
                .toList();
        List<String> subjects = findings.stream()
                .filter(finding -> !finding.subject().isEmpty())
                .limit(MAX_DESCRIBED_SUBJECTS)
                .map(finding -> finding.subject() + ": " + finding.count())
                .toList();
        return " (" + String.join(", ", subjects) + (subjects.size() < findings.size() ? ", and others)" : ")");
    }

    private static long countAmbiguousCompensations(TraceCounts counts) {
        boolean holdsChildren = counts.countFindings(Kind.HELD_CHILDREN) > 0;
        boolean holdsAny = holdsChildren
                || counts.countFindings(Kind.HELD_EFFECTS) > 0
                || counts.countFindings(Kind.CHANGED_EFFECTS) > 0;
        // What a replay holds or changes on a shard that is down is not known either. The engine also computes
        // removals, which add no emit.
        ReplayCounts replay = counts.replay();
        boolean mayAddEmits =
                replay != null && replay.rerunRequests() + replay.restoredRequests() + replay.newChildren() > 0;
        boolean mayHold = holdsAny || (mayAddEmits && counts.effects() > 0);
        return (mayHold ? counts.countFindings(Kind.OFFLINE_SHARDS) : 0)
                + counts.findings().stream()
                        .filter(finding -> finding.kind() == Kind.COMPENSATED_EFFECTS)
                        .filter(finding -> holdsChildren
                                || counts.countFindings(Kind.HELD_EFFECTS, finding.subject()) > 0
                                || counts.countFindings(Kind.CHANGED_EFFECTS, finding.subject()) > 0)
                        .mapToLong(Finding::count)
                        .sum();
    }
}
