package dev.untaint.simulator.invariant;

import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.workload.ServiceKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The requests of a run, with their steps, descendants and originals. It checks what a {@link Rerun} claims. */
final class RequestLineage {
    private final Map<Long, RequestInfo> requests = new LinkedHashMap<>();
    private final Map<Long, Integer> creationEpochs = new HashMap<>();
    private final Map<Long, List<DurableRecord>> steps = new HashMap<>();
    private final Map<Long, List<Long>> childIds = new HashMap<>();
    private final Map<Long, ServiceKey> targets = new HashMap<>();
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
                    targets.put(send.childId(), new ServiceKey(send.service(), send.key()));
                    childIds.computeIfAbsent(request.id(), _ -> new ArrayList<>())
                            .add(send.childId());
                }
            }
        });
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
        Rerun rerun = current.rerun();
        if (rerun != null) {
            // The rerun may narrow them down, but not omit the only one that had the descendant's key.
            ServiceKey target = targets.get(current.id());
            List<Long> claimedIds = current.listReplacedIds();
            for (long rootId : listOriginals(rerun.originalId())) {
                List<Long> priorIds = listTree(rootId).stream().skip(1).toList();
                List<Long> sameKeyIds = priorIds.stream()
                        .filter(id -> Objects.equals(targets.get(id), target))
                        .toList();
                priorIds.stream()
                        .filter(id -> claimedIds.contains(id) || sameKeyIds.equals(List.of(id)))
                        .forEach(ids::add);
            }
        }
        return ids;
    }
}
