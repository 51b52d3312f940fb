package dev.untaint.analysis.replay.state;

import dev.untaint.analysis.replay.field.KeyFields;
import dev.untaint.analysis.replay.field.StepSite;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The key as a step at {@code site} sees it: in the corrected history, or as it was recorded. */
public record SiteView(KeyFields fields, StepSite site, boolean corrected) implements KeyView {
    @Override
    public Value getValue(String field) {
        return corrected ? fields.getValue(field, site) : fields.getRecordedValue(field, site);
    }

    @Override
    public long getVersion(String field) {
        return 0;
    }

    @Override
    public NavigableMap<String, Value> getAll(Limits limits) {
        NavigableMap<String, Value> present = new TreeMap<>();
        (corrected ? fields.getValues(site) : fields.getRecordedValues(site)).forEach((field, value) -> {
            if (!(value instanceof Value.Absent)) {
                present.put(field, value);
            }
        });
        return present;
    }

    @Override
    public int countFields(long limit) {
        return getAll(Limits.DEFAULTS).size();
    }
}
