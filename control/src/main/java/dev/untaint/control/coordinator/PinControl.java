package dev.untaint.control.coordinator;

import dev.untaint.model.repair.Pin;
import dev.untaint.protocol.message.ControlMessage.PinCheck;
import dev.untaint.protocol.message.ControlMessage.PinReport;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides about the pins that services declare and that open repairs add. A pin is refused if a repair whose history is
 * retained has changed that of its field, which all groups check once per epoch. A service's pin is permanent once it
 * is accepted, and a repair's once that commits. Nothing but the acceptance is durable.
 */
record PinControl(MetadataState state, GroupReports groups) {
    /** Returns the check of all pins that are not in force yet. */
    PinCheck createCheck() {
        Stream<Pin> addedPins =
                state.getRepairs().stream().filter(Repair::isUncommitted).flatMap(repair -> repair.pins().stream());
        List<Pin> pins = selectNewPins(Stream.concat(streamDeclaredPins(), addedPins));
        return pins.isEmpty()
                ? PinCheck.NONE
                : new PinCheck(state.getEpoch(), state.getLayout().getTopology().getVersion(), pins);
    }

    /** Returns whether a run of {@code repair} may go on, if {@link #findCommand} has returned null. */
    boolean arePinsDecided(Repair repair) {
        return selectNewPins(Stream.concat(streamDeclaredPins(), repair.pins().stream())).stream()
                .allMatch(this::isChecked);
    }

    /** Returns the next command that follows from the groups' checks. No repair may commit before it is applied. */
    @Nullable MetadataCommand findCommand() {
        List<Pin> accepted = selectNewPins(streamDeclaredPins()).stream()
                .filter(pin -> isChecked(pin) && !isRefused(pin))
                .toList();
        if (!accepted.isEmpty()) {
            return new MetadataCommand.AcceptServicePins(accepted);
        }
        for (Repair repair : state.getRepairs()) {
            for (Pin pin : repair.isUncommitted() ? selectNewPins(repair.pins().stream()) : List.<Pin>of()) {
                if (isRefused(pin)) {
                    return new MetadataCommand.Cancel(repair.id(), describeRefusal(pin));
                }
            }
        }
        return null;
    }

    /** Returns a warning for each pin of a service that repairs ignore. */
    List<String> listWarnings() {
        return selectNewPins(streamDeclaredPins()).stream()
                .filter(this::isRefused)
                .map(PinControl::describeRefusal)
                .toList();
    }

    private static String describeRefusal(Pin pin) {
        return "the pin " + pin.service() + "/" + pin.field()
                + " is refused: an earlier repair has changed the history of that field";
    }

    private List<Pin> selectNewPins(Stream<Pin> pins) {
        List<Pin> candidates = pins.distinct().toList();
        List<Pin> pinsInForce =
                candidates.isEmpty() ? List.of() : state.getEarlierRepairs().listPins(null);
        return candidates.stream()
                .filter(pin -> !pinsInForce.contains(pin))
                .sorted(Comparator.comparing(Pin::service).thenComparing(Pin::field))
                .toList();
    }

    private boolean isChecked(Pin pin) {
        return groups.allMatch(report -> {
            PinCheck check = report.policy().pins().completedCheck();
            return check.epoch() == state.getEpoch()
                    && check.layoutVersion() == state.getLayout().getTopology().getVersion()
                    && check.pins().contains(pin);
        });
    }

    private boolean isRefused(Pin pin) {
        return isChecked(pin)
                && streamReports().anyMatch(report -> report.changedPins().contains(pin));
    }

    private Stream<Pin> streamDeclaredPins() {
        return streamReports().flatMap(report -> report.declaredPins().stream());
    }

    private Stream<PinReport> streamReports() {
        return groups.streamReports().map(report -> report.policy().pins());
    }
}
