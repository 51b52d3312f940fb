package dev.untaint.analysis.selection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.ChildFilter;
import dev.untaint.model.selector.Match;
import dev.untaint.model.selector.RequestOrigin;
import dev.untaint.model.selector.RootCallFilter;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.StoredSend;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A selector decides alike on a pending child and on its effect, and like a model that still has all ancestors. Where
 * an earlier release has recorded no ancestry, it gives that result or none.
 */
class ExpiredOriginTest {
    private static final long START_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private static final long DEFAULT_FROM_MILLIS = START_MILLIS + 1_000;
    private static final List<String> SERVICES = List.of("shop", "bank");
    private static final List<String> HANDLERS = List.of("pay", "renew", "notify");
    private static final List<TraceId> TRACE_IDS = List.of(new TraceId(1, 1), new TraceId(1, 2));

    private record Request(long id, String service, String handler) {}

    @Test
    void decidesLikeTheModel() {
        assertThat(checkChains(ancestry -> ancestry)).containsExactly(Match.values());
    }

    @Test
    void detectsAnAncestryWithoutItsRoot() {
        UnaryOperator<Ancestry> removeRoot = ancestry -> new Ancestry(ancestry.entries().stream()
                .skip(ancestry.entries().size() > 1 ? 1 : 0)
                .toList());

        assertThatThrownBy(() -> checkChains(removeRoot)).isInstanceOf(AssertionError.class);
    }

    @Test
    void ancestryOfManyHandlersIsBoundedAndUnknown() {
        Ancestry ancestry = Ancestry.createRoot(1, "shop", "root");
        for (int index = 0; index < 1_000; index++) {
            ancestry = ancestry.append(index + 2, "shop", "handler" + index);
        }

        assertThat(ancestry.entries()).hasSize(65);
        assertThat(ancestry.isKnown()).isFalse();
    }

    /** Returns the results that have occurred. */
    private static Set<Match> checkChains(UnaryOperator<Ancestry> tamper) {
        Set<Match> results = EnumSet.noneOf(Match.class);
        for (int seed = 0; seed < 5_000; seed++) {
            var random = new SplittableRandom(seed);
            List<Request> chain = IntStream.range(0, random.nextInt(2, 8))
                    .mapToObj(index -> new Request(
                            Ids.create(START_MILLIS + index, 0, false, 0),
                            pick(random, SERVICES),
                            pick(random, HANDLERS)))
                    .toList();
            var child = new RequestInfo(
                    chain.getLast().id,
                    chain.get(chain.size() - 2).id,
                    pick(random, List.of("mallory", "mallory", "ada")),
                    pick(random, TRACE_IDS));
            Selector selector = createSelector(random, child.id());
            int unrecordedCount = random.nextBoolean() ? 0 : random.nextInt(1, chain.size());
            Ancestry ancestry = tamper.apply(recordAncestry(chain, unrecordedCount));
            var effect = new StoredEffect(
                    "key",
                    child.id(),
                    child.principal(),
                    new Op.Emit(1, "payout", new byte[0], 0),
                    child.traceId(),
                    ancestry,
                    0,
                    0);

            Match actual =
                    selector.matches(RequestOrigin.ofPendingChild(child, ancestry, DEFAULT_FROM_MILLIS + 60_000));

            Match expected = Match.of(isSelected(selector, child, chain));
            assertThat(actual)
                    .as("the result for seed %d", seed)
                    .isIn(unrecordedCount == 0 ? List.of(expected) : List.of(expected, Match.UNKNOWN))
                    .isEqualTo(selector.matches(
                            RequestOrigin.ofEffect(StoredEffect.CODEC.decode(StoredEffect.CODEC.encode(effect)))));
            assertThat(selector.matches(RequestOrigin.ofPendingChild(child, ancestry, START_MILLIS)))
                    .as("the result for a child that may have expired steps, for seed %d", seed)
                    .isNotEqualTo(Match.YES);
            results.add(actual);
        }
        return results;
    }

    /** An earlier release has run the first {@code unrecordedCount} requests. */
    private static Ancestry recordAncestry(List<Request> chain, int unrecordedCount) {
        Request root = chain.getFirst();
        Ancestry ancestry = Ancestry.createRoot(root.id, root.service, root.handler);
        for (int index = 1; index < chain.size(); index++) {
            Request child = chain.get(index);
            var stored = new StoredSend(
                    new RequestInfo(chain.get(index - 1).id, Ids.NONE, "", TraceId.NONE),
                    0,
                    new Op.Send(child.id, child.service, "key", child.handler, new byte[0], 0),
                    null,
                    index <= unrecordedCount ? Ancestry.NONE : ancestry);
            ancestry = StoredSend.CODEC.decode(StoredSend.CODEC.encode(stored)).getChildAncestry();
        }
        return ancestry;
    }

    private static Selector createSelector(SplittableRandom random, long childId) {
        String handler = pick(random, HANDLERS);
        var rootCall = new RootCallFilter(
                pickOrNull(random, SERVICES), pickOrNull(random, List.of(handler, "shop/" + handler)));
        List<String> excludedHandlers = new ArrayList<>();
        for (int count = random.nextInt(3); count > 0; count--) {
            excludedHandlers.add(pick(random, SERVICES) + "/" + pick(random, HANDLERS));
        }
        return new Selector(
                pickOrNull(random, List.of("mallory")),
                DEFAULT_FROM_MILLIS,
                random.nextBoolean() ? Long.MAX_VALUE : START_MILLIS + random.nextInt(-1, 8),
                new long[0],
                pickOrNull(random, List.of(TRACE_IDS, TRACE_IDS.subList(0, 1))),
                random.nextInt(10) == 0 ? new long[] {childId} : new long[0],
                null,
                DEFAULT_FROM_MILLIS,
                new ChildFilter(
                        rootCall, random.nextInt(10) == 0 ? TRACE_IDS.subList(0, 1) : List.of(), excludedHandlers));
    }

    private static boolean isSelected(Selector selector, RequestInfo child, List<Request> chain) {
        ChildFilter criteria = selector.childFilter();
        RootCallFilter rootCall = criteria.rootCall();
        return (selector.principal() == null || selector.principal().equals(child.principal()))
                && (selector.traceIds() == null || selector.traceIds().contains(child.traceId()))
                && selector.excludedIds().length == 0
                && !criteria.excludedTraceIds().contains(child.traceId())
                && chain.stream()
                        .noneMatch(request ->
                                criteria.excludedHandlers().contains(request.service + "/" + request.handler))
                && chain.stream()
                        .filter(request -> Ids.getTimeMillis(request.id) <= selector.toMillis())
                        .filter(request ->
                                rootCall.service() == null || rootCall.service().equals(request.service))
                        .anyMatch(request -> rootCall.handler() == null
                                || Stream.of(request.handler, request.service + "/" + request.handler)
                                        .anyMatch(rootCall.handler()::equals));
    }

    private static <T> T pick(SplittableRandom random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static <T> @Nullable T pickOrNull(SplittableRandom random, List<T> choices) {
        return random.nextBoolean() ? null : pick(random, choices);
    }
}
