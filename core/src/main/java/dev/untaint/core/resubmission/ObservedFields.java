package dev.untaint.core.resubmission;

import dev.untaint.core.record.Op;
import java.util.HashSet;
import java.util.Set;

/** The fields whose values one call has seen. A check with {@code at_least} counts. Not thread-safe. */
public final class ObservedFields {
    private final Set<String> fields = new HashSet<>();
    private boolean all;

    public void addOp(Op op) {
        switch (op) {
            case Op.Get get -> fields.add(get.field());
            case Op.AtLeast check -> fields.add(check.field());
            case Op.GetAll _ -> all = true;
            case Op.Write _, Op.Send _, Op.Emit _ -> {}
        }
    }

    public boolean contains(String field) {
        return all || fields.contains(field);
    }
}
