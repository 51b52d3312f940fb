package dev.untaint.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.untaint.benchmarks.load.Sample;
import dev.untaint.benchmarks.load.SampleLog;
import dev.untaint.benchmarks.metrics.TrafficShape;
import dev.untaint.benchmarks.profile.ProfileReader;
import dev.untaint.benchmarks.workload.SerialInterpreter.Trace;
import dev.untaint.examples.tamberlo.Requests;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private static final int REQUEST_COUNT = 50_000;

    @ParameterizedTest
    @ValueSource(ints = {12, 70})
    void applicationMakesTheCallsThatTheGeneratorPlans(int serviceCount) {
        var workload = new Workload(ProfileReader.readPackaged("small", Map.of("cluster.services", "" + serviceCount)));
        var interpreter = new SerialInterpreter(serviceCount);
        var calledServices = new HashSet<String>();
        List<UserRequest> requests = Stream.concat(
                        drawRequests(workload, Phase.SETUP, workload.countRequests(Phase.SETUP)),
                        drawRequests(workload, Phase.BASELINE, 10_000))
                .toList();

        for (UserRequest request : requests) {
            Trace trace = interpreter.run(interpreter.createRootCall(request));
            assertThat(trace.hasFailed).as("%s", request).isFalse();
            assertThat(trace.calls).as("%s", request).hasSize(request.countCalls());
            assertThat(trace.depth).as("%s", request).isEqualTo(request.getDepth());
            assertThat(trace.countSteps()).isGreaterThanOrEqualTo(request.countCalls());
            trace.children.forEach(child -> assertThat(interpreter.run(child).calls)
                    .hasSize(request.kind().getChildCallCount()));
            trace.calls.forEach(call -> calledServices.add(call.service()));
        }

        assertThat(calledServices).hasSize(serviceCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"demo", "small", "medium", "full", "explosion", "distributed", "thousand"})
    void liveTrafficHasTheSpecifiedShape(String profileName) {
        var workload = new Workload(ProfileReader.readPackaged(profileName, Map.of()));
        List<UserRequest> requests =
                drawRequests(workload, Phase.BASELINE, REQUEST_COUNT).toList();
        var samples = new SampleLog();
        requests.forEach(request -> samples.add(
                new Sample(request.kind(), 0, 0, Sample.OK, 0, 0, request.countCalls(), request.getDepth())));

        TrafficShape shape = TrafficShape.compute(samples);

        assertThat(shape.queryShare()).isCloseTo(0.8, within(0.01));
        assertThat(shape.callsMean()).isCloseTo(10, within(0.2));
        assertThat(shape.callsP50()).isBetween(5L, 7L);
        assertThat(shape.callsP99()).isBetween(55L, 65L);
        assertThat(shape.depthP50()).isBetween(3L, 4L);
        assertThat(shape.depthP90()).isBetween(3L, 4L);
        assertThat(shape.depthMax()).isEqualTo(13);
        assertThat(computeShare(requests, request -> request.body().envelope().checksTerms()))
                .isCloseTo(0.3, within(0.01));
    }

    @Test
    void keysFollowTheirZipfDistributions() {
        var workload = new Workload(ProfileReader.readPackaged("small", Map.of()));
        List<UserRequest> requests =
                drawRequests(workload, Phase.BASELINE, 4 * REQUEST_COUNT).toList();

        assertThat(computeShare(
                        filterByKind(requests, RequestKind.VIEW_LISTING),
                        request -> ((Requests.View) request.body()).id().equals("l0")))
                .isCloseTo(computeTopShare(320, 1.2), within(0.01));
        assertThat(computeShare(
                        filterByKind(requests, RequestKind.CHECKOUT),
                        request ->
                                ((Requests.Checkout) request.body()).listing().equals("l0")))
                .isCloseTo(computeTopShare(320, 0.6), within(0.005));
        assertThat(computeShare(
                        filterByKind(requests, RequestKind.VIEW_DASHBOARD),
                        request -> request.user().equals("s0")))
                .isCloseTo(computeTopShare(16, 0.6), within(0.01));
    }

    @Test
    void requestDependsOnSeedAndIndexOnly() {
        var workload = new Workload(ProfileReader.readPackaged("small", Map.of()));
        List<UserRequest> inOrder = drawRequests(workload, Phase.HISTORY, 1_000).toList();
        LongFunction<UserRequest> source = workload.createSource(Phase.HISTORY);
        var reseeded = new Workload(ProfileReader.readPackaged("small", Map.of("seed", "2")));

        assertThat(IntStream.range(0, 1_000).mapToObj(index -> source.apply(999 - index)))
                .isEqualTo(inOrder.reversed());
        assertThat(drawRequests(reseeded, Phase.HISTORY, 1_000)).isNotEqualTo(inOrder);
    }

    @Test
    void rejectsUnreachableMeanAndUnknownHandler() {
        assertThatThrownBy(() -> new Workload(ProfileReader.readPackaged("small", Map.of("traffic.calls.mean", "3"))))
                .hasMessageContaining("traffic.calls.mean 3.0 does not fit");
        assertThatThrownBy(() -> new Workload(
                        ProfileReader.readPackaged("small", Map.of("traffic.query_weights.checkout", "1"))))
                .hasMessage("traffic.query_weights names the unknown handler checkout");
    }

    private static Stream<UserRequest> drawRequests(Workload workload, Phase phase, long count) {
        return LongStream.range(0, count).mapToObj(workload.createSource(phase));
    }

    private static List<UserRequest> filterByKind(List<UserRequest> requests, RequestKind kind) {
        return requests.stream().filter(request -> request.kind() == kind).toList();
    }

    private static double computeShare(List<UserRequest> requests, Predicate<UserRequest> condition) {
        return (double) requests.stream().filter(condition).count() / requests.size();
    }

    private static double computeTopShare(int keyCount, double exponent) {
        return 1
                / IntStream.rangeClosed(1, keyCount)
                        .mapToDouble(rank -> Math.pow(rank, -exponent))
                        .sum();
    }
}
