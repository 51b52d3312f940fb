package dev.untaint.benchmarks.micro;

import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.RowBlock;
import dev.untaint.analysis.report.block.RowSink;
import dev.untaint.analysis.report.change.ChangeSummary;
import dev.untaint.analysis.report.exposed.ExposedCount;
import dev.untaint.analysis.report.member.MemberList;
import dev.untaint.analysis.report.scan.AbsentShards;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.benchmarks.host.IoCounters;
import dev.untaint.benchmarks.metrics.ProcessTimes;
import dev.untaint.model.selector.FoundRequest;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.transport.BackgroundPool;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Times the sections of a plan's summary after its trace, without HTTP. The shards respond at once, and have no rules.
 * The groups run in turn, which gives the CPU time of the busiest.
 */
final class SummaryRun implements RowSink {
    private interface Section {
        /** Returns the total of the section. */
        long combineBlocks(ReportBlock.Source blocks) throws Exception;
    }

    private final List<GroupClosure> groups;
    private final int threadCount;

    SummaryRun(List<GroupClosure> groups, int threadCount) {
        this.groups = groups;
        this.threadCount = threadCount;
    }

    void measureSections() throws Exception {
        measureSection(
                ReportPart.MEMBERS,
                blocks -> new MemberList(this::forEachOrigin, RowJson::encodeRow, false, createMemory(), this)
                        .summarizeRows(blocks)
                        .total());
        measureSection(
                ReportPart.PREVIEW,
                blocks -> ChangeSummary.build(blocks, _ -> {}).total());
        measureSection(ReportPart.EXPOSED_COUNT, blocks -> ExposedCount.countQueries(blocks, createMemory()));
    }

    private void measureSection(ReportPart part, Section section) throws Exception {
        long startBytes = IoCounters.readStorageBytes(ProcessHandle.current());
        Duration startCpu = ProcessTimes.getCpuTime();
        Collection<byte[]> blocks = new ConcurrentLinkedQueue<>();
        long maxGroupMillis = 0;
        for (GroupClosure group : groups) {
            Duration groupStartCpu = ProcessTimes.getCpuTime();
            producePart(part, group, blocks);
            maxGroupMillis = Math.max(
                    maxGroupMillis,
                    ProcessTimes.getCpuTime().minus(groupStartCpu).toMillis());
        }
        long scannedNanos = System.nanoTime();
        long total = section.combineBlocks(sink -> {
            for (byte[] block : blocks) {
                ReportBlock.readAll(new ByteArrayInputStream(block), sink);
            }
        });
        System.out.printf(
                Locale.ROOT,
                "  part=%s total=%d max_group_cpu_seconds=%.2f combine_seconds=%.2f cpu_seconds=%.2f"
                        + " read_mb=%d sent_mb=%d%n",
                part,
                total,
                maxGroupMillis / 1e3,
                (System.nanoTime() - scannedNanos) / 1e9,
                ProcessTimes.getCpuTime().minus(startCpu).toMillis() / 1e3,
                (IoCounters.readStorageBytes(ProcessHandle.current()) - startBytes) / 1_000_000,
                blocks.stream().mapToLong(block -> block.length).sum() / 1_000_000);
    }

    private void producePart(ReportPart part, GroupClosure group, Collection<byte[]> blocks) {
        CompletableFuture<ReportPart> result = new CompletableFuture<>();
        PartOutput output = new PartOutput(RowJson::encodeRow, block -> blocks.add(block.encode()));
        try (BackgroundPool pool = new BackgroundPool(Runnable::run, threadCount)) {
            Supplier<ReportPart> task = () -> {
                part.produceBlocks(
                        group, group.createScan(new ScanTasks(pool), createMemory()), new AbsentShards(), output);
                return part;
            };
            pool.submit(task, result::complete, result::completeExceptionally);
        }
        result.join();
    }

    private void forEachOrigin(long[] ids, Consumer<FoundRequest> sink) {
        Selector selector = new Selector(null, 0, Long.MAX_VALUE, ids, null);
        groups.forEach(group -> new GroupHistory(group.history(), group.topology())
                .forEachMatch(selector, (found, _) -> sink.accept(found)));
    }

    @Override
    public void addLine(byte[] line) {}

    @Override
    public void addBlock(RowBlock block) {}

    private static ReportMemory createMemory() {
        return new ReportMemory(new MemoryBudget(Runtime.getRuntime().maxMemory()));
    }
}
