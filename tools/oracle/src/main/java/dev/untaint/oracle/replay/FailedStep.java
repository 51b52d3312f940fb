package dev.untaint.oracle.replay;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Expresses what a failed step has observed as reads of the fields before it, since its writes are discarded. */
final class FailedStep {
    private FailedStep() {}

    static List<Action> listObservations(List<Action> actions) {
        List<Action> reads = new ArrayList<>();
        Map<String, List<Action.FieldAction>> actionsByWrittenField = new LinkedHashMap<>();
        Set<String> overwrittenFields = new HashSet<>();
        // No action after a get_all reveals more.
        int scanIndex = actions.indexOf(new Action.GetAll());
        for (Action action : scanIndex < 0 ? actions : actions.subList(0, scanIndex)) {
            if (!(action instanceof Action.FieldAction access) || overwrittenFields.contains(access.field())) {
                continue;
            }
            if (access instanceof Action.Write) {
                actionsByWrittenField.putIfAbsent(access.field(), new ArrayList<>());
            }
            List<Action.FieldAction> derived = actionsByWrittenField.get(access.field());
            if (access instanceof Action.Put) {
                overwrittenFields.add(access.field());
            } else if (derived == null) {
                reads.add(access);
            } else {
                derived.add(access);
            }
        }
        actionsByWrittenField.forEach((field, derived) -> {
            if (scanIndex >= 0 && !overwrittenFields.contains(field)) {
                derived.add(new Action.Get(field));
            }
            while (!derived.isEmpty() && derived.getLast() instanceof Action.Apply) {
                derived.removeLast();
            }
            if (scanIndex >= 0 || !derived.isEmpty()) {
                reads.add(new Action.DerivedRead(field, derived));
            }
        });
        if (scanIndex >= 0) {
            reads.add(new Action.GetAll());
        }
        return reads;
    }
}
