package dev.untaint.api;

import java.util.List;

/** An immutable snapshot of all fields of one key. */
public interface FieldValues extends FieldReader {
    /** Returns the names of the fields that are present, in ascending order. */
    List<String> names();
}
