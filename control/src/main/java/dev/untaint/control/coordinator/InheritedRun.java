package dev.untaint.control.coordinator;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.protocol.message.ControlMessage.Engine;
import dev.untaint.protocol.message.ControlMessage.EngineDirective;
import dev.untaint.protocol.message.ControlMessage.RunPosition;
import dev.untaint.protocol.message.ControlMessage.RunReport;
import dev.untaint.protocol.message.ControlMessage.RunSetup;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run of the replay engine, as far as an earlier coordinator had directed it. Each component only grows, so the
 * greatest that any group reports is that of the last directive that has taken effect.
 */
record InheritedRun(
        Stamp id, long round, long completeRound, long cutTimestamp, PassDecision decision, List<Engine> engines) {

    /** Returns whether no group that has an engine for the repair can still follow an earlier coordinator. */
    static boolean isReported(CoordinatorTerm term, long repairId) {
        return streamReports(term, repairId)
                .map(InheritedRun::findPosition)
                .allMatch(position -> position != null && position.coordinatorTerm() == term.number);
    }

    /** Requires {@link #isReported}. Returns null unless the groups have a run that computes {@code setup}. */
    static @Nullable InheritedRun find(CoordinatorTerm term, RunSetup setup, boolean applying) {
        Stamp id = streamReports(term, setup.repairId())
                .map(RunReport::id)
                .max(Comparator.naturalOrder())
                .orElse(null);
        List<RunPosition> positions = streamReports(term, setup.repairId())
                .filter(report -> report.id().equals(id))
                .map(report -> Objects.requireNonNull(findPosition(report)))
                .toList();
        long digest = setup.computeDigest();
        if (id == null
                || positions.stream()
                        .anyMatch(position -> position.setupDigest() != digest || (position.staging() && !applying))) {
            return null;
        }
        List<EngineDirective> directives =
                positions.stream().map(RunPosition::directive).toList();
        return new InheritedRun(
                id,
                positions.stream().mapToLong(RunPosition::round).max().orElseThrow(),
                directives.stream()
                        .mapToLong(EngineDirective::completeRound)
                        .max()
                        .orElseThrow(),
                directives.stream()
                        .mapToLong(EngineDirective::cutTimestamp)
                        .max()
                        .orElseThrow(),
                directives.stream()
                        .map(EngineDirective::decision)
                        .max(Comparator.comparingInt(PassDecision::sequence))
                        .orElseThrow(),
                IntStream.range(0, setup.leaders().size())
                        .mapToObj(group -> findLastEngine(directives, group))
                        .toList());
    }

    private static Engine findLastEngine(List<EngineDirective> directives, int group) {
        return directives.stream()
                .map(directive -> directive.engines().members().get(group))
                .max(Comparator.comparing(Engine::id))
                .orElseThrow();
    }

    private static Stream<RunReport> streamReports(CoordinatorTerm term, long repairId) {
        return term.groups
                .streamReports()
                .flatMap(report -> report.runs().stream())
                .filter(run -> run.repairId() == repairId && run.engine() != null);
    }

    private static @Nullable RunPosition findPosition(RunReport report) {
        return Objects.requireNonNull(report.engine()).position();
    }
}
