package dev.untaint.cli.cluster;

import dev.untaint.cli.terminal.Table;
import dev.untaint.client.Placement;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;

/** Prints the processes, the shards and the last moves as tables. */
final class PlacementPrinter {
    private static final int MAX_MOVES = 10;

    private PlacementPrinter() {}

    static void printPlacement(Placement placement, PrintWriter out) {
        Table processes = new Table("PROCESS", "HEALTH", "STATE", "SERVES", "STANDS BY FOR", "URL");
        placement
                .processes()
                .forEach(process -> processes.addRow(
                        process.name(),
                        process.health(),
                        process.state(),
                        formatNames(process.servedShards()),
                        formatNames(process.standbyShards()),
                        process.httpUrl()));
        out.println();
        processes.print(out);

        Table shards = new Table("SHARD", "STATE", "OWNER", "STANDBY", "CALLS/S");
        placement
                .shards()
                .forEach(shard -> shards.addRow(
                        shard.name(),
                        describeState(shard),
                        Objects.requireNonNullElse(shard.owner(), "-"),
                        describeStandby(shard),
                        shard.callsPerSecond()));
        out.println();
        shards.print(out);

        out.printf(
                "%nProtocol version: %d. Moves: %d, of which failovers: %d.%n",
                placement.protocolVersion(), placement.moveCount(), placement.failoverCount());
        if (!placement.moves().isEmpty()) {
            Table moves = new Table("TIME", "SHARD", "FROM", "TO", "CAUSE");
            placement.moves().stream()
                    .limit(MAX_MOVES)
                    .forEach(move -> moves.addRow(move.time(), move.shard(), move.from(), move.to(), move.cause()));
            moves.print(out);
        }
    }

    private static String describeState(Placement.Shard shard) {
        return !shard.serving() ? "down" : shard.movingTo() == null ? "serving" : "moving to " + shard.movingTo();
    }

    private static String describeStandby(Placement.Shard shard) {
        return shard.standby() == null ? "-" : shard.standby() + (shard.standbyCurrent() ? "" : " (not ready)");
    }

    private static String formatNames(List<String> names) {
        return names.isEmpty() ? "-" : String.join(",", names);
    }
}
