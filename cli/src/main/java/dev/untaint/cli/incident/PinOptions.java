package dev.untaint.cli.incident;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The fields that a new repair pins. The server parses them. */
final class PinOptions {
    @Option(
            names = "--pin",
            paramLabel = "SERVICE/FIELD",
            description = "Keeps the field's original writes on all keys, in this and every later repair. Repeatable.")
    List<String> pins = new ArrayList<>();
}
