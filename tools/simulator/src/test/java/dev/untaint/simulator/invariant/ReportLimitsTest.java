package dev.untaint.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.analysis.report.ReportPart;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.block.ReportGaps;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.Topology;
import dev.untaint.shard.stream.ShardOptions;
import dev.untaint.simulator.Simulation;
import dev.untaint.simulator.cluster.ClusterOptions;
import dev.untaint.simulator.environment.EventQueue;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.EffectType;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import dev.untaint.simulator.workload.ServiceKey;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The lists of a committed repair at their limits. */
class ReportLimitsTest {
    private final EventQueue events = new EventQueue(1, null);
    private final Simulation simulation = new Simulation(
            events, new ClusterOptions(1, 1, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
    private final SimulatedReports reports =
            new SimulatedReports(simulation.getCluster().getDurableState());

    @Test
    void streamsTheEffectsWithoutAnyMemory() throws Exception {
        assertThat(listEffectsWithoutMemory()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"999,0", "1000,1"})
    void flagsTheTimedOutListOfAShardThatHasReachedItsBound(int idCount, int expectedGapCount) throws Exception {
        Topology topology = simulation.getCluster().getTopology();
        var history = new MemoryHistory(() -> topology);
        ByteWriter records = new ByteWriter();
        records.writeBytes(StreamRecord.CODEC.encode(new StreamRecord.RepairFinished(
                1, LongStream.rangeClosed(1, idCount).toArray())));
        history.append(0, 1, records.toByteArray(), 1);
        var closure = new Closure(1, 1, new Selector("forger", 0, 1, null, null), List.of(), 0, 0);
        var source = new GroupClosure(0, topology, history, closure, List.of(), true, 0, 0);
        var bytes = new ByteArrayOutputStream();

        ReportPart.TIMED_OUT.produceBlocks(
                source,
                source.createScan(new ScanTasks(null), SimulatedReports.createMemory()),
                reports,
                new PartOutput(_ -> new byte[] {'x'}, block -> bytes.writeBytes(block.encode())));

        List<ReportBlock> blocks = new ArrayList<>();
        ReportBlock.readAll(new ByteArrayInputStream(bytes.toByteArray()), blocks::add);
        assertThat(blocks).filteredOn(ReportBlock.Gap.class::isInstance).hasSize(expectedGapCount);
    }

    @ParameterizedTest
    @CsvSource({
        "TIMED_OUT, may have lost timed-out commands in a crash",
        "EXPOSED, 'has crashed, so a listed query may have got no response'"
    })
    void namesACrashedShardOnWhichNoMemberHasWritten(ReportPart part, String expectedReason) throws Exception {
        var cluster = new Simulation(
                events, new ClusterOptions(2, 2, 1, ClusterOptions.LONG_RETENTION_MILLIS, 0, ShardOptions.DEFAULTS));
        repairForgery(cluster);
        assertThat(listGapReasons(cluster, part)).isEmpty();

        var shard = cluster.getCluster().getOwner("s1", "b");
        shard.getProcess().crash();
        shard.restart(SimulatedStore.Recovery.INTACT);
        events.runFor(10_000);

        assertThat(listGapReasons(cluster, part)).singleElement().asString().endsWith(expectedReason);
    }

    private static List<String> listGapReasons(Simulation cluster, ReportPart part) throws Exception {
        var gaps = new ReportGaps();
        gaps.extractFrom(new SimulatedReports(cluster.getCluster().getDurableState())
                        .readPart(part, 1, true, SimulatedReports::createMemory))
                .forEachBlock(_ -> {});
        return gaps.listReasons();
    }

    /** Repairs a command with a write and an executed payout. */
    private void repairForgery(Simulation cluster) {
        events.runFor(5_000);
        cluster.submit(
                "forger",
                Program.createCommand(
                        new ServiceKey("s0", "a"),
                        new Instruction.Add("balance", 1),
                        new Instruction.Emit(EffectType.PAYOUT, 0)));
        events.runFor(2_000);
        cluster.getAdministrator().createRepair(now -> new Selector("forger", 0, now, null, null), true, _ -> {});
        events.runFor(5_000);
        assertThat(cluster.getCluster().getDurableState().getDoneEpoch()).isOne();
    }

    private List<byte[]> listEffectsWithoutMemory() throws Exception {
        repairForgery(simulation);
        List<byte[]> lines = new ArrayList<>();
        reports.readPart(ReportPart.EFFECTS, 1, true, () -> new ReportMemory(new MemoryBudget(0)))
                .forEachRowBlock(block -> block.forEachLine(lines::add));
        return lines;
    }
}
