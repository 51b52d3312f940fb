package dev.untaint.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.TreeMap;

/**
 * One scrape of a node. The state machines keep plain counters, so a call pays nothing for metrics. Not thread-safe.
 */
public final class MetricsPage {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String PREFIX = "untaint_";
    private static final Properties HELP_TEXTS = readHelpTexts();
    private static final Path STATUS_PATH = Path.of("/proc/self/status");

    private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();
    private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
    private final Map<String, HistogramSnapshot.Builder> histograms = new TreeMap<>();

    /** Starts with the metrics that every node has. */
    public MetricsPage(boolean ready) {
        Runtime runtime = Runtime.getRuntime();
        addGauge("ready", ready ? 1 : 0);
        addGauge("heap_used_bytes", (double) (runtime.totalMemory() - runtime.freeMemory()));
        addCounter(
                "cpu_seconds",
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1000.0);
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            addCounter("gc_collections", (double) collector.getCollectionCount(), "collector", collector.getName());
            addCounter("gc_seconds", collector.getCollectionTime() / 1000.0, "collector", collector.getName());
        }
        findResidentBytes().ifPresent(byteCount -> addGauge("resident_memory_bytes", (double) byteCount));
    }

    private static Properties readHelpTexts() {
        try (InputStream resource = Objects.requireNonNull(MetricsPage.class.getResourceAsStream("help.properties"))) {
            Properties texts = new Properties();
            texts.load(resource);
            return texts;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static OptionalLong findResidentBytes() {
        try {
            return Files.readAllLines(STATUS_PATH, StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .findFirst();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }

    /** Adds the file system of {@code dataDirectory}. */
    public void addDisk(Path dataDirectory) {
        addGauge("disk_free_bytes", (double) dataDirectory.toFile().getUsableSpace());
        addGauge("disk_size_bytes", (double) dataDirectory.toFile().getTotalSpace());
    }

    public void addCertificateExpiry(Instant expiry) {
        addGauge("certificate_expiry_timestamp_seconds", (double) expiry.getEpochSecond());
    }

    /** {@code labels} are pairs of name and value. The page adds the suffix {@code _total}. */
    public void addCounter(String name, double value, String... labels) {
        counters.computeIfAbsent(
                        name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(HELP_TEXTS.getProperty(name)))
                .dataPoint(CounterDataPointSnapshot.builder()
                        .value(value)
                        .labels(Labels.of(labels))
                        .build());
    }

    /** {@code labels} are pairs of name and value. */
    public void addGauge(String name, double value, String... labels) {
        gauges.computeIfAbsent(
                        name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(HELP_TEXTS.getProperty(name)))
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .value(value)
                        .labels(Labels.of(labels))
                        .build());
    }

    /** {@code counts} has the observations of each bucket alone. The last upper bound is infinite. */
    public void addHistogram(String name, double[] upperBounds, long[] counts, double sum, String... labels) {
        histograms
                .computeIfAbsent(
                        name,
                        _ -> HistogramSnapshot.builder().name(PREFIX + name).help(HELP_TEXTS.getProperty(name)))
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, counts))
                        .sum(sum)
                        .labels(Labels.of(labels))
                        .build());
    }

    /** Returns the page in Prometheus's text format. */
    public byte[] toBytes() {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
        gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
        histograms.values().forEach(histogram -> snapshots.metricSnapshot(histogram.build()));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, snapshots.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }
}
