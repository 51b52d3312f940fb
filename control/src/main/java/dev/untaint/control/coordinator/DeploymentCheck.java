package dev.untaint.control.coordinator;

import dev.untaint.model.placement.Member;
import dev.untaint.model.placement.PlacementTable;
import dev.untaint.model.record.Cause;
import dev.untaint.model.step.CodeDigests;
import dev.untaint.model.step.CodeStop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether the {@link CodeStop}s of a run count. One counts only if all processes of its service have the code
 * that gave it, so that no request is removed because of which process was asked. A process that is lost has no say.
 * A run that has only used the code waits for no process, and is obsolete once none has that code.
 * It lasts for one term of the coordinator. See journal/replay-during-deployments.md.
 */
final class DeploymentCheck {
    /** Missing code counts once the service's code is this old, since even its only process may be rolled back. */
    static final long MIN_CODE_AGE_MILLIS = 15_000;

    /** Processes that have differed for this long no longer delay a plan. They always delay a commit. */
    static final long MAX_PLAN_DELAY_MILLIS = 60_000;

    /** Longer than a restart. Unlike a member's health, it does not grow in a mass failure, such as a zone's. */
    private static final long LOST_MILLIS = 15_000;

    private static final int MAX_NAMED_PROCESSES = 5;

    /** The declared types follow changed code at once, and a lost, added or removed process within this time. */
    private static final long TYPES_REFRESH_MILLIS = 100;

    /**
     * @param waits describes the services whose stops do not count yet
     * @param isObsolete no process is known to have the code that gave one of the stops
     * @param delaysPlan one of {@code waits} is for a deployment that may be about to end
     */
    record Result(List<String> waits, boolean isObsolete, boolean delaysPlan) {
        static final Result NO_WAITS = new Result(List.of(), false, false);
    }

    private final PlacementTable table;
    private final MemberMonitor monitor;
    private List<Object> typesVersion = List.of();
    private Set<Cause.DeclaredType> declaredTypes = Set.of();

    DeploymentCheck(PlacementTable table, MemberMonitor monitor) {
        this.table = table;
        this.monitor = monitor;
    }

    Result checkStops(Collection<CodeStop> stops) {
        List<String> waits = new ArrayList<>();
        boolean isObsolete = false;
        boolean delaysPlan = false;
        for (CodeStop stop : stops) {
            List<Member> members = listMembers(stop.service());
            List<Member> others =
                    members.stream().filter(member -> !hasCode(member, stop)).toList();
            long codeAgeMillis = members.stream()
                    .mapToLong(member -> monitor.getCodeAgeMillis(member.nodeId()))
                    .min()
                    .orElse(0);
            boolean isReplaced = !members.isEmpty()
                    && others.size() == members.size()
                    && others.stream().allMatch(member -> monitor.findCode(member.nodeId()) != null);
            boolean isUnsettled = members.isEmpty()
                    || !others.isEmpty()
                    || (stop.kind() == CodeStop.Kind.MISSING_CODE && codeAgeMillis < MIN_CODE_AGE_MILLIS);
            if (stop.kind() == CodeStop.Kind.USED_CODE ? isReplaced : isUnsettled) {
                waits.add("the deployment of service " + stop.service() + describeProcesses(stop, members, others));
                isObsolete |= isReplaced;
                delaysPlan |= codeAgeMillis < MAX_PLAN_DELAY_MILLIS;
            }
        }
        return new Result(waits.stream().distinct().toList(), isObsolete, delaysPlan);
    }

    /**
     * Returns the types that any process declares, unless it is lost. Those of {@code knownTypes} stay until all other
     * processes of their service have reported. Each report of a group asks for them, so they are cached.
     */
    Set<Cause.DeclaredType> listDeclaredTypes(List<Cause.DeclaredType> knownTypes, long nowMillis) {
        List<Object> version = List.of(monitor.getCodeChangeCount(), nowMillis / TYPES_REFRESH_MILLIS, knownTypes);
        if (!version.equals(typesVersion)) {
            typesVersion = version;
            declaredTypes = collectDeclaredTypes(knownTypes);
        }
        return declaredTypes;
    }

    private Set<Cause.DeclaredType> collectDeclaredTypes(List<Cause.DeclaredType> knownTypes) {
        Set<Cause.DeclaredType> types = new LinkedHashSet<>();
        Map<String, Boolean> completenessByService = new HashMap<>();
        table.streamMembers()
                .filter(member -> member.state() != Member.State.REMOVED
                        && monitor.getUnresponsiveMillis(member.nodeId()) < LOST_MILLIS)
                .forEach(member -> {
                    CodeDigests code = monitor.findCode(member.nodeId());
                    completenessByService.merge(member.service(), code != null, Boolean::logicalAnd);
                    if (code != null) {
                        addTypes(member.service(), code.reconciledTypes(), Cause.Kind.RECONCILED, types);
                        addTypes(member.service(), code.compensatedTypes(), Cause.Kind.COMPENSABLE, types);
                    }
                });
        knownTypes.stream()
                .filter(type -> !completenessByService.getOrDefault(type.service(), false))
                .forEach(types::add);
        return types;
    }

    private static void addTypes(String service, List<String> names, Cause.Kind kind, Set<Cause.DeclaredType> types) {
        names.forEach(name -> types.add(new Cause.DeclaredType(service, Cause.deriveTypeId(service, name), kind)));
    }

    /** Returns the processes of {@code service} that are not lost, or else those that have reported in this term. */
    private List<Member> listMembers(String service) {
        List<Member> members = table.streamMembers()
                .filter(member -> member.service().equals(service) && member.state() != Member.State.REMOVED)
                .toList();
        List<Member> present = members.stream()
                .filter(member -> monitor.getUnresponsiveMillis(member.nodeId()) < LOST_MILLIS)
                .toList();
        return present.isEmpty()
                ? members.stream()
                        .filter(member -> monitor.findCode(member.nodeId()) != null)
                        .toList()
                : present;
    }

    private boolean hasCode(Member member, CodeStop stop) {
        var code = monitor.findCode(member.nodeId());
        return code != null && code.getDigest(stop.kind()) == stop.digest();
    }

    /** {@code others} are the {@code members} without the code of {@code stop}. The rest lack what a call needs. */
    private static String describeProcesses(CodeStop stop, List<Member> members, List<Member> others) {
        if (others.isEmpty()) {
            return "";
        }
        List<Member> lacking =
                members.stream().filter(member -> !others.contains(member)).toList();
        String lack = stop.kind() == CodeStop.Kind.MISSING_OPTION ? "RESUBMITTABLE" : "a handler or version";
        return " (" + (lacking.isEmpty() ? "" : lack + " is missing on " + joinNames(lacking) + "; ")
                + "other or unknown code on " + joinNames(others) + ")";
    }

    private static String joinNames(List<Member> members) {
        return members.stream().limit(MAX_NAMED_PROCESSES).map(Member::name).collect(Collectors.joining(", "));
    }
}
