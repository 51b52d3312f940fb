package dev.untaint.benchmarks.plot;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** One line chart with linear axes, as SVG elements. The y axis starts at 0. Labels must not contain markup. */
final class Chart {
    static final int WIDTH = 800;
    static final int HEIGHT = 250;

    private static final int LEFT = 60;
    private static final int RIGHT = WIDTH - 130;
    private static final int TOP = 45;
    private static final int BOTTOM = HEIGHT - 40;
    private static final int MAX_TICK_COUNT = 7;
    private static final List<String> COLORS = List.of("#999999", "#0072b2", "#d55e00");

    private final StringBuilder svg = new StringBuilder();
    private final double minX;
    private final double maxX;
    private final double maxY;

    record Point(double x, double y) {}

    /** The first series of a chart is drawn in grey, as the reference for the others. */
    record Series(String label, List<Point> points) {}

    Chart(String title, String axisLabel, List<Series> series) {
        minX = summarize(series, Point::x).getMin();
        maxX = summarize(series, Point::x).getMax();
        double highestY = summarize(series, Point::y).getMax();
        double stepY = chooseStep(highestY);
        maxY = Math.ceil(highestY / stepY) * stepY;
        append("<text x='%d' y='18' font-weight='bold'>%s</text>", LEFT, title);
        append("<text x='%d' y='%d' text-anchor='middle'>%s</text>", (LEFT + RIGHT) / 2, HEIGHT - 6, axisLabel);
        for (int tick = 0; tick <= Math.round(maxY / stepY); tick++) {
            double y = toY(tick * stepY);
            append("<path d='M%d %.1fH%d' stroke='#e5e5e5'/>", LEFT, y, RIGHT);
            append("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 6, y + 4, formatTick(tick * stepY));
        }
        double stepX = chooseStep(maxX - minX);
        for (long tick = (long) Math.ceil(minX / stepX); tick * stepX <= maxX; tick++) {
            append(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
                    toX(tick * stepX), BOTTOM + 16, formatTick(tick * stepX));
        }
        for (int index = 0; index < series.size(); index++) {
            drawSeries(series.get(index), index);
        }
    }

    /** Draws a vertical line. Its label is on {@code row} 0 or 1, and to the left or the right of it. */
    void addMarker(double x, String label, int row, boolean isLeft) {
        int y = TOP - 14 + 11 * row;
        append("<path d='M%.1f %dV%d' stroke='#555' stroke-dasharray='3'/>", toX(x), y - 8, BOTTOM);
        append(
                "<text x='%.1f' y='%d' font-size='11' text-anchor='%s'>%s</text>",
                toX(x) + (isLeft ? -3 : 3), y, isLeft ? "end" : "start", label);
    }

    String toSvg() {
        return svg.toString();
    }

    private void drawSeries(Series series, int index) {
        String color = COLORS.get(index % COLORS.size());
        String points = series.points().stream()
                .map(point -> String.format(Locale.ROOT, "%.1f,%.1f", toX(point.x()), toY(point.y())))
                .collect(Collectors.joining(" "));
        append("<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>", points, color);
        append("<text x='%d' y='%d' fill='%s'>%s</text>", RIGHT + 10, TOP + 10 + 18 * index, color, series.label());
    }

    private double toX(double x) {
        return LEFT + (x - minX) / (maxX - minX) * (RIGHT - LEFT);
    }

    private double toY(double y) {
        return BOTTOM - y / maxY * (BOTTOM - TOP);
    }

    private void append(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }

    private static DoubleSummaryStatistics summarize(List<Series> series, ToDoubleFunction<Point> coordinate) {
        return series.stream()
                .flatMap(one -> one.points().stream())
                .mapToDouble(coordinate)
                .summaryStatistics();
    }

    /** Returns 1, 2 or 5 times a power of ten. */
    private static double chooseStep(double range) {
        double minStep = range / MAX_TICK_COUNT;
        double power = Math.pow(10, Math.floor(Math.log10(minStep)));
        return power * (minStep <= power ? 1 : minStep <= 2 * power ? 2 : minStep <= 5 * power ? 5 : 10);
    }

    private static String formatTick(double value) {
        return new BigDecimal(value, MathContext.DECIMAL32).stripTrailingZeros().toPlainString();
    }
}
