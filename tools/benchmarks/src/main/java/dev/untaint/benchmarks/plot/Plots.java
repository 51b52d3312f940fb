package dev.untaint.benchmarks.plot;

import dev.untaint.benchmarks.plot.Chart.Point;
import dev.untaint.benchmarks.plot.Chart.Series;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes an SVG plot. {@code repair} takes a result of {@code untaint bench}. {@code scaling} takes a JSON array of
 * objects with {@code groups}, {@code records_per_second} and {@code members_per_second}.
 *
 * <pre>
 * Plots repair|scaling INPUT.json OUTPUT.svg
 * </pre>
 */
public final class Plots {
    private static final String USAGE = "expected repair|scaling INPUT.json OUTPUT.svg";
    private static final int ARGUMENT_COUNT = 3;
    private static final double THOUSAND = 1_000;

    private Plots() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != ARGUMENT_COUNT) {
            throw new IllegalArgumentException(USAGE);
        }
        JsonNode input = JsonMapper.shared().readTree(Path.of(arguments[1]));
        List<Chart> charts = switch (arguments[0]) {
            case "repair" -> createRepairCharts(input);
            case "scaling" ->
                List.of(
                        createScalingChart(input, "Log capacity, thousand records/s", "records_per_second"),
                        createScalingChart(input, "Tracing speed, thousand members/s", "members_per_second"));
            default -> throw new IllegalArgumentException(USAGE);
        };
        Files.writeString(Path.of(arguments[2]), stackCharts(charts));
    }

    private static List<Chart> createRepairCharts(JsonNode result) {
        String axisLabel = "seconds since the repair was submitted";
        List<Chart> charts = List.of(
                new Chart(
                        "Requests/s, per 100 ms",
                        axisLabel,
                        List.of(
                                readTimeSeries(result, "offered", "offered_rate"),
                                readTimeSeries(result, "succeeded", "achieved_rate"))),
                new Chart(
                        "Latency, ms",
                        axisLabel,
                        List.of(
                                readTimeSeries(result, "query p50", "query_p50_millis"),
                                readTimeSeries(result, "query p99", "query_p99_millis"),
                                readTimeSeries(result, "command p99", "command_p99_millis"))));
        for (JsonNode change : result.required("states")) {
            String state = change.required("state").stringValue();
            double seconds = change.required("start_millis").asDouble() / THOUSAND;
            // The short phases start close together, so their labels go in different directions.
            int row = state.equals("fencing") ? 0 : 1;
            charts.forEach(chart -> chart.addMarker(seconds, state, row, state.equals("staging")));
        }
        return charts;
    }

    private static Series readTimeSeries(JsonNode result, String label, String member) {
        return new Series(
                label,
                result.required("time_series")
                        .valueStream()
                        .map(point -> new Point(
                                point.required("start_millis").asDouble() / THOUSAND,
                                point.required(member).asDouble()))
                        .toList());
    }

    private static Chart createScalingChart(JsonNode runs, String title, String member) {
        List<Point> measured = runs.valueStream()
                .map(run -> new Point(
                        run.required("groups").asDouble(), run.required(member).asDouble() / THOUSAND))
                .toList();
        double slope = measured.getFirst().y() / measured.getFirst().x();
        List<Point> linear = measured.stream()
                .map(point -> new Point(point.x(), point.x() * slope))
                .toList();
        return new Chart(title, "log groups", List.of(new Series("linear", linear), new Series("measured", measured)));
    }

    private static String stackCharts(List<Chart> charts) {
        var svg = new StringBuilder(("<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' "
                        + "font-family='sans-serif' font-size='13'>\n"
                        + "<rect width='100%%' height='100%%' fill='white'/>\n")
                .formatted(Chart.WIDTH, Chart.HEIGHT * charts.size()));
        for (int index = 0; index < charts.size(); index++) {
            svg.append("<g transform='translate(0 %d)'>\n%s</g>\n"
                    .formatted(index * Chart.HEIGHT, charts.get(index).toSvg()));
        }
        return svg.append("</svg>\n").toString();
    }
}
