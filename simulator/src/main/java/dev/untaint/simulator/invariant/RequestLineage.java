package dev.untaint.simulator.invariant;

import dev.untaint.core.cluster.ClusterClock;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The requests of a run, with their steps, descendants and originals. Of a {@link Rerun}, it trusts two ids only. */
final class RequestLineage {
    private record Target(ServiceKey key, String handler) {}

    /** The {@code index}th send of a call to {@code target}. */
    private record SendSite(Target caller, String callPath, Target target, int index) {}

    private record SentChild(SendSite site, Op.Send send, long sendMillis) {
        /** Returns whether it has the delay of {@code first}, or is the same timer for a fixed time. */
        boolean hasScheduleOf(SentChild first) {
            return send.delayMillis() == first.send.delayMillis()
                    || (send.delayMillis() > 0
                            && send.delayMillis() < first.send.delayMillis()
                            && Arrays.equals(send.input(), first.send.input())
                            && Math.abs(getDueMillis() - first.getDueMillis()) < ClusterClock.MAX_SKEW_MILLIS);
        }

        private long getDueMillis() {
            return Ids.getTimeMillis(send.childId()) + send.delayMillis();
        }
    }

    private final Map<Long, RequestInfo> requests = new LinkedHashMap<>();
    private final Map<Long, Integer> creationEpochs = new HashMap<>();
    private final Map<Long, List<DurableRecord>> steps = new HashMap<>();
    private final Map<Long, List<Long>> childIds = new HashMap<>();
    private final Map<Long, SentChild> sentChildren = new HashMap<>();
    private final Set<Long> senderIds = new HashSet<>();
    private final List<Closure> closures;

    RequestLineage(RunRecord run) {
        closures = run.model().getClosures();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            RequestInfo request = step.request();
            if (step.callPath().equals(Rerun.SENDER_PATH)) {
                senderIds.add(request.id());
                addRequest(
                        new RequestInfo(request.id(), request.parentId(), request.principal(), request.traceId()),
                        step);
            } else {
                addRequest(request, step);
                steps.computeIfAbsent(request.id(), _ -> new ArrayList<>()).add(durable);
            }
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send) {
                    addRequest(request.createChild(send.childId()), step);
                    addSend(durable, step, send);
                    childIds.computeIfAbsent(request.id(), _ -> new ArrayList<>())
                            .add(send.childId());
                }
            }
        });
    }

    private void addSend(DurableRecord durable, StreamRecord.Step step, Op.Send send) {
        var caller = new Target(new ServiceKey(durable.shard().service(), step.key()), step.handler());
        var target = new Target(new ServiceKey(send.service(), send.key()), send.handler());
        long index = childIds.getOrDefault(step.request().id(), List.of()).stream()
                .map(id -> getSentChild(id).site)
                .filter(site -> site.equals(new SendSite(caller, step.callPath(), target, site.index)))
                .count();
        var site = new SendSite(caller, step.callPath(), target, (int) index);
        sentChildren.put(send.childId(), new SentChild(site, send, step.timeMillis()));
    }

    private SentChild getSentChild(long requestId) {
        return Objects.requireNonNull(sentChildren.get(requestId));
    }

    private void addRequest(RequestInfo request, StreamRecord.Step step) {
        requests.putIfAbsent(request.id(), request);
        creationEpochs.putIfAbsent(request.id(), step.epoch());
    }

    Collection<RequestInfo> getRequests() {
        return requests.values();
    }

    RequestInfo getRequest(long requestId) {
        return Objects.requireNonNull(requests.get(requestId));
    }

    /** Returns whether the request did nothing but send a resubmitted one. */
    boolean isSyntheticSender(long requestId) {
        return senderIds.contains(requestId) && !steps.containsKey(requestId);
    }

    /** Omits the steps that send a resubmitted request. */
    List<DurableRecord> listSteps(List<Long> requestIds) {
        return requestIds.stream()
                .flatMap(id -> steps.getOrDefault(id, List.of()).stream())
                .toList();
    }

    /** Returns whether the selector of a repair up to {@code epoch} matches the request, which existed by then. */
    boolean isMarked(long requestId, int epoch) {
        return closures.stream()
                .filter(closure ->
                        closure.epoch() <= epoch && closure.epoch() > creationEpochs.getOrDefault(requestId, 0))
                .anyMatch(closure -> closure.selector().matches(getRequest(requestId)));
    }

    /** Returns {@code rootId}, followed by its descendants. */
    List<Long> listTree(long rootId) {
        List<Long> ids = new ArrayList<>(List.of(rootId));
        for (int index = 0; index < ids.size(); index++) {
            ids.addAll(childIds.getOrDefault(ids.get(index), List.of()));
        }
        return ids;
    }

    /** Returns {@code rootId}, the originals that the requests of its tree replace, and so on. */
    List<Long> listOriginals(long rootId) {
        List<Long> ids = new ArrayList<>(List.of(rootId));
        for (int index = 0; index < ids.size(); index++) {
            for (long id : listTree(ids.get(index))) {
                Rerun rerun = getRequest(id).rerun();
                if (rerun != null && !ids.contains(rerun.originalId())) {
                    ids.add(rerun.originalId());
                }
            }
        }
        return ids;
    }

    /** Returns the requests that {@code request} stands for, if it existed before the repair of {@code epoch}. */
    List<Long> listReplacedIds(RequestInfo request, int epoch) {
        List<Long> ids = new ArrayList<>();
        if (creationEpochs.getOrDefault(request.id(), 0) >= epoch) {
            return ids;
        }
        RequestInfo current = request;
        while (current.isResubmitted()) {
            current = getRequest(Objects.requireNonNull(current.rerun()).originalId());
            ids.add(current.id());
        }
        if (current.rerun() != null) {
            ids.addAll(listReplacedDescendants(current.id()));
        }
        return ids;
    }

    /** Without a counterpart that had its input, a descendant stands for each earlier one that it may repeat. */
    private List<Long> listReplacedDescendants(long requestId) {
        List<Long> counterpartIds = listCounterparts(requestId);
        if (counterpartIds.isEmpty()) {
            return listPriorDescendants(requestId);
        }
        SentChild own = getSentChild(requestId);
        if (counterpartIds.stream()
                .allMatch(id -> Arrays.equals(getSentChild(id).send.input(), own.send.input()))) {
            return counterpartIds;
        }
        return listPriorDescendants(requestId).stream()
                .filter(id -> getSentChild(id).site.target.equals(own.site.target) && isPairable(id))
                .toList();
    }

    /** Returns the descendants of all earlier runs of the tree of {@code requestId}, which must have a rerun. */
    private List<Long> listPriorDescendants(long requestId) {
        long originalId = Objects.requireNonNull(getRequest(requestId).rerun()).originalId();
        return listOriginals(originalId).stream()
                .flatMap(rootId -> listTree(rootId).stream().skip(1))
                .distinct()
                .toList();
    }

    /** Returns the prior descendants to which the same sends lead as to {@code requestId}. */
    private List<Long> listCounterparts(long requestId) {
        List<SendSite> path = listSendSites(requestId);
        List<Long> ids = listPriorDescendants(requestId).stream()
                .filter(id -> listSendSites(id).equals(path))
                .toList();
        // Only a send of the first run has an identity.
        return ids.stream().anyMatch(id -> getRequest(id).rerun() == null) ? ids : List.of();
    }

    /**
     * Returns whether the order of its writes lets a child of a rerun run as an ordinary request. It has a delay, and
     * the target of a dropped request. No earlier run sent it, the first run did not start its sender, and it would
     * have been due only after the resubmission.
     */
    boolean mayBeOrdinary(long childId) {
        long senderId = getRequest(childId).parentId();
        SentChild own = getSentChild(childId);
        List<SendSite> path = listSendSites(childId);
        List<Long> priorIds = listPriorDescendants(senderId);
        long resubmittedId =
                Objects.requireNonNull(getRequest(senderId).rerun()).requestId();
        return own.send.delayMillis() > 0
                && followsDelay(senderId)
                && hasChanges(senderId)
                && priorIds.stream()
                        .anyMatch(id -> !steps.containsKey(id)
                                && getSentChild(id).site.target.equals(own.site.target))
                && priorIds.stream().noneMatch(id -> listSendSites(id).equals(path))
                && listCounterparts(senderId).stream()
                        .noneMatch(id -> getRequest(id).rerun() == null && steps.containsKey(id))
                && computeOriginalStartMillis(senderId) + own.send.delayMillis() >= Ids.getTimeMillis(resubmittedId);
    }

    /** Returns whether the request has written or emitted, unlike one that only polls. */
    private boolean hasChanges(long requestId) {
        return listSteps(List.of(requestId)).stream()
                .map(durable -> (StreamRecord.Step) durable.record())
                .anyMatch(step -> !step.details().pairedEmits().isEmpty()
                        || step.ops().stream().anyMatch(op -> op instanceof Op.Write || op instanceof Op.Emit));
    }

    /** Returns the requests whose sends lead to {@code requestId}. */
    List<Long> listAncestors(long requestId) {
        List<Long> ids = new ArrayList<>();
        for (long id = requestId; sentChildren.containsKey(id); id = ids.getLast()) {
            ids.add(getRequest(id).parentId());
        }
        return ids;
    }

    private boolean isPairable(long requestId) {
        RequestInfo request = getRequest(requestId);
        return request.rerun() == null
                || request.isResubmitted()
                || !listCounterparts(requestId).isEmpty();
    }

    /** Returns the sends that lead to the request. A resubmitted request has those of its original. */
    private List<SendSite> listSendSites(long requestId) {
        RequestInfo request = getRequest(requestId);
        if (request.isResubmitted()) {
            return listSendSites(Objects.requireNonNull(request.rerun()).originalId());
        }
        SentChild sent = sentChildren.get(requestId);
        if (sent == null) {
            return new ArrayList<>();
        }
        List<SendSite> sites = listSendSites(request.parentId());
        sites.add(sent.site);
        return sites;
    }

    /**
     * Returns when {@code requestId}, which must have a rerun, would have started without any repair. That is 0 unless
     * it follows a delay, and no earlier run of it has started.
     */
    long findUnstartedDueMillis(long requestId) {
        return getRequest(requestId).isResubmitted()
                        || !followsDelay(requestId)
                        || listCounterparts(requestId).stream().anyMatch(steps::containsKey)
                ? 0
                : computeOriginalStartMillis(requestId);
    }

    private boolean followsDelay(long requestId) {
        RequestInfo request = getRequest(requestId);
        Rerun rerun = request.rerun();
        if (rerun == null) {
            return false;
        }
        return request.isResubmitted()
                ? followsDelay(rerun.originalId())
                : getSentChild(requestId).send.delayMillis() > 0 || followsDelay(request.parentId());
    }

    /** Returns the time of the request's first step in the first run, or else the time at which it was due there. */
    private long computeOriginalStartMillis(long requestId) {
        RequestInfo request = getRequest(requestId);
        Rerun rerun = request.rerun();
        if (rerun == null && steps.containsKey(requestId)) {
            return ((StreamRecord.Step) listSteps(List.of(requestId)).getFirst().record()).timeMillis();
        }
        SentChild sent = getSentChild(requestId);
        if (rerun == null) {
            return sent.sendMillis + sent.send.delayMillis();
        }
        if (request.isResubmitted()) {
            return computeOriginalStartMillis(rerun.originalId());
        }
        return listCounterparts(requestId).stream()
                .filter(id -> getRequest(id).rerun() == null && sent.hasScheduleOf(getSentChild(id)))
                .mapToLong(this::computeOriginalStartMillis)
                .min()
                .orElseGet(() -> computeOriginalStartMillis(request.parentId()) + sent.send.delayMillis());
    }
}
