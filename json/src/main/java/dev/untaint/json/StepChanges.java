package dev.untaint.json;

import dev.untaint.json.CanonicalReader.Source;
import dev.untaint.json.CanonicalWriter.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What all writes of one step have done with decoded objects, since a copy may go to another field than its source. */
final class StepChanges {
    private Changes changes = new Changes();
    private List<Source> removedSources = List.of();

    void forgetSources(List<Source> sources) {
        removedSources = new ArrayList<>(removedSources);
        sources.forEach(removedSources::remove);
    }

    /** Returns the unknown members that the step would lose with one more write. Only one that loses none counts. */
    Set<String> addWrite(Changes written, List<Source> removed) {
        Changes allChanges = new Changes();
        allChanges.addAll(changes);
        allChanges.addAll(written);
        List<Source> allRemoved = new ArrayList<>(removedSources);
        allRemoved.addAll(removed);
        Set<String> lostNames = allChanges.listLostNames(allRemoved);
        if (lostNames.isEmpty()) {
            changes = allChanges;
            removedSources = allRemoved;
        }
        return lostNames;
    }
}
