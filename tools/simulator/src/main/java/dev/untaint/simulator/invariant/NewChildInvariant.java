package dev.untaint.simulator.invariant;

import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.analysis.selection.RequestSearch;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.Containment;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.Request;
import dev.untaint.simulator.cluster.DurableState;
import dev.untaint.simulator.replay.CorrectedHistories;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Searches, selectors and containments give each child that the oracle runs without an original the oracle's time,
 * principal, sender and input, and do not call it removed. It checks the runs in which nothing has expired.
 */
final class NewChildInvariant implements Invariant {
    private static final int MAX_CHILDREN_PER_EPOCH = 4;

    @Override
    public String getPromise() {
        return "new children";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        DurableState state = run.getDurableState();
        if (run.cluster().getOptions().hasShortRetention()) {
            return;
        }
        for (CorrectedHistories.Epoch epoch : run.histories().getEpochs()) {
            int number = epoch.closure().epoch();
            List<GroupHistory> groups = IntStream.range(0, state.getTopology().getGroupCount())
                    .mapToObj(group -> {
                        List<Closure> closures = state.getClosures(group).stream()
                                .filter(closure -> closure.epoch() <= number)
                                .toList();
                        return new GroupHistory(state.getHistory(group), state.getTopology(), closures, 0);
                    })
                    .toList();
            epoch.result().newChildren().stream()
                    .limit(MAX_CHILDREN_PER_EPOCH)
                    .forEach(child -> checkChild(
                            groups, child, error -> report.accept("epoch " + number + ": " + child + error)));
        }
    }

    private static void checkChild(List<GroupHistory> groups, RepairResult.Child child, Consumer<String> report) {
        Request expected = child.request();
        long id = expected.id();
        long timeMillis = Ids.isDerived(id) || Ids.isDerived(child.sentId())
                ? expected.timeMillis()
                : Ids.getTimeMillis(child.sentId());
        if (groups.getFirst().findUndoingRepairId(id) != GroupHistory.NO_REPAIR) {
            report.accept(" counts as removed");
        }
        for (long fromMillis : List.of(timeMillis, timeMillis + 1)) {
            boolean isInRange = fromMillis == timeMillis;
            List<FoundRequest> found =
                    searchPages(groups, new Selector(expected.principal(), fromMillis, fromMillis, null, null), id);
            if (found.size() != (isInRange ? 1 : 0)) {
                report.accept(" is found " + found.size() + " times at " + fromMillis);
            }
            if (isSelected(groups, new Selector(null, fromMillis, fromMillis, new long[] {id}, null), id)
                    != isInRange) {
                report.accept(" has another time in a selector: " + fromMillis);
            }
            found.forEach(request -> checkDescription(child, request, timeMillis, report));
        }
    }

    private static void checkDescription(
            RepairResult.Child child, FoundRequest found, long timeMillis, Consumer<String> report) {
        if (found.request().parentId() != child.request().senderId()
                || !Arrays.equals(
                        Objects.requireNonNull(found.rootCall()).input(),
                        child.input().bytes())) {
            report.accept(" is described as " + found);
        }
        if (!createScope(found, timeMillis).marks(found.request())
                || createScope(found, timeMillis + 1).marks(found.request())) {
            report.accept(" has another time in a containment");
        }
    }

    private static ContainmentScope createScope(FoundRequest found, long fromMillis) {
        var containment = new Containment(1, found.request().principal(), fromMillis, fromMillis, "", 0, 0);
        return new ContainmentScope(List.of(containment), new long[0], 0, 0, 0);
    }

    /** Each page ends after one match, so that every cursor is used. */
    private static List<FoundRequest> searchPages(List<GroupHistory> groups, Selector selector, long id) {
        var search = new RequestSearch(selector, RootCallFilter.NONE);
        List<FoundRequest> matches = new ArrayList<>();
        for (GroupHistory group : groups) {
            for (OptionalLong cursor = OptionalLong.of(0); cursor.isPresent(); ) {
                int matchCount = matches.size();
                cursor = search.searchPage(
                        group, cursor.getAsLong(), (found, _) -> matches.add(found), () -> matches.size() > matchCount);
            }
        }
        return matches.stream().filter(found -> found.getId() == id).toList();
    }

    private static boolean isSelected(List<GroupHistory> groups, Selector selector, long id) {
        List<Long> ids = new ArrayList<>();
        groups.forEach(group -> group.forEachMatch(selector, (found, _) -> ids.add(found.getId())));
        return ids.contains(id);
    }
}
